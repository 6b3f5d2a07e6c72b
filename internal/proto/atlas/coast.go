package atlas

import (
	"math"
	"slices"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geo"

	"example.com/levee/api"
)

// The made-up coast begins far out in the Pacific, so that nobody takes it for a real one, and runs east.
var coastStart = orb.Point{-150, -12}

const (
	stepsInSubregion = 2
	// A longer subregion is drawn at this many metres, so that the longest network stays clear of the 180th meridian.
	longestDrawn = 1000
)

// bays are the waves of the coast's heading: each has a length in subregions, a swing in degrees, and a phase.
// Each is over three times as long as the one before, so the coast has bays at every scale and never crosses itself.
var bays = [...]struct{ length, swing, phase float64 }{
	{4.3, 14, 0.3}, {14, 30, 2.1}, {47, 34, 4.4}, {163, 40, 0.9}, {570, 36, 3.6}, {1990, 38, 5.3}, {7100, 40, 2.5}, {26000, 30, 0.2},
}

// coast returns the made-up line of each levee. A point follows from those before it alone, so growth moves none.
func coast(subregions int, length float64, breaks []int) (levees []api.Line) {
	at, drawn := coastStart, min(length, longestDrawn)
	starts := append([]int{0}, breaks...)
	for n, end := range append(slices.Clip(breaks), subregions) {
		course := api.Course{First: starts[n], Last: end - 1}
		var points []api.Point
		for step := starts[n] * stepsInSubregion; step <= end*stepsInSubregion; step++ {
			along := float64(step) / stepsInSubregion
			points, course.KM = append(points, api.Point(at).Rounded()), append(course.KM, math.Round(along*length*1000)/1e6)
			// The step beyond a levee's last point is the opening between it and the next.
			at = geo.PointAtBearingAndDistance(at, headingAt(along), drawn/stepsInSubregion)
		}
		levees = append(levees, api.NewLine(course, points))
	}
	return levees
}

// headingAt returns the coast's bearing in degrees, so many subregions from its start.
func headingAt(along float64) float64 {
	heading := 90.0
	for _, bay := range bays {
		heading += bay.swing * math.Sin(2*math.Pi*along/bay.length+bay.phase)
	}
	return heading
}
