// Package atlas draws the levee: it keeps each stretch's line in a few bytes, and lays the subregions along it.
//
// A line comes from a file, by way of ops/linefile. It is stored in the plan or in an amendment, and never
// reaches a sensor. The network's km are spread evenly along it, so both of its ends are exact
// even where it is somewhat longer or shorter than its subregions. See journal/map.md.
package atlas

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geo"

	"example.com/levee/api"
)

// Line is the crest of a stretch, from where its first subregion begins to where its last ends. It is a stored format.
type Line struct {
	Stretch string `json:"stretch"`
	// Points has each one's longitude and latitude in millionths of a degree, as varints of the step from the one before.
	Points []byte `json:"points"`
}

const unitsInDegree = 1e6

// Pack returns the Line of at most so many of a crest's points, and at least its ends.
func Pack(stretch string, crest []api.Point, most int) Line {
	line := Line{Stretch: stretch}
	var last [2]int64
	for _, i := range thin(crest, most) {
		for axis, degrees := range crest[i] {
			units := int64(math.Round(degrees * unitsInDegree))
			line.Points, last[axis] = binary.AppendVarint(line.Points, units-last[axis]), units
		}
	}
	return line
}

// points undoes Pack. It stops at damage, which no root signs.
func (l Line) points() (points []api.Point) {
	var at [2]int64
	for rest := l.Points; ; points = append(points, api.Point{float64(at[0]) / unitsInDegree, float64(at[1]) / unitsInDegree}) {
		for axis := range at {
			step, size := binary.Varint(rest)
			if size <= 0 {
				return points
			}
			at[axis], rest = at[axis]+step, rest[size:]
		}
	}
}

// Draw returns the map of so many subregions of a length in metres. Without any line, that is the made-up
// coast, which has an opening before each of the breaks.
func Draw(subregions int, length float64, stretches api.Stretches, lines []Line, breaks ...int) *api.Map {
	m := &api.Map{Type: "FeatureCollection", Length: length, Stretches: stretches}
	for _, line := range lines {
		i := slices.IndexFunc(stretches, func(s api.Stretch) bool { return s.Name == line.Stretch })
		if points := line.points(); i >= 0 && len(stretches[i].Subregions) > 0 && Metres(points) > 0 {
			m.Lines = append(m.Lines, lay(m, stretches[i], points))
		}
	}
	slices.SortFunc(m.Lines, func(a, b api.Line) int { return cmp.Compare(a.Course.First, b.Course.First) })
	if len(m.Lines) == 0 {
		m.MadeUp, m.Lines = true, coast(subregions, length, breaks)
	}
	return m
}

// lay spreads a stretch's km evenly along its points.
func lay(m *api.Map, s api.Stretch, points []api.Point) api.Line {
	course := api.Course{Stretch: s.Name, First: s.Subregions[0], Last: s.Subregions[len(s.Subregions)-1], KM: make([]float64, len(points))}
	km, whole, walked := m.KMOf(course.First, course.Last), Metres(points), 0.0
	for i := range points {
		walked += Metres(points[max(0, i-1) : i+1])
		course.KM[i] = math.Round((km.From+(km.To-km.From)*walked/whole)*1e6) / 1e6
	}
	return api.NewLine(course, points)
}

// Metres returns the length of a line on the ground.
func Metres(points []api.Point) (sum float64) {
	for i := 1; i < len(points); i++ {
		sum += geo.DistanceHaversine(orb.Point(points[i-1]), orb.Point(points[i]))
	}
	return sum
}
