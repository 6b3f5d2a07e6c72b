package httpapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/mirror"
	"example.com/levee/internal/serve/admit"
)

// A list of alarms or actions needs a fresh word from every shard, and nearly always that is that nothing has changed.
// With many shards the hub gets those words, once for all the processes that wait together and after the last of them
// asked. A process then asks only the shards for which it has no tally, or one that its mirror falls short of. See journal/cheap-shards.md.

// With fewer shards than tallyFrom, the wait for the hub's round is not worth what it saves.
const tallyFrom = 2 * wideFrom

// tallying is a process's part in that.
type tallying struct {
	rounds   listLanes[tallies]
	failedAt atomic.Pointer[time.Time]
	// Tests change these constants. patience is how long a round waits for a shard.
	from     int
	patience time.Duration
}

// tallies has one for each shard.
type tallies []mirror.Tally

func (tallies) binary() {}

var shardTallies = shardCall[struct{}, tallies]{"tallies", func(s *Server, c *call, _ struct{}) (tallies, error) {
	shared, err := together(c.Context(), s, &s.lists.tallying.rounds, c.client, api.Span(0, s.Plan.Subregions()-1), s.takeTallies)
	all := append(tallies{}, shared...)
	if err == nil && c.header().Get(api.DegradedHeader) == "" && len(s.presentDoubts()) == 0 {
		if entries, pending := s.Node.Entries(); len(pending) == 0 {
			all[s.shard] = mirror.Tally{Life: s.life, Entries: len(entries)}
		}
	}
	return all, err
}}

// takeTallies asks every other shard.
func (s *Server) takeTallies(c *call) tallies {
	all := make(tallies, s.Plan.Shards())
	var asking sync.WaitGroup
	for shard, m := range s.records.mirrors {
		asking.Go(func() {
			var news mirror.News
			var degraded bool
			had, asked := m.Ask()
			err := s.peers.askShard(c.Context(), shard, shardRecords.path(c.client), s.lists.tallying.patience, had, markedReply{&news, &degraded})
			if err == nil && m.Take(&news, asked) && !degraded {
				all[shard] = news.Tally()
			}
		})
	}
	asking.Wait()
	return all
}

// unchanged returns the shards of which the process has all that they had at some time since the call began.
func (s *Server) unchanged(ctx context.Context, who admit.Client) map[int]bool {
	t := &s.lists.tallying
	hub, found := s.hub()
	if failed := t.failedAt.Load(); !found || s.Plan.Shards() < t.from || failed != nil && time.Since(*failed) < hubPause {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, longestWait+3*t.patience)
	defer cancel()
	var all tallies
	if s.peers.askProcess(ctx, hub, shardTallies.path(who), struct{}{}, &all) != nil {
		t.failedAt.Store(new(time.Now()))
		return nil
	}
	same := map[int]bool{}
	for shard, m := range s.records.mirrors {
		same[shard] = shard < len(all) && m.Matches(all[shard])
	}
	return same
}
