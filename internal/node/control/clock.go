package control

import (
	"fmt"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/alarm"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Every time that a caller gives is a reading of the wall clock, which may be
// wrong. The process acts only on n.now, which its clock.Keeper draws from that.

// timekeeping is the keeper, and what queries may know of it without the lock.
type timekeeping struct {
	*clock.Keeper
	// inStepAt is the latest reading if the clock is in step, or else 0.
	inStepAt atomic.Int64
}

// startClock begins at the latest time that the disk shows to have passed.
func (n *Node) startClock(wall roster.Time) {
	passed, voters := max(n.Plan.Start, n.ledger.Reported()), 0
	for _, node := range n.nodes {
		if len(node.holders) > 0 {
			voters++
		}
	}
	for _, e := range n.Episodes() {
		if !e.Open() {
			passed = max(passed, e.Closed+1)
		}
	}
	n.clock.Keeper = clock.NewKeeper(wall, passed, len(n.nodes), voters)
	n.now = n.clock.Now()
}

// lock takes the lock and moves the clock on. After a jump it asks every node for the time.
func (n *Node) lock(wall roster.Time) {
	n.mu.Lock()
	if n.Wall != nil && n.clock.WallAt(n.now).Sub(wall) > clock.Tolerance {
		// Under load a caller may have waited that long since it read the clock, which is no jump.
		wall = n.Wall()
	}
	jumped := n.clock.Read(wall)
	n.now = n.clock.Now()
	n.publishClock()
	if jumped {
		for _, node := range n.nodes {
			if len(node.holders) > 0 {
				n.probes.want(node)
			}
		}
		n.probes.sendWanted()
	}
}

func (n *Node) publishClock() {
	var at roster.Time
	if n.clock.Verdict() == clock.InStep {
		at = n.clock.WallAt(n.now)
	}
	n.clock.inStepAt.Store(int64(at))
}

// compareClock takes a node's time from its reply to a probe. A verdict lets catching up go on.
func (n *Node) compareClock(node *storageNode, sent, theirs roster.Time) {
	checking := n.clock.Checking()
	n.clock.Compare(node.addr.Index-n.reached.First, sent, theirs)
	n.followClock()
	if checking && !n.clock.Checking() {
		for _, sub := range n.subregions {
			n.grown(sub)
		}
	}
}

// followClock follows a keeper that has learnt something. If its time has
// leapt, whoever is being waited for gets no less time to answer.
func (n *Node) followClock() {
	n.publishClock()
	leap := n.clock.Now().Sub(n.now)
	if leap == 0 {
		return
	}
	n.now = n.clock.Now()
	postpone := func(times ...*roster.Time) {
		for _, t := range times {
			if *t != 0 && *t != roster.Never {
				*t = t.Add(leap)
			}
		}
	}
	postpone(&n.started, &n.schedule.halfReady, &n.schedule.checkpointAt, &n.deadline.next)
	n.probes.postpone(postpone)
	for _, q := range n.inquiries.open {
		postpone(&q.sent, &q.deadline)
	}
	for _, node := range n.nodes {
		for _, h := range node.holders {
			postpone(&h.behindSince, &h.progressAt, &h.queuedAt, &h.turnAt)
		}
	}
}

// Clock says whether the wall clock, which reads as given, can be relied on.
// If it is wrong, by is about how far it is ahead.
func (n *Node) Clock(wall roster.Time) (_ clock.Verdict, by time.Duration) {
	if at := roster.Time(n.clock.inStepAt.Load()); at != 0 && wall.Sub(at).Abs() <= clock.Tolerance {
		return clock.InStep, 0
	}
	n.lock(wall)
	defer n.mu.Unlock()
	if verdict := n.clock.Verdict(); !verdict.Wrong() {
		return verdict, 0
	}
	return n.clock.Verdict(), n.clock.Offset()
}

// MayAnswer reports whether requests may be served by the wall clock, which
// reads as given. A process that has reached no storage since it started cannot
// check it, but may say that all is unavailable, if that is all that it can say.
func (n *Node) MayAnswer(wall roster.Time) bool {
	if verdict, _ := n.Clock(wall); verdict != clock.Unchecked {
		return verdict == clock.InStep
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.clock.Jumped() && n.Isolated() && n.Plan.Shards() == 1
}

// ClockTrouble puts what Clock returns into words. It is empty for a clock that is in step.
func (n *Node) ClockTrouble(v clock.Verdict, by time.Duration) string {
	switch v {
	case clock.InStep:
		return ""
	case clock.Unchecked:
		return fmt.Sprintf("the clock of control %d has not been checked against the storage nodes' since it started or jumped", n.Index)
	}
	return fmt.Sprintf("the clock of control %d is wrong: %s", n.Index, offBy(v, by))
}

func offBy(v clock.Verdict, by time.Duration) string {
	return fmt.Sprintf("it is about %v %v", by.Abs().Round(time.Second), v)
}

// watchClock must be called once a heartbeat.
func (n *Node) watchClock() {
	n.clock.Review(n.Plan, n.ledger)
	n.followClock()
	if !n.Ready() {
		return
	}
	sub, process := n.ownedSubregions()[0], message.Addr{Role: message.Control, Index: n.Index}.String()
	switch verdict := n.clock.Verdict(); {
	case verdict == clock.InStep:
		n.end(sub, api.Clock, process)
	case verdict.Wrong():
		n.raise(sub, alarm.Finding{Kind: api.Clock, Cause: process, Process: process, Reason: fmt.Sprintf(
			"Control %d answers no queries until its clock is put right: %s.", n.Index, offBy(verdict, n.clock.Offset()))})
	}
}
