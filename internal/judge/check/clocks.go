package check

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/world/truth"
)

// clockError is how wrong a control process's clock may be while it goes on answering.
const clockError = 3 * second

// controlClock returns what the clock may have read of the process that made an answer.
func (h *history) controlClock(a *asked) interval {
	reads := a.flight
	vouches := slices.ContainsFunc(a.answer.Subregions, func(p api.Part) bool { return p.Label != api.Unavailable })
	for _, f := range h.controls {
		switch {
		case f.what != truth.SkewClock || !f.overlaps(a.flight):
		case !vouches && h.restarted(f.control, f.interval):
			// One that starts with a wrong clock, and reaches no storage node, has no way to know.
			return interval{-forever, forever}
		default:
			reads = interval{a.flight.from - clockError, a.flight.to + clockError}
		}
	}
	return reads
}

// earliestStart returns the earliest time at which an order with a given date may take effect.
func (h *history) earliestStart(dated api.Time) api.Time {
	if slices.ContainsFunc(h.controls, func(f *fault) bool {
		return f.what == truth.SkewClock && f.overlaps(interval{dated - clockError, dated + clockError})
	}) {
		return dated - clockError
	}
	return dated - h.skew
}
