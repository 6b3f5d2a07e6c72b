package campaign

import (
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/field"
)

// wayToStorage reports whether a sensor had a chain of sensors in range to a storage node in
// any second of a span of time, and in every one. Without one no protocol can deliver.
// Dead sensors count as links, which only makes a break rarer.
func wayToStorage(f *field.Field, id roster.SensorID, from roster.Time, span time.Duration) (ever, always bool) {
	always = true
	for t := from; t <= from.Add(span); t = t.Add(time.Second) {
		now := connected(f, id, t)
		ever, always = ever || now, always && now
	}
	return ever, always
}

func connected(f *field.Field, id roster.SensorID, t roster.Time) bool {
	plan := f.Plan()
	var rest []transceiver.Fix
	for other := range roster.SensorID(plan.IDs()) {
		if !plan.Spare(other) {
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
