package control

import (
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/alarm"
	"example.com/levee/internal/node/control/availability"
	"example.com/levee/internal/proto/roster"
)

// stuckAfter is how long a subregion may be catching up before that is an incident.
const stuckAfter = time.Minute

// catchingUp is a spell in which a subregion has not caught up for long at a time.
type catchingUp struct{ first, last roster.Time }

// watchStuck raises an alarm for a subregion whose node answers, but which
// stays unavailable all the same. The cause names this process, since another
// replica may have caught up and must not end it.
func (n *Node) watchStuck(sub *subregion) {
	facts, spell := n.facts(sub), &sub.catchingUp
	reason := availability.Of(n.Plan, facts, availability.Window{From: n.now, To: n.now, Watermark: n.Watermark(n.now)})
	cause := fmt.Sprintf("catching up at control %d", n.Index)
	over := n.now.Sub(spell.last) >= upAfter
	switch {
	case !n.settled():
	case reason.State() == availability.CatchingUp:
		if over {
			spell.first = n.now
		}
		spell.last = n.now
		if n.now.Sub(spell.first) >= stuckAfter {
			n.raise(sub, alarm.Finding{Kind: api.NodeDown, Cause: cause, Extent: alarm.Extent{Level: levelImpaired},
				Reason: fmt.Sprintf("Subregion %d has been unavailable for over a minute: %s.", sub.index, facts.Explain(reason, sub.index))})
		}
	case over:
		n.end(sub, api.NodeDown, cause)
	}
}
