package peer

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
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

// Links is a gateway's core, as far as its View needs it.
type Links interface {
	Watch(shard int)
	Reach() gateway.Reach
}

// View is what a gateway has concluded from the pulses.
type View struct {
	Peers *Peers
	Links Links
	Sync  Sync
	Now   func() roster.Time

	reachesShard atomic.Bool
	clockAhead   atomic.Int64
}

// ReachesShard reports whether some control process answers that is neither starting nor asleep.
func (v *View) ReachesShard() bool { return v.reachesShard.Load() }

// ClockAhead is 0 unless the shards agree that the gateway's clock is wrong.
func (v *View) ClockAhead() time.Duration { return time.Duration(v.clockAhead.Load()) }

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

// Run keeps a link to every control process, and asks the other gateways how they are, until ctx ends.
func (v *View) Run(ctx context.Context) {
	var background sync.WaitGroup
	defer v.Peers.Close()
	defer background.Wait()
	for number := range v.Peers.Gateways() {
		if GatewayIndex(number) != v.Peers.Index {
			background.Go(func() { v.watchGateway(ctx, number) })
		}
	}
	background.Go(func() { v.seekReissues(ctx) })
	for shard := range v.Peers.Plan.Shards() {
		v.Links.Watch(shard)
	}
	reader := pulseReader{map[int]roster.Time{}, map[int]time.Duration{}, map[int]*pulseExchange{}}
	for {
		states := v.Links.Reach().States
		v.noteStates(states)
		v.clockAhead.Store(int64(reader.judgeClock(v.Now(), states)))
		for _, state := range reader.differing(v.Sync.book.State().Digest, states) {
			exchange := reader.exchanges[state.Control]
			background.Go(func() {
				defer exchange.over.Store(true)
				_, _ = v.Sync.With(ctx, state.Control) // if it fails, the digests still differ
			})
		}
		select {
		case <-ctx.Done():
			return
		case <-bell.Next(readPulsesEvery):
		}
	}
}

func (v *View) watchGateway(ctx context.Context, number int) {
	for ctx.Err() == nil {
		v.Peers.GatewayStates.ask(ctx, v.Peers.Client(GatewayIndex(number)), number, v.Peers.Patience)
		select {
		case <-ctx.Done():
		case <-bell.Next(AskReplicaEvery):
		}
	}
}

func (v *View) noteStates(states []gateway.State) {
	serving := false
	for _, state := range states {
		switch {
		case !state.Heard:
		case state.Rank == message.Silent:
			v.Peers.States.Note(unanswered(state.Control), time.Now())
		case state.Rank >= message.Starting:
			v.Peers.States.Note(api.Control{Control: state.Control, State: api.ControlNotReady, Reason: "it is " + state.Rank.String()}, time.Now())
		default:
			serving = true
			v.Peers.States.Note(api.Control{Control: state.Control, State: api.ControlUp}, time.Now())
		}
	}
	v.reachesShard.Store(serving)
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
		if !state.Heard || state.Rank == message.Silent || state.Revisions == own || last != nil && (!last.over.Load() || time.Since(last.began) < AskReplicaEvery) {
			return true
		}
		r.exchanges[state.Control] = &pulseExchange{began: time.Now()}
		return false
	})
}

// seekReissues asks the control processes in turn while the gateway reaches none, until ctx ends.
func (v *View) seekReissues(ctx context.Context) {
	for turn, all := 0, v.Peers.Others(); ; turn++ {
		select {
		case <-ctx.Done():
			return
		case <-bell.Next(AskReplicaEvery):
		}
		if !v.reachesShard.Load() {
			v.askForReissues(ctx, all[turn%len(all)])
		}
	}
}

func (v *View) askForReissues(ctx context.Context, index int) {
	ctx, cancel := context.WithTimeout(ctx, v.Peers.Patience)
	defer cancel()
	var reissues []revision.Signed
	reply, err := v.Peers.Client(index).Do(ctx, http.MethodGet, ReissuesPath, nil)
	if err == nil {
		err = client.Decode(reply.Body, &reissues)
	}
	if err == nil {
		err = v.Sync.Add(reissues)
	}
	if err != nil {
		v.Peers.Log.Debug("cannot learn of rekeys", "from", index, "error", err)
	}
}
