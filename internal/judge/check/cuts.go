package check

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// Promise 4 has no grace period, except that a cut from only the radio or only
// the backups cannot be seen at once. These are the documented bounds.
const (
	cutShows = 3 * time.Second
	// With fewer than leastNeighbours in a node's range on average, a radio cut may take aloneFor for each time over that they fall short of fewNeighbours,
	// or the time in which sparseReports are due.
	leastNeighbours, fewNeighbours = 4, 12
	aloneFor, aloneAtMost          = 45 * time.Second, 10 * time.Minute
	sparseReports                  = 9
	sparseSlack                    = 400 * time.Millisecond
	// slowestTrip is the most that a slowed link counts for.
	slowestTrip = time.Second

	slowFault = "slow"
)

// radioCutShows returns the bound for subregion s, without the round trips.
func radioCutShows(plan *roster.Plan, s int) time.Duration {
	neighbours := inRangeOfNode(plan, s)
	if neighbours >= leastNeighbours {
		return cutShows
	}
	alone := time.Duration(min(float64(aloneFor)*(fewNeighbours/neighbours-1), float64(aloneAtMost)))
	return max(sparseReports*plan.Period/time.Duration(plan.Sensors[s]), alone) + sparseSlack
}

// unseenFor returns how long a fault that takes a node down may go unseen.
func (h *history) unseenFor(f *fault) time.Duration {
	trip := h.options.RoundTrip
	switch {
	case f.onRadio() && f.subregion < len(h.options.RadioCutShows):
		return h.options.RadioCutShows[f.subregion] + 2*trip
	case f.onRadio():
		return cutShows + 2*trip
	case f.what != truth.CutBackup:
		return 0
	}
	if slices.ContainsFunc(h.starved, func(slow *fault) bool {
		return h.holders(f.subregion).Contains(slow.subregion) && slow.unrecovered().overlaps(interval{f.from, f.from})
	}) {
		trip = max(trip, slowestTrip)
	}
	return cutShows + 2*trip
}

// downThroughout returns a fault that kept node s down or cut off from before
// the interval until after it, and has had the time to show; or nil.
func (h *history) downThroughout(s int, during interval) *fault {
	for _, f := range h.subregions[s].node {
		if f.down() && during.to < f.to && f.from+millis(h.unseenFor(f)) < during.from {
			return f
		}
	}
	return nil
}
