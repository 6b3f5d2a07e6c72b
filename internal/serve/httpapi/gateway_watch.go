package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
)

// All that a gateway knows of the network comes from the pulses on its links: who is up, whether its own clock is
// right, and whether there are revisions that it or a control process lacks.

// readPulsesEvery bounds how long a gateway takes to notice what a pulse says.
const readPulsesEvery = 100 * time.Millisecond

// gatewayView is what a gateway has concluded from the pulses.
type gatewayView struct {
	// reachesShard is set while some control process answers that is neither starting nor asleep.
	reachesShard atomic.Bool
	// clockAhead is a time.Duration. It is 0 unless the shards agree that the clock is wrong.
	clockAhead atomic.Int64
}

// pulseReader belongs to the goroutine that reads the pulses.
type pulseReader struct {
	// clocks has each process's clock in its latest pulse, and ahead how far the gateway's was ahead when it noticed that.
	clocks map[int]roster.Time
	ahead  map[int]time.Duration
	// exchanges has the latest with each process.
	exchanges map[int]*pulseExchange
}

// pulseExchange is an exchange of revisions that a difference of digests has caused.
type pulseExchange struct {
	began time.Time
	over  atomic.Bool
}

// watchNetwork keeps a link to every control process, and asks the other gateways how they are, until ctx ends.
func (s *Server) watchNetwork(ctx context.Context) {
	var background sync.WaitGroup
	defer s.peers.clients().close()
	defer background.Wait()
	for number := range s.peers.clients().config.Gateways {
		if gatewayIndex(number) != s.Index {
			background.Go(func() { s.watchGateway(ctx, number) })
		}
	}
	background.Go(func() { s.followOpenAlarms(ctx) })
	background.Go(func() { s.seekReissues(ctx) })
	for shard := range s.Plan.Shards() {
		s.fan.Watch(shard)
	}
	reader := pulseReader{map[int]roster.Time{}, map[int]time.Duration{}, map[int]*pulseExchange{}}
	for {
		states := s.fan.Reach().States
		s.noteStates(states)
		s.view.clockAhead.Store(int64(reader.judgeClock(s.Now(), states)))
		for _, state := range reader.differing(s.Revisions.State().Digest, states) {
			exchange := reader.exchanges[state.Control]
			background.Go(func() {
				defer exchange.over.Store(true)
				_, _ = s.revisionSync.with(ctx, state.Control) // if it fails, the digests still differ
			})
		}
		select {
		case <-ctx.Done():
			return
		case <-bell.Next(readPulsesEvery):
		}
	}
}

func (s *Server) watchGateway(ctx context.Context, number int) {
	for ctx.Err() == nil {
		s.peers.gatewayStates.ask(ctx, s.peers.clients().of(gatewayIndex(number)), number, s.peers.patience)
		select {
		case <-ctx.Done():
		case <-bell.Next(askReplicaEvery):
		}
	}
}

func (s *Server) noteStates(states []gateway.State) {
	serving := false
	for _, state := range states {
		switch {
		case !state.Heard:
		case state.Rank == message.Silent:
			s.peers.states.note(unanswered(state.Control), time.Now())
		case state.Rank >= message.Starting:
			s.peers.states.note(api.Control{Control: state.Control, State: api.ControlNotReady, Reason: "it is " + state.Rank.String()}, time.Now())
		default:
			serving = true
			s.peers.states.note(api.Control{Control: state.Control, State: api.ControlUp}, time.Now())
		}
	}
	s.view.reachesShard.Store(serving)
}

// judgeClock returns how far the gateway's clock is ahead, if most processes that have checked theirs show it to be wrong.
// A pulse that is noticed late makes the clock seem ahead, so for that they must all show it.
func (r *pulseReader) judgeClock(now roster.Time, states []gateway.State) time.Duration {
	var offsets []time.Duration
	for _, state := range states {
		if state.Rank == message.Silent || state.Clock == 0 {
			continue
		}
		if r.clocks[state.Control] != state.Clock {
			r.clocks[state.Control], r.ahead[state.Control] = state.Clock, now.Sub(state.Clock)
		}
		offsets = append(offsets, r.ahead[state.Control])
	}
	slices.Sort(offsets)
	switch {
	case len(offsets) == 0:
	case offsets[0] > clock.Tolerance:
		return offsets[0]
	case offsets[len(offsets)/2] < -clock.Tolerance:
		return offsets[len(offsets)/2]
	}
	return 0
}

// differing begins an exchange with each process whose revisions are not the gateway's, unless the last may not show in its pulse yet.
func (r *pulseReader) differing(own revision.ID, states []gateway.State) []gateway.State {
	return slices.DeleteFunc(states, func(state gateway.State) bool {
		last := r.exchanges[state.Control]
		if !state.Heard || state.Rank == message.Silent || state.Revisions == own || last != nil && (!last.over.Load() || time.Since(last.began) < askReplicaEvery) {
			return true
		}
		r.exchanges[state.Control] = &pulseExchange{began: time.Now()}
		return false
	})
}

// clockAtGateway returns what a status says of the gateway's clock.
func (s *Server) clockAtGateway() api.ClockStatus {
	ahead := time.Duration(s.view.clockAhead.Load())
	verdict, way := clock.Fast, "ahead of"
	switch {
	case ahead == 0:
		return api.ClockStatus{State: clock.InStep.String()}
	case ahead < 0:
		verdict, way = clock.Slow, "behind"
	}
	return api.ClockStatus{State: verdict.String(), OffsetSeconds: ahead.Seconds(),
		Reason: fmt.Sprintf("the clock of %v is about %v %s the control processes'", s.addr(), ahead.Abs().Round(time.Second), way)}
}

// unreadyGateway is unready for a gateway.
func (s *Server) unreadyGateway() error {
	switch {
	case !s.view.reachesShard.Load():
		return problem(http.StatusServiceUnavailable, "%v reaches no control process that is ready: ask another server", s.addr())
	case s.view.clockAhead.Load() != 0:
		return problem(http.StatusServiceUnavailable, "%s: ask another server", s.clockAtGateway().Reason)
	}
	return nil
}

// gatewayStates returns the state of each gateway, as this one last saw it.
func (s *Server) gatewayStates() (all []api.Gateway) {
	for number, seen := range s.peers.gatewayStates.all() {
		g := api.Gateway{Gateway: number, URL: s.peers.addressOf(gatewayIndex(number)), State: seen.State, Reason: seen.Reason}
		if gatewayIndex(number) == s.Index {
			g.State, g.Reason = api.ControlUp, ""
			if refusal := asProblem(s.unreadyGateway()); refusal != nil {
				g.State, g.Reason = api.ControlNotReady, refusal.Detail
			}
		}
		all = append(all, g)
	}
	return all
}
