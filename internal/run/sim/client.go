package sim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/shard/clock"
)

// startLoad begins the scenario's queries once every shard can answer.
func (s *Simulation) startLoad() {
	if !s.everyShardServes() {
		s.after(100*time.Millisecond, s.startLoad)
		return
	}
	queries, began := loadgen.NewGenerator(s.scenario.Mix(s.Plan, s.Elapsed()), s.Plan.Subregions(), s.scenario.Seed).Dated(s.now), s.now
	queries.Narrowing(loadgen.Levee{Subregions: s.Plan.Subregions(), Sensors: s.Plan.Enrolled(), Length: s.Plan.Length})
	var schedule func()
	schedule = func() {
		if next := queries.Next(); next.After != loadgen.Never {
			s.at(began.Add(next.After), func() {
				if s.hasBegun(next.Query.Query) {
					s.ask(next.Query, nil)
				}
				schedule()
			})
		}
	}
	schedule()
	for _, wanted := range queries.Streams() {
		if wanted.Query.Asker != loadgen.Viewers { // a crowd's streams cost only CPU and sockets
			s.openStream(wanted)
		}
	}
}

func (s *Simulation) everyShardServes() bool {
	for shard := range s.signed.Shards() {
		if s.replica(shard) == nil {
			return false
		}
	}
	return true
}

// replica returns a process that serves the shard, or nil.
func (s *Simulation) replica(shard int) *controlHost {
	return s.replicaFrom(shard, s.turn, s.options.AskPoor)
}

// replicaFrom tries them in order from a given one. As a client does, it passes over one that is poor, unless any will do.
func (s *Simulation) replicaFrom(shard, first int, anyWillDo bool) (lastResort *controlHost) {
	if shard >= s.signed.Shards() {
		return nil
	}
	replicas, onStandby := s.signed.ReplicasOf(shard), s.standbyOf(shard) != nil
	if onStandby {
		replicas = s.signed.ProcessesOf(shard)
	}
	for i := range replicas {
		if h := s.controls[replicas[(first+i)%len(replicas)]]; h.serving() && (anyWillDo || !h.poor() && (!onStandby || !h.control.Isolated())) {
			return h
		} else if h.serving() {
			lastResort = h
		}
	}
	return lastResort
}

// replicaFor is replica for a query that the entry has taken, which answers for its own shard and prefers its own site.
func (s *Simulation) replicaFor(entry *controlHost, shard int) *controlHost {
	if entry.shard() == shard && entry.serving() {
		return entry
	}
	return s.replicaFrom(shard, entry.site, false)
}

// Send adds one query to the load.
func (s *Simulation) Send(q api.Query) { s.ask(loadgen.Query{Class: loadgen.Varied, Query: q}, nil) }

// Ask is Send, and runs until the query is answered.
func (s *Simulation) Ask(ctx context.Context, q api.Query) (*api.Answer, error) {
	return s.AskWithin(ctx, q, math.MaxInt64)
}

// AskWithin is Ask for a client that gives up, as it may have to if a process is short of CPU.
func (s *Simulation) AskWithin(ctx context.Context, q api.Query, patience time.Duration) (*api.Answer, error) {
	var got *loadgen.Exchange
	s.ask(loadgen.Query{Class: loadgen.Varied, Query: q}, func(x *loadgen.Exchange) { got = x })
	for sent := s.now; got == nil; {
		if s.now.Sub(sent) >= patience {
			return nil, fmt.Errorf("no answer comes within %v", patience)
		}
		if err := s.RunUntil(ctx, s.Elapsed()+time.Millisecond); err != nil {
			return nil, err
		}
	}
	if got.Answer == nil {
		return nil, errors.New(got.Error)
	}
	return got.Answer, nil
}

// ask sends a query to the control processes in turn, and has the answer checked.
func (s *Simulation) ask(q loadgen.Query, done func(*loadgen.Exchange)) {
	s.turn++
	entry := s.entry()
	ahead := func() time.Duration { return entry.time().Sub(s.now) }
	var before time.Duration
	if entry != nil {
		before = ahead()
	}
	s.askAt(entry, q, func(x *loadgen.Exchange) {
		if x.Answer != nil && ahead()-before > clock.Tolerance {
			s.ask(q, done) // a server refuses a query during which its clock was set ahead, and the client asks again
			return
		}
		if s.options.Exchange != nil {
			s.options.Exchange(x)
		}
		s.judge(func() { s.checker.Exchange(x) })
		if done != nil {
			done(x)
		}
	})
}

// entry returns the process whose turn it is to take a query, or nil. It is
// the one that replica gives for its shard.
func (s *Simulation) entry() *controlHost {
	for i := range s.signed.Shards() {
		if h := s.replica((s.turn/s.signed.Replicas + i) % s.signed.Shards()); h != nil {
			return h
		}
	}
	return nil
}
