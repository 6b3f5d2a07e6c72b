package peer

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/control"
)

// A control process watches its own shard and the two beside it, with the shards taken as a ring. It raises the alarm
// for a dead twin, and for a process of the next shard while none of that shard can. If the next shard is out, it
// takes over that one's watch too, and so on up to the first shard that lives. So the runs that two shards watch do
// not overlap, and even a dead half of the network makes nobody call everybody. See journal/neighbours.md.

const (
	// A process asks those for whose alarms it answers how they are every AskReplicaEvery, and the others every AskOtherEvery.
	AskReplicaEvery = time.Second
	AskOtherEvery   = 3 * time.Second
	// askSuspectEvery holds while an alarm may be about to fall due.
	askSuspectEvery = 200 * time.Millisecond
	// watchesAfter is how long a process must have been ready before it is sure to have told of a dead replica.
	watchesAfter = 7 * time.Second
	// lookFurtherEvery is how often the watch may be extended by one shard.
	lookFurtherEvery = 500 * time.Millisecond
)

// Watcher is what a Watch needs of its process's node. A control.Node is one.
type Watcher interface {
	Ready() bool
	Alarms() *alarm.Index
	SawControl(now roster.Time, index int, answers bool)
	MissedControl(now roster.Time, index int)
	SawGateway(now roster.Time, number int, answers bool)
}

// Watch is a control process's watch on other servers.
type Watch struct {
	Peers     *Peers
	Node      Watcher
	Revisions *revision.Book
	Now       func() roster.Time
	// Lag returns how long work now waits for a core in this process.
	Lag func() time.Duration
	// Wake is called after the node has been told something.
	Wake func()
	// Exchange exchanges revisions with a process, and returns what that now has, or nil.
	Exchange func(ctx context.Context, index int) *revision.State
}

// Run keeps asking the control processes that are this one's business, until ctx ends.
func (w *Watch) Run(ctx context.Context) {
	var watchers sync.WaitGroup
	defer w.Peers.Close()
	defer watchers.Wait()
	for number := w.Peers.Shard; number < len(w.Peers.Gateways()); number += w.Peers.Plan.Shards() {
		watchers.Go(func() { w.watchForDeadGateway(ctx, number) })
	}
	for stop := map[int]context.CancelFunc{}; ; {
		wanted := w.Controls()
		for _, index := range wanted {
			if stop[index] == nil {
				watching, cancel := context.WithCancel(ctx)
				stop[index] = cancel
				watchers.Go(func() {
					w.Follow(watching, index)
					w.Peers.States.forget(index)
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
func (w *Watch) watchForDeadGateway(ctx context.Context, number int) {
	for {
		answers := w.Peers.GatewayStates.ask(ctx, w.Peers.Client(GatewayIndex(number)), number, w.Peers.Patience+w.excuse())
		if ctx.Err() != nil {
			return
		}
		w.Node.SawGateway(w.Now(), number, answers)
		w.Wake()
		select {
		case <-ctx.Done():
		case <-time.After(AskReplicaEvery):
		}
	}
}

// Controls returns those nearby, those up to the next shard that watches, and those whose alarm this shard is to end.
// A process that has yet to be asked counts as watching, so each call reaches at most one shard further.
func (w *Watch) Controls() []int {
	shards, furthest := w.Peers.Plan.Shards(), 1
	for w.Node.Ready() && furthest < shards-1 && w.unwatchedUpTo((w.Peers.Shard+furthest)%shards) {
		furthest++
	}
	var alarmed []string
	if w.Node.Ready() {
		alarmed = w.Alarmed()
	}
	return w.Peers.OthersThat(func(index int) bool {
		shard := w.Peers.Plan.Serves(index)
		return slices.Contains(w.Peers.AlwaysWatched, index) || (shard-w.Peers.Shard+shards)%shards <= furthest ||
			len(alarmed) > 0 && slices.Contains(alarmed, message.ControlAddr(index).String())
	})
}

// Alarmed returns the names of the processes that have an open alarm in this shard.
func (w *Watch) Alarmed() (names []string) {
	for _, l := range w.Node.Alarms().Open() {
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

// Follow has the node raise an alarm for a dead replica of its own shard.
// A later shard's are its business only while none is able to raise it, there or in between. Only a process's own answer ends its alarm.
func (w *Watch) Follow(ctx context.Context, index int) {
	shard := w.Peers.Plan.Serves(index)
	tell := func(answers bool) {
		switch {
		case ctx.Err() != nil:
		case answers, shard == w.Peers.Shard, w.unwatchedUpTo(shard):
			w.Node.SawControl(w.Now(), index, answers)
		default:
			w.Node.MissedControl(w.Now(), index)
		}
	}
	near := shard == w.Peers.Shard || shard == (w.Peers.Shard+1)%w.Peers.Plan.Shards()
	var shared *revision.State
	for answeredAt := time.Now(); ctx.Err() == nil; {
		answers := w.awaitControl(ctx, index, answeredAt, func() { tell(false) })
		tell(answers)
		if answers {
			answeredAt = time.Now()
		}
		if answers && shared != w.Revisions.State() {
			shared = w.Exchange(ctx, index) // or at the next turn
		}
		every := AskOtherEvery
		switch {
		case !answers && time.Since(answeredAt) < 2*control.ControlDownAfter:
			every = askSuspectEvery
		case !answers, near:
			every = AskReplicaEvery
		}
		select {
		case <-ctx.Done():
		case <-time.After(every):
		}
	}
}

// awaitControl reports whether a process answers. While it waits for one that has been silent for long enough to have an alarm, it keeps calling overdue.
func (w *Watch) awaitControl(ctx context.Context, index int, answeredAt time.Time, overdue func()) bool {
	answers, excuse := make(chan bool, 1), w.excuse()
	go func() { answers <- w.Peers.States.ask(ctx, w.Peers.Client(index), index, w.Peers.Patience+excuse) }()
	for {
		select {
		case answered := <-answers:
			return answered
		case <-time.After(max(askSuspectEvery, excuse, control.ControlDownAfter-time.Since(answeredAt))):
			w.Peers.States.Note(unanswered(index), time.Now())
			overdue()
		}
	}
}

// excuse returns how much of a call's time may be this process's own fault. One that is short of CPU would otherwise raise an
// alarm for every process that it watches, take their shards for dead, and so come to watch the whole network.
func (w *Watch) excuse() time.Duration {
	const turnsInACall, longest = 20, 10 * time.Second
	return min(turnsInACall*w.Lag(), longest)
}

// unwatchedUpTo reports whether no process watches in the shards after this one's, round to another.
func (w *Watch) unwatchedUpTo(shard int) bool {
	for n := shard; n != w.Peers.Shard; n = (n + w.Peers.Plan.Shards() - 1) % w.Peers.Plan.Shards() {
		if slices.ContainsFunc(w.Peers.Plan.ReplicasOf(n), w.Peers.States.Watches) {
			return false
		}
	}
	return true
}
