package check

import (
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// Promise 4 has no grace period, except that a cut from only the radio or only
// the backups cannot be seen at once. These are the documented bounds.
const (
	cutShows = 3 * time.Second
	// With fewer than denseNeighbours in a node's range on average, a radio cut
	// may take the time in which sparseReports are due, and sparseLeast at least.
	denseNeighbours = 8
	sparseReports   = 9
	sparseLeast     = 9 * time.Second
	sparseSlack     = 400 * time.Millisecond
	// With fewer than fewNeighbours, it may take aloneFor for each time over that they fall short.
	fewNeighbours = 12
	aloneFor      = 45 * time.Second
	aloneAtMost   = 10 * time.Minute
	// slowestTrip is the most that a slowed link counts for.
	slowestTrip = time.Second

	slowFault = "slow"
)

// radioCutShows returns the bound for subregion s, without the round trips.
func radioCutShows(plan *roster.Plan, s int) time.Duration {
	area := plan.Length * plan.Width
	neighbours := float64(plan.Sensors[s]) * min(area, 2*plan.Range*plan.Width, math.Pi*plan.Range*plan.Range) / area
	if neighbours >= denseNeighbours {
		return cutShows
	}
	alone := time.Duration(min(float64(aloneFor)*(fewNeighbours/neighbours-1), float64(aloneAtMost)))
	return max(sparseLeast, sparseReports*plan.Period/time.Duration(plan.Sensors[s]), alone) + sparseSlack
}

// unseenFor returns how long a fault that takes a node down may go unseen.
func (h *history) unseenFor(f *fault) time.Duration {
	trip := h.options.RoundTrip
	switch {
	case f.onRadio() && f.subregion >= len(h.options.RadioCutShows):
		return sparseLeast + sparseSlack + 2*trip // the density is not known
	case f.onRadio():
		return h.options.RadioCutShows[f.subregion] + 2*trip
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
