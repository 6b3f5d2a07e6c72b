package control

import (
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/proto/roster"
)

// stuckAfter is how long a subregion may be catching up before that is an incident.
const stuckAfter = time.Minute

// catchingUp is a spell in which a subregion has not caught up for long at a time.
type catchingUp struct{ first, last roster.Time }

// watchStuck raises an alarm for a subregion whose node answers, but which
// stays unavailable all the same. The cause names this process, since another
// replica may have caught up and must not end it.
func (w *watcher) watchStuck(sub *subregion) {
	facts, spell := w.assessor.facts(sub), &sub.catchingUp
	reason := availability.Of(w.plan, facts, availability.Window{From: w.clock.Now(), To: w.clock.Now(), Watermark: watermarkAt(w.plan, w.clock.Now())})
	cause := fmt.Sprintf("catching up at control %d", w.index)
	over := w.clock.Now().Sub(spell.last) >= upAfter
	switch {
	case !w.startup.settled():
	case reason.State() == availability.CatchingUp:
		if over {
			spell.first = w.clock.Now()
		}
		spell.last = w.clock.Now()
		if w.clock.Now().Sub(spell.first) >= stuckAfter {
			w.office.raise(sub, alarm.Finding{Kind: api.NodeDown, Cause: cause, Extent: alarm.Extent{Level: levelImpaired},
				Reason: fmt.Sprintf("Subregion %d has been unavailable for over a minute: %s.", sub.index, facts.Explain(reason, sub.index))})
		}
	case over:
		w.office.end(sub, api.NodeDown, cause)
	}
}
