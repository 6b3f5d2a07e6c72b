package httpapi

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// A server that starts while a shard is dead has no memory of its open alarms. The control processes beside that shard
// have, so it asks them. It asks each until that has answered once, so a long outage costs no further calls.

// shardRecalled returns what one process remembers of another shard.
var shardRecalled = shardCall[int, []alarmEntry]{"recalled", func(s *Server, _ *call, shard int) ([]alarmEntry, error) {
	return s.lastOpen.all()[shard].matching(alarmsQuery{}), nil
}}

// recallSource is a process that may remember a shard.
type recallSource struct{ shard, control int }

// recall gives known what other processes remember of some shards. It passes over the sources in answered, and adds to those.
func (s *Server) recall(c *call, shards []int, known map[int]openAlarms, answered map[recallSource]bool) {
	ctx, cancel := context.WithTimeout(c.Context(), s.peers.Patience)
	defer cancel()
	var sources []recallSource
	for _, shard := range shards {
		for _, control := range s.watchersOf(shard) {
			if source := (recallSource{shard, control}); !answered[source] {
				sources = append(sources, source)
			}
		}
	}
	var asking sync.WaitGroup
	replies, errs := make([][]alarmEntry, len(sources)), make([]error, len(sources))
	for i, source := range sources {
		asking.Go(func() {
			errs[i] = s.peers.AskProcess(ctx, source.control, shardRecalled.path(c.client), source.shard, &replies[i])
		})
	}
	asking.Wait()
	for i, source := range sources {
		if answered[source] = errs[i] == nil; answered[source] {
			known[source.shard] = known[source.shard].with(replies[i])
		}
	}
}

// with returns a copy that has another process's entries too. One that lost touch earlier may
// have alarms that have closed since, but to show those is safer than to leave an open one out.
func (o openAlarms) with(others []alarmEntry) openAlarms {
	entries := map[string]alarmEntry{}
	maps.Copy(entries, o.entries)
	for _, e := range others {
		if had, found := entries[e.ID]; !found || had.Alarm.Version < e.Alarm.Version {
			entries[e.ID] = e
		}
	}
	return openAlarms{o.stamp, entries}
}

// watchersOf returns the other control processes beside a shard that this server watches, and that are not known to be down.
func (s *Server) watchersOf(shard int) []int {
	shards := s.Plan.Shards()
	beside := []int{(shard + 1) % shards, (shard + shards - 1) % shards}
	return s.peers.States.NotDown(s.peers.OthersThat(func(index int) bool {
		serves := s.Plan.Serves(index)
		return slices.Contains(beside, serves) && s.peers.Watches(serves) && !s.Plan.IsStandby(index)
	}))
}
