package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/shard/control"
)

// A control process watches its own shard and the two beside it, with the shards taken as a ring. It raises the alarm
// for a dead twin, and for a process of the next shard while none of that shard can. If the next shard is out, it
// takes over that one's watch too, and so on up to the first shard that lives. So the runs that two shards watch do
// not overlap, and even a dead half of the network makes nobody call everybody. See journal/neighbours.md.

const (
	// A process asks those for whose alarms it answers how they are every askReplicaEvery, and the others every askOtherEvery.
	askReplicaEvery = time.Second
	askOtherEvery   = 3 * time.Second
	// askSuspectEvery holds while an alarm may be about to fall due.
	askSuspectEvery = 200 * time.Millisecond
	// watchesAfter is how long a process must have been ready before it is sure to have told of a dead replica.
	watchesAfter = 7 * time.Second
	// lookFurtherEvery is how often the watch may be extended by one shard.
	lookFurtherEvery = 500 * time.Millisecond
)

// watchControls keeps asking the control processes that are this one's business, until ctx ends.
func (s *Server) watchControls(ctx context.Context) {
	var watchers sync.WaitGroup
	defer s.peers.clients().close()
	defer watchers.Wait()
	watchers.Go(func() { s.followRecords(ctx) })
	watchers.Go(func() { s.followOpenAlarms(ctx) })
	for number := s.shard; number < len(s.peers.clients().config.Gateways); number += s.Plan.Shards() {
		watchers.Go(func() { s.watchForDeadGateway(ctx, number) })
	}
	for stop := map[int]context.CancelFunc{}; ; {
		wanted := s.controlsToWatch()
		for _, index := range wanted {
			if stop[index] == nil {
				watching, cancel := context.WithCancel(ctx)
				stop[index] = cancel
				watchers.Go(func() {
					s.watchControl(watching, index)
					s.peers.states.forget(index)
				})
			}
		}
		for index, cancel := range stop {
			if !slices.Contains(wanted, index) {
				cancel()
				delete(stop, index)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-bell.Next(lookFurtherEvery):
		}
	}
}

// watchForDeadGateway has the node raise a gateway's alarm. The gateways are dealt out to the shards for that.
func (s *Server) watchForDeadGateway(ctx context.Context, number int) {
	for {
		answers := s.peers.gatewayStates.ask(ctx, s.peers.clients().of(gatewayIndex(number)), number, s.peers.patience)
		if ctx.Err() != nil {
			return
		}
		s.Node.SawGateway(s.Now(), number, answers)
		s.Wake()
		select {
		case <-ctx.Done():
		case <-time.After(askReplicaEvery):
		}
	}
}

// controlsToWatch returns those nearby, those up to the next shard that watches, and those whose alarm this shard is to end.
// A process that has yet to be asked counts as watching, so each call reaches at most one shard further.
func (s *Server) controlsToWatch() []int {
	shards, furthest := s.Plan.Shards(), 1
	for s.Node.Ready() && furthest < shards-1 && s.unwatchedUpTo((s.shard+furthest)%shards) {
		furthest++
	}
	var alarmed []string
	if s.Node.Ready() {
		alarmed = s.alarmedControls()
	}
	return s.peers.othersThat(func(index int) bool {
		shard := s.Plan.Serves(index)
		return slices.Contains(s.peers.alwaysWatched, index) || (shard-s.shard+shards)%shards <= furthest ||
			len(alarmed) > 0 && slices.Contains(alarmed, message.ControlAddr(index).String())
	})
}

// alarmedControls returns the names of the processes that have an open alarm in this shard.
func (s *Server) alarmedControls() (names []string) {
	for _, l := range s.Node.Alarms().Open() {
		for i := range l.Incident {
			if e := &l.Incident[i]; e.Kind == api.ControlDown && e.Open() {
				for _, f := range e.Standing {
					names = append(names, f.Process)
				}
			}
		}
	}
	return names
}

// watchControl has the node raise an alarm for a dead replica of its own shard.
// A later shard's are its business only while none is able to raise it, there or in between. Only a process's own answer ends its alarm.
func (s *Server) watchControl(ctx context.Context, index int) {
	shard := s.Plan.Serves(index)
	tell := func(answers bool) {
		switch {
		case ctx.Err() != nil:
		case answers, shard == s.shard, s.unwatchedUpTo(shard):
			s.Node.SawControl(s.Now(), index, answers)
		default:
			s.Node.MissedControl(s.Now(), index)
		}
	}
	near := shard == s.shard || shard == (s.shard+1)%s.Plan.Shards()
	var shared *revision.State
	for answeredAt := time.Now(); ctx.Err() == nil; {
		answers := s.awaitControl(ctx, index, answeredAt, func() { tell(false) })
		tell(answers)
		if answers {
			answeredAt = time.Now()
		}
		if answers && shared != s.Node.Revisions.State() {
			shared = s.exchangeWith(ctx, index) // or at the next turn
		}
		every := askOtherEvery
		switch {
		case !answers && time.Since(answeredAt) < 2*control.ControlDownAfter:
			every = askSuspectEvery
		case !answers, near:
			every = askReplicaEvery
		}
		select {
		case <-ctx.Done():
		case <-time.After(every):
		}
	}
}

// awaitControl reports whether a process answers. While it waits for one that has been silent for long enough to have an alarm, it keeps calling overdue.
func (s *Server) awaitControl(ctx context.Context, index int, answeredAt time.Time, overdue func()) bool {
	answers := make(chan bool, 1)
	go func() { answers <- s.peers.check(ctx, index) }()
	for {
		select {
		case answered := <-answers:
			return answered
		case <-time.After(max(askSuspectEvery, control.ControlDownAfter-time.Since(answeredAt))):
			s.peers.states.note(unanswered(index), time.Now())
			overdue()
		}
	}
}

// unwatchedUpTo reports whether no process watches in the shards after this one's, round to another.
func (s *Server) unwatchedUpTo(shard int) bool {
	for n := shard; n != s.shard; n = (n + s.Plan.Shards() - 1) % s.Plan.Shards() {
		if slices.ContainsFunc(s.Plan.ReplicasOf(n), s.peers.states.watches) {
			return false
		}
	}
	return true
}
