package control

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/fresh"
)

// A query waits only for its own subregion's log. A process that has been paused or cut off may have read that, and not yet
// those next door. Every sensor there would then seem silent, and be charged to each subregion that it could have walked to.

// waking says when the process last woke or came back from a cut, and in which round of probes. It is zero for a subregion from which it has not been away.
type waking struct {
	at    steady.Time
	round fresh.Round
	// due is when the logs should have been read. A link that keeps up with its log brings what was written in a
	// pause in less time than that took. There must be a limit, since a captured node could feed the process for ever.
	due steady.Time
}

// wake begins the wait of every subregion, after a pause.
func (a *assessor) wake(round fresh.Round, slept time.Duration) {
	for s := range a.layout.followed.All {
		a.beginWait(a.layout.subregion(s), round, slept)
	}
}

// beginWait begins one subregion's. What is left of an earlier one counts only if that has not ended. A leap
// of the clock looks like a pause, so slept is negative when the clock is set back, and undoes it.
func (a *assessor) beginWait(sub *subregion, round fresh.Round, slept time.Duration) {
	now := a.clock.Steady()
	soonest := now.Add(stragglerWait)
	due := soonest
	if sub.waking.due > due && a.unreadNear(sub) {
		due = sub.waking.due
	}
	sub.waking = waking{at: now, round: round, due: max(soonest, due.Add(slept))}
}

// noteReturn must be called when a node answers again, of which most were down, before its askedAt is moved on.
// Only subregions whose own nodes have been gone then wait, so no other node can keep a sound one waiting.
// A cut's length adds nothing: a captured node would gain an outage's.
func (l *links) noteReturn(node *storageNode) {
	gone := func(n *storageNode) bool { return l.clock.Now().Sub(n.askedAt) >= redialWait }
	if !gone(node) {
		return
	}
	for s := range l.layout.followed.All {
		if sub := l.layout.subregion(s); gone(sub.holders[0].node) {
			l.assessor.beginWait(sub, l.probes.nextRound(), 0) // the heartbeats' probes serve it: more would crowd links that are full of backlog
		}
	}
}

// awaitsNear reports whether a subregion's silent slots are to wait for a log that bears on it.
func (a *assessor) awaitsNear(sub *subregion) bool {
	return a.clock.Steady() < sub.waking.due && a.unreadNear(sub)
}

// unreadNear reports whether a log that bears on a subregion has not been read since the process woke, and may yet be.
// A node has redialWait to call, and only stragglerWait if an alarm names it.
func (a *assessor) unreadNear(sub *subregion) bool {
	if sub.waking.at == 0 {
		return false
	}
	since := a.clock.Steady().Sub(sub.waking.at)
	for s := range a.plan.LogsOf(roster.Span{First: sub.index, Last: sub.index}).All {
		if !a.layout.followed.Contains(s) {
			continue
		}
		near := a.layout.subregion(s)
		primary := near.holders[0]
		if primary.reading.Round() < sub.waking.round && (!primary.node.down || since < redialWait) && (since < stragglerWait || !near.withholding()) {
			return true
		}
	}
	return false
}

// UnreadNear returns the owned subregions whose silent sensors may be in a log that the process has not read since it woke.
func (n *Node) UnreadNear() (subregions []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, sub := range n.layout.ownedSubregions() {
		if n.assessor.unreadNear(sub) {
			subregions = append(subregions, sub.index)
		}
	}
	return subregions
}
