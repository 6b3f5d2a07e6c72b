package check

import (
	"slices"
	"time"

	"example.com/levee/internal/world/truth"
)

// Promise 4 has no grace period, except that a cut from only the radio or only
// the backups cannot be seen at once. These are the documented bounds.
const (
	cutShows = 3 * time.Second
	// slowestTrip is the most that a slowed link counts for.
	slowestTrip = time.Second

	slowFault = "slow"
)

// unseenFor returns how long a fault that takes a node down may go unseen.
func (h *history) unseenFor(f *fault) time.Duration {
	trip := h.options.RoundTrip
	switch {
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
