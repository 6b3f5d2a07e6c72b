package control

import (
	"fmt"
	"sync/atomic"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

// Every time that a caller gives is a reading of the wall clock, which may be
// wrong. The process measures waits by its clock.Keeper's Now, which never goes
// back, and holds the keeper's Date against readings and records.

// timekeeping is the keeper, and what queries may know of it without the lock.
type timekeeping struct {
	*clock.Keeper
	// inStepAt is the latest reading if the clock is in step, or else 0.
	inStepAt atomic.Int64
	// steady is the time for timeouts, as of the wall clock's reading steadyAt. A jump does not move it,
	// and it goes on after a step back that is too small to be one.
	steady   steady.Time
	steadyAt roster.Time
	// ahead is the latest date that MayOutdate has found still to come, and aheadSeen the Now at which it did.
	ahead, aheadSeen roster.Time
	// monotonic may be nil.
	monotonic func() steady.Time
}

// start begins at the latest time that the disk shows to have passed.
func (t *timekeeping) start(wall roster.Time, plan *roster.Plan, book *ledger.Ledger, l *layout) {
	passed := max(plan.Start, book.Reported())
	for _, e := range l.episodes() {
		if !e.Open() {
			passed = max(passed, e.Closed+1)
		}
	}
	t.steady, t.steadyAt = steady.Start, wall
	t.Keeper = clock.NewKeeper(wall, passed, len(l.nodes), len(l.holding()))
	t.Monotonic = t.monotonic
	t.Reached(book.Reported())
}

// Moment returns the present.
func (t *timekeeping) Moment() view.Moment {
	if t.monotonic == nil {
		return view.Moment{Now: t.Now(), Steady: t.steady}
	}
	return view.Moment{Now: t.Now(), Steady: t.monotonic()}
}

// DateOf returns a moment's date by the wall clock as it is now, whatever that read then.
func (t *timekeeping) DateOf(m view.Moment) roster.Time {
	return t.steadyAt.Add(m.Steady.Sub(t.Moment().Steady))
}

func (t *timekeeping) publish() {
	var at roster.Time
	if t.Verdict() == clock.InStep {
		at = t.WallAt(t.Now())
	}
	t.inStepAt.Store(int64(at))
}

// Steady returns the time for timeouts.
func (t *timekeeping) Steady() steady.Time { return t.steady }

// read moves both clocks on, and reports whether the wall clock has jumped.
func (t *timekeeping) read(wall roster.Time) (jumped bool) {
	if jumped = t.Read(wall); jumped {
		t.steady, t.steadyAt = t.steady+1, wall
	} else {
		t.steady, t.steadyAt = t.steady.Add(max(0, wall.Sub(t.steadyAt))), wall
	}
	t.publish()
	return jumped
}

// wallAt returns what the wall clock will read at a steady time, or in a heartbeat if that is sooner.
func (t *timekeeping) wallAt(at steady.Time) roster.Time {
	return t.steadyAt.Add(min(max(at, t.steady).Sub(t.steady), heartbeat))
}

// MayOutdate reports whether the process may put an end to a record with a given date. If that is still to come,
// either its writer's clock was fast, or this one has stopped and all that the process knows is old.
func (t *timekeeping) MayOutdate(dated roster.Time) bool {
	if dated.Sub(t.Date()) <= clock.Tolerance {
		return true
	}
	if dated > t.ahead {
		t.ahead, t.aheadSeen = dated, t.Now()
	}
	return t.MayDate(t.aheadSeen)
}

// lock takes the lock and moves the clock on.
func (n *Node) lock(wall roster.Time) {
	n.mu.Lock()
	n.readClock(wall)
}

// readClock begins a turn at the lock. After a jump it asks every node for the time.
func (n *Node) readClock(wall roster.Time) {
	if n.Wall != nil {
		// Callers get the lock in any order, and may wait long for it. Neither is a step of the clock.
		wall = n.Wall()
	}
	before := n.clock.steadyAt
	switch jumped := n.clock.read(wall); {
	case jumped && n.duty.vigil != nil:
		n.duty.vigil.HeldUp(n.clock.Steady())
	case jumped:
		n.comparer.wasAway(n.probes.nextRound())
		n.assessor.wake(n.probes.nextRound(), wall.Sub(before))
		for _, node := range n.layout.holding() {
			node.answering = false // the process may have been paused, and lost its links
			n.probes.want(node)
		}
		n.probes.sendQueued()
	}
}

// Clock says whether the wall clock, which reads as given, can be relied on.
// If it is wrong, by is about how far it is ahead.
func (n *Node) Clock(wall roster.Time) (_ clock.Verdict, by time.Duration) {
	if n.SurelyInStep(wall) {
		return clock.InStep, 0
	}
	n.lock(wall)
	defer n.mu.Unlock()
	if verdict := n.clock.Verdict(); !verdict.Wrong() {
		return verdict, 0
	}
	return n.clock.Verdict(), n.clock.Offset()
}

// SurelyInStep reports whether the wall clock, which reads as given, has just been found in step. It takes no lock.
func (n *Node) SurelyInStep(wall roster.Time) bool {
	at := roster.Time(n.clock.inStepAt.Load())
	return at != 0 && wall.Sub(at).Abs() <= clock.Tolerance
}

// ClockConfirmed is the keeper's Confirmed.
func (n *Node) ClockConfirmed() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.clock.Confirmed()
}

