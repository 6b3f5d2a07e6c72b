package control

import (
	"example.com/levee/internal/node/control/fresh"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// A query waits only for its own subregion's log. A process that has been paused may have read that, and not yet those
// next door. Every sensor there would then seem silent, and be charged to each subregion that it could have walked to.

// waking says when the process last woke, and in which round of probes. It is zero if it has not slept.
type waking struct {
	at    steady.Time
	round fresh.Round
}

// unreadNear reports whether a log that bears on a subregion has not been read since the process woke. A node
// has redialWait to call, and stragglerWait for its log, since a captured one could feed the process for ever.
func (a *assessor) unreadNear(sub *subregion) bool {
	since := a.clock.Steady().Sub(a.waking.at)
	if a.waking.at == 0 || since >= stragglerWait {
		return false
	}
	for s := range a.plan.LogsOf(roster.Span{First: sub.index, Last: sub.index}).All {
		if !a.layout.followed.Contains(s) {
			continue
		}
		primary := a.layout.subregion(s).holders[0]
		if primary.reading.Round() < a.waking.round && (!primary.node.down || since < redialWait) {
			return true
		}
	}
	return false
}
