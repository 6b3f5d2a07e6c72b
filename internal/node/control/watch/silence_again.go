package watch

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/view"
	"example.com/levee/internal/proto/roster"
)

// unansweredRest is how long a silence alarm that nobody has answered waits before it asks for another cluster.
// Sensors may drown a few at a time for as long as the water rises.
const unansweredRest = 5 * time.Minute

// newlyLost returns the sensors that have been lost since a subregion's alarm last asked for attention, if they would
// open an alarm by themselves. Behind a failing path the living come and go all the time, so there an open alarm counts only those that stay unheard for longer than relays take to recover.
func (w *Watcher) newlyLost(sub *view.Subregion, path *passages) []api.Sensor {
	date, last := w.clock.Date(), sub.Alarms.Latest(api.Silence)
	if last == nil || last.Open() && !last.Answered() && date.Sub(last.AskedAt()).Abs() < unansweredRest {
		return nil
	}
	// A finding counts those that have missed one slot. Sensors report in turn, so the last of one drowning may be counted a period after the ask.
	counted := w.twoSlotsAgo(min(last.ShownAt(), last.AskedAt().Add(w.plan.Period), date))
	until := roster.Never
	if last.Open() && !path.ownClear {
		until = view.WatermarkAt(w.plan, date).Add(-relayRecovery)
	}
	since := func(s *silence) []api.Sensor {
		return slices.DeleteFunc(slices.Clone(s.lost), func(o api.Sensor) bool {
			return o.LastHeard == nil || roster.TimeOf(o.LastHeard.UTC()) <= counted || roster.TimeOf(o.LastHeard.UTC()) > until
		})
	}
	lost := since(&w.states.Of(sub).silence)
	if len(lost) == 0 || !alarm.Clustered(w.plan, date, sub.Index, lost, w.beside(sub.Index, func(s int) []api.Sensor { return since(w.silenceBeside(sub, s, path)) })) {
		return nil
	}
	return lost
}
