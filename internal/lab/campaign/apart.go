package campaign

import (
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/field"
)

// wayToStorage reports whether a sensor had a chain of sensors in range to a storage node in any
// second of a span of time, and whether that broke. Without one no protocol can deliver.
// Dead sensors count as links, which only makes a break rarer.
func wayToStorage(f *field.Field, id roster.SensorID, from roster.Time, span time.Duration) (ever, broke bool) {
	return wayDuring(func(t roster.Time) bool { return connected(f, id, t) }, from, span)
}

// wayDuring is wayToStorage for a way that is open at some times. It broke only if it was gone for longer than
// a sensor waits between its first tries, counting the seconds just outside the span, where a break may go on.
func wayDuring(open func(roster.Time) bool, from roster.Time, span time.Duration) (ever, broke bool) {
	const betweenTries = 2 * time.Second
	var gone time.Duration
	for t := from.Add(-betweenTries); t <= from.Add(span+betweenTries); t = t.Add(time.Second) {
		within := from <= t && t <= from.Add(span)
		if open(t) {
			ever = ever || within
		} else {
			gone, broke = gone+time.Second, broke || within
		}
	}
	return ever, broke && gone > betweenTries
}

func connected(f *field.Field, id roster.SensorID, t roster.Time) bool {
	plan := f.Plan()
	var rest []transceiver.Fix
	for other := range roster.SensorID(plan.IDs()) {
		if !plan.Spare(other) && plan.LeveeOf(other).First == plan.LeveeOf(id).First {
			rest = append(rest, f.Locate(other, t))
		}
	}
	for reached := []transceiver.Fix{f.Locate(id, t)}; len(reached) > 0; reached = reached[1:] {
		here := reached[0]
		inRange := func(x, y float64) bool { return math.Hypot(x-here.X, y-here.Y) <= plan.Range }
		if inRange(plan.StorageAt(plan.SubregionAt(here.X))) {
			return true
		}
		rest = slices.DeleteFunc(rest, func(o transceiver.Fix) bool {
			near := inRange(o.X, o.Y)
			if near {
				reached = append(reached, o)
			}
			return near
		})
	}
	return false
}
