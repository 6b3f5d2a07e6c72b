package httpapi

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/peer"
)

// A server remembers the open alarms of the shards that it watches, as they were a second ago. If a shard dies in a
// flood, a list then still shows its alarms, beside the word that it is out of reach. And a shard that answers need
// describe only those that have changed since.

// lastOpen has them by shard. Its one writer replaces the whole map.
type lastOpen struct {
	byShard atomic.Pointer[map[int]openAlarms]
}

func (l *lastOpen) all() map[int]openAlarms {
	if known := l.byShard.Load(); known != nil {
		return *known
	}
	return nil
}

// openAlarms has at least those that were open at stamp, by id. It never changes.
type openAlarms struct {
	stamp   indexStamp
	entries map[string]alarmEntry
}

// fillIn gives the entries of a reply the descriptions that were left out of it. It reports whether it had them all.
func (o openAlarms) fillIn(entries []alarmEntry) bool {
	for i := range entries {
		if entries[i].Alarm == nil {
			entries[i].Alarm = o.entries[entries[i].ID].Alarm
		}
	}
	return !slices.ContainsFunc(entries, func(e alarmEntry) bool { return e.Alarm == nil })
}

// matching stands in for the reply of a shard that gives none.
func (o openAlarms) matching(q alarmsQuery) (found []alarmEntry) {
	window := api.Window{From: api.Time(q.From), To: api.Time(q.To)}
	for _, id := range slices.Sorted(maps.Keys(o.entries)) {
		a := o.entries[id].Alarm
		named := q.ID == "" || q.ID == id || slices.Contains(a.Includes, q.ID)
		if named && window.Sees(a) && (q.Subregions == nil || len(a.Processes) > 0 || len(among(a.Affected, q.Subregions)) > 0) {
			found = append(found, o.entries[id])
		}
	}
	return found
}

// followOpenAlarms keeps asking the shards that the server watches, until ctx ends.
func (s *Server) followOpenAlarms(ctx context.Context) {
	for recalled := map[recallSource]bool{}; ; {
		s.askForOpenAlarms(ctx, recalled)
		select {
		case <-ctx.Done():
			return
		case <-time.After(peer.AskReplicaEvery):
		}
	}
}

func (s *Server) askForOpenAlarms(ctx context.Context, recalled map[recallSource]bool) {
	var watched, neverHeard []int
	for shard := range s.Plan.Shards() {
		if shard != s.shard && s.peers.Watches(shard) {
			watched = append(watched, s.subregionsOf(shard)[0])
		}
	}
	before := s.lastOpen.all()
	known := map[int]openAlarms{}
	maps.Copy(known, before)
	c := errand(ctx, admit.Client{Name: "open alarms", Duty: true})
	for _, sh := range shardOpenAlarms.across(s, c, watched, s.peers.Patience, func(first []int) alarmsQuery {
		return alarmsQuery{Page: new(api.Page), Had: before[s.Plan.ShardOf(first[0])].stamp}
	}) {
		if sh.err != nil || !before[sh.Shard].fillIn(sh.out.Entries) {
			if before[sh.Shard].stamp == (indexStamp{}) {
				neverHeard = append(neverHeard, sh.Shard)
			}
			continue
		}
		open := openAlarms{sh.out.Stamp, map[string]alarmEntry{}}
		for id, e := range before[sh.Shard].entries {
			if sh.out.Doubted != nil && e.givenBy != open.stamp.Life { // it may have yet to read what its replica gave
				open.entries[id] = e
			}
		}
		for _, e := range sh.out.Entries {
			e.givenBy = open.stamp.Life
			open.entries[e.ID] = e
		}
		known[sh.Shard] = open
	}
	s.recall(c, neverHeard, known, recalled)
	s.lastOpen.byShard.Store(&known)
}

// processAlarmsBeyond returns the open alarms about control processes that the server knows of, in shards which own none of
// some subregions. Every list has those, since the alarm for a dead shard is raised in another.
func (s *Server) processAlarmsBeyond(asked []int, window api.Window) (found []alarmEntry) {
	q := alarmsQuery{Subregions: []int{}, From: int64(window.From), To: int64(window.To), Page: new(api.Page)}
	named, known := s.shardsWithin(0, asked), s.lastOpen.all()
	for _, shard := range without(slices.Sorted(maps.Keys(known)), named) {
		found = append(found, known[shard].matching(q)...)
	}
	if !s.isGateway() && !slices.Contains(named, s.shard) {
		own, _ := s.ownAlarms(recordDoubts{}, q) // it has no cursor
		found = append(found, own.Entries...)
	}
	return found
}
