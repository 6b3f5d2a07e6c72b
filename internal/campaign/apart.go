package campaign

import (
	"math"
	"slices"
	"time"

	"example.com/levee/internal/air"
	"example.com/levee/internal/field"
	"example.com/levee/internal/network"
)

// apart reports whether a sensor had no chain of sensors in range to any storage
// node, in any second of the lag after a time. No protocol can deliver then.
// Dead sensors count as links, which only makes it rarer.
func apart(f *field.Field, id network.SensorID, from network.Time) bool {
	for t := from; t <= from.Add(f.Plan().Lag); t = t.Add(time.Second) {
		if connected(f, id, t) {
			return false
		}
	}
	return true
}

func connected(f *field.Field, id network.SensorID, t network.Time) bool {
	plan := f.Plan()
	var rest []air.Fix
	for other := range network.SensorID(plan.Enrolled()) {
		rest = append(rest, f.Locate(other, t))
	}
	for reached := []air.Fix{f.Locate(id, t)}; len(reached) > 0; reached = reached[1:] {
		here := reached[0]
		inRange := func(x, y float64) bool { return math.Hypot(x-here.X, y-here.Y) <= plan.Range }
		if inRange(plan.StorageAt(plan.SubregionAt(here.X))) {
			return true
		}
		rest = slices.DeleteFunc(rest, func(o air.Fix) bool {
			near := inRange(o.X, o.Y)
			if near {
				reached = append(reached, o)
			}
			return near
		})
	}
	return false
}