// ClockOutvotedByOne is the keeper's OutvotedByOne.
func (n *Node) ClockOutvotedByOne() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.clock.OutvotedByOne()
}

// Date returns the time by which this process dates its records, when the wall clock reads as given.
func (n *Node) Date(wall roster.Time) roster.Time {
	n.lock(wall)
	defer n.mu.Unlock()
	return n.clock.Date()
}

// MayAnswer reports whether requests may be served by the wall clock, which
// reads as given. A process that has reached too little storage since it started may be unable
// to check it. Its own parts are then unavailable, and other shards check the clock before they give theirs: see Unchecked.
func (n *Node) MayAnswer(wall roster.Time) bool {
	if verdict, _ := n.Clock(wall); verdict != clock.Unchecked {
		return verdict == clock.InStep
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.clock.Uncontested() && n.Isolated()
}

// CheckClock has other servers asked the time. What it returns reports whether, by their
// replies, a change may be dated by the wall clock.
func (n *Node) CheckClock(wall roster.Time) (mayDate func(wall roster.Time) bool) {
	n.lock(wall)
	defer n.mu.Unlock()
	since := n.clock.Now()
	n.askTime()
	return func(wall roster.Time) bool {
		n.lock(wall)
		defer n.mu.Unlock()
		return n.clock.MayDate(since)
	}
}

// CheckClockRoughly is CheckClock for an acknowledgement or a note. Its date is lead ahead of the wall clock.
func (n *Node) CheckClockRoughly(wall roster.Time) func(wall roster.Time) (lead time.Duration, mayDate bool) {
	n.lock(wall)
	defer n.mu.Unlock()
	var logged roster.Time
	if at := n.office.LatestAction(); at != 0 {
		logged = roster.TimeOf(at.UTC())
	}
	since := n.clock.Now()
	n.askTime()
	return func(wall roster.Time) (time.Duration, bool) {
		n.lock(wall)
		defer n.mu.Unlock()
		return n.clock.RoughLead(since, logged)
	}
}

// askTime has a few storage nodes asked, and returns how many. Those that agreed last time come first, since the others will not vouch.
func (n *Node) askTime() (asked int) {
	const enough = 3
	for _, agreed := range []bool{true, false} {
		for _, node := range n.layout.holding() {
			if !node.down && asked < enough && n.clock.Agreed(node.addr.Index-n.layout.reached.First) == agreed {
				n.probes.want(node)
				asked++
			}
		}
	}
	n.probes.sendQueued()
	return asked
}

// PeerWait is how long CheckAwake leaves it to the peers, whose word costs no backhaul.
const PeerWait = 150 * time.Millisecond

// CheckAwake finds out whether the process has just woken with a clock that slept too, which shows no jump. Storage is asked unless
// a peer agrees within PeerWait. What it returns reports whether the replies have shown that it has not, and whether to wait for more.
func (n *Node) CheckAwake(wall roster.Time) func(wall roster.Time) (awake, settled bool) {
	n.lock(wall)
	defer n.mu.Unlock()
	since := n.clock.Now() + 1 // a clock that stood has read the same before
	asked, nodes := false, 0
	return func(wall roster.Time) (awake, settled bool) {
		n.lock(wall)
		defer n.mu.Unlock()
		answered, agreed := n.clock.RepliesSince(since)
		if waited := n.clock.Now().Sub(since); !asked && !agreed && waited >= 0 && (waited >= PeerWait || !n.clock.PeerAgreed()) {
			asked, nodes = true, n.askTime()
		}
		if !agreed && !asked {
			n.peers.askTime()
		}
		wrong := n.clock.Verdict().Wrong()
		return agreed && !wrong, agreed || wrong || answered && asked && nodes == 0
	}
}

// Unchecked returns the wall clock's reading if other shards must check it for this process, and otherwise 0.
func (n *Node) Unchecked(wall roster.Time) roster.Time {
	if n.Isolated() {
		return wall
	}
	return 0
}

// ClockTrouble puts what Clock returns into words. It is empty for a clock that is in step.
func (n *Node) ClockTrouble(v clock.Verdict, by time.Duration) string {
	switch v {
	case clock.InStep:
		return ""
	case clock.Unchecked:
		return fmt.Sprintf("the clock of control %d has not been checked against the storage nodes' and the sensors' since it started or jumped", n.Index)
	}
	return fmt.Sprintf("the clock of control %d is wrong: %s", n.Index, v.Describe(by))
}
