package api

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// Map is a drawing of the line of subregions. It decides nothing: every place is a subregion and a km, and its
// coordinates follow from those. As the reply of /v1/map it is a GeoJSON FeatureCollection.
type Map struct {
	Type string `json:"type"`
	// MadeUp says that no stretch has a line, so the levee is drawn along a coast that does not exist.
	MadeUp bool `json:"made_up"`
	// Length is a subregion's, in metres.
	Length float64 `json:"length"`
	// Lines are in order of subregion, and do not overlap. A subregion that none covers has no coordinates.
	Lines []Line `json:"features"`
	// Stretches serve the server's Locate. A client's map has none.
	Stretches Stretches `json:"-"`
}

// Line is the crest of some subregions in a row, as a GeoJSON Feature.
type Line struct {
	Type     string     `json:"type"`
	Course   Course     `json:"properties"`
	Geometry LineString `json:"geometry"`
}

// Course says which part of the levee a Line is.
type Course struct {
	// Stretch is empty on the made-up coast.
	Stretch string `json:"stretch,omitempty"`
	First   int    `json:"first_subregion"`
	Last    int    `json:"last_subregion"`
	// KM has the network's km at each point of the line. It never falls.
	KM []float64 `json:"km"`
}

// LineString is GeoJSON's.
type LineString struct {
	Type        string  `json:"type"`
	Coordinates []Point `json:"coordinates"`
}

// Point is a longitude and a latitude, in degrees of WGS 84.
type Point [2]float64

// Rounded returns the point to a millionth of a degree, which is about 10 cm.
func (p Point) Rounded() Point { return Point{math.Round(p[0]*1e6) / 1e6, math.Round(p[1]*1e6) / 1e6} }

// String is for people, who say the latitude first: "51.92210 N 4.47917 E".
func (p Point) String() string { return degrees(p[1], "N", "S") + " " + degrees(p[0], "E", "W") }

func degrees(angle float64, positive, negative string) string {
	if angle < 0 {
		return fmt.Sprintf("%.5f %s", -angle, negative)
	}
	return fmt.Sprintf("%.5f %s", angle, positive)
}

// NewLine returns the Line with two or more points, one for each of the course's KM.
func NewLine(course Course, points []Point) Line {
	return Line{Type: "Feature", Course: course, Geometry: LineString{Type: "LineString", Coordinates: points}}
}

// At returns the point at a km, or the nearer end.
func (l *Line) At(km float64) Point {
	marks, points := l.Course.KM, l.Geometry.Coordinates
	next, _ := slices.BinarySearch(marks, km)
	if next == 0 || next == len(marks) {
		return points[min(next, len(points)-1)]
	}
	from, to := points[next-1], points[next]
	share := (km - marks[next-1]) / (marks[next] - marks[next-1])
	return Point{from[0] + share*(to[0]-from[0]), from[1] + share*(to[1]-from[1])}.Rounded()
}

// Part returns the points of a length of the line, and the km of each.
func (l *Line) Part(km KMRange) (points []Point, marks []float64) {
	points, marks = []Point{l.At(km.From)}, []float64{km.From}
	i, _ := slices.BinarySearch(l.Course.KM, km.From)
	for ; i < len(l.Course.KM) && l.Course.KM[i] < km.To; i++ {
		if l.Course.KM[i] > km.From {
			points, marks = append(points, l.Geometry.Coordinates[i]), append(marks, l.Course.KM[i])
		}
	}
	return append(points, l.At(km.To)), append(marks, km.To)
}

// LineOf returns the line that a subregion lies on, or nil.
func (m *Map) LineOf(subregion int) *Line {
	i, _ := slices.BinarySearchFunc(m.Lines, subregion, func(l Line, s int) int { return cmp.Compare(l.Course.Last, s) })
	if i == len(m.Lines) || subregion < m.Lines[i].Course.First {
		return nil
	}
	return &m.Lines[i]
}

// At returns where a reading, gap or place lies, if that is on the map. Two lines may be far apart where their km
// meet, so the subregion chooses the line. But a gap's km is where its sensor last was, which may be in another.
func (m *Map) At(subregion int, km float64) (p Point, found bool) {
	if own := m.KMOf(subregion, subregion); !own.Contains(km) {
		subregion = int(km * 1000 / m.Length)
	}
	line := m.LineOf(subregion)
	if line == nil {
		return p, false
	}
	return line.At(km), true
}

// KMOf returns the length of levee that the subregions first to last cover.
func (m *Map) KMOf(first, last int) KMRange {
	return KMRange{From: float64(first) * m.Length / 1000, To: float64(last+1) * m.Length / 1000}.Rounded()
}

// Rounded returns the range to the millimetre.
func (r KMRange) Rounded() KMRange { return KMRange{roundKM(r.From), roundKM(r.To)} }

// roundKM rounds to the millimetre, which hides the error of floating point.
func roundKM(km float64) float64 { return math.Round(km*1e6) / 1e6 }
