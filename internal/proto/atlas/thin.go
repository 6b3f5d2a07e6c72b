package atlas

import (
	"math"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/project"
	"github.com/paulmach/orb/simplify"

	"example.com/levee/api"
)

// finest is how far a thinned line may stray in any case, in metres. A sensor's position is no better.
const finest = 1.0

// thin returns the indexes of at most so many points, or of the two ends, which keep a line's shape best.
func thin(points []api.Point, most int) []int {
	flat := make(orb.LineString, len(points))
	for i, p := range points {
		flat[i] = project.WGS84.ToMercator(orb.Point(p))
	}
	metre := project.MercatorScaleFactor(orb.Point(points[len(points)/2]))
	kept := simplify.DouglasPeucker(finest * metre).LineString(flat.Clone())
	for tolerance := 2 * finest; len(kept) > max(2, most); tolerance *= math.Sqrt2 {
		kept = simplify.DouglasPeucker(tolerance * metre).LineString(kept)
	}
	indexes := make([]int, 0, len(kept))
	for i := 0; len(indexes) < len(kept)-1; i++ {
		if flat[i] == kept[len(indexes)] {
			indexes = append(indexes, i)
		}
	}
	return append(indexes, len(points)-1)
}

// Excerpt returns the part of a map that shows some subregions, which ascend. It has about so many points at most,
// beside the ends of its lines. Each keeps its km, so a place is off by no more than the bends that are left out.
func Excerpt(m *api.Map, subregions []int, most int) *api.Map {
	part := &api.Map{Type: m.Type, MadeUp: m.MadeUp, Length: m.Length, Lines: []api.Line{}}
	for rest := subregions; len(rest) > 0; {
		line, count := m.LineOf(rest[0]), 1
		for line != nil && count < len(rest) && rest[count] == rest[0]+count && rest[count] <= line.Course.Last {
			count++
		}
		if line != nil {
			course := api.Course{Stretch: line.Course.Stretch, First: rest[0], Last: rest[count-1]}
			all, marks := line.Part(m.KMOf(course.First, course.Last))
			var points []api.Point
			if share := most * count / len(subregions); len(all) <= share {
				points, course.KM = all, marks
			} else {
				for _, i := range thin(all, share) {
					points, course.KM = append(points, all[i]), append(course.KM, marks[i])
				}
			}
			part.Lines = append(part.Lines, api.NewLine(course, points))
		}
		rest = rest[count:]
	}
	return part
}
