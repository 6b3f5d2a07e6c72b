package atlas

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
)

// banks has two lines that are far apart, with subregions 4 and 5 on neither.
func banks() *api.Map {
	stretches := api.Stretches{
		{Name: "Right bank", Subregions: api.Span(6, 7), Protects: "Westwick"},
		{Name: "Left bank", Subregions: api.Span(0, 3), KM: new(41.5), Protects: "Eastwick"},
		{Name: "Pump house", Subregions: api.Span(3, 4), Protects: "the pumps"},
	}
	return Draw(8, 500, stretches, []Line{
		Pack("Right bank", []api.Point{{1, 0}, {1, 0.01}}, 10),
		Pack("Left bank", []api.Point{{0, 0}, {0.005, 0}, {0.01, 0}, {0.01, -0.01}}, 10),
	})
}

func TestTheKMAreSpreadEvenlyAlongEachLine(t *testing.T) {
	m := banks()
	for _, c := range []struct {
		subregion int
		km        float64
		want      api.Point
	}{
		{0, 0, api.Point{0, 0}}, {1, 0.5, api.Point{0.005, 0}}, {2, 1.5, api.Point{0.01, -0.005}}, {3, 2, api.Point{0.01, -0.01}},
		{6, 3, api.Point{1, 0}}, {7, 3.75, api.Point{1, 0.0075}},
		{4, 1.5, api.Point{0.01, -0.005}}, // a gap whose sensor was last in another subregion
	} {
		if got, found := m.At(c.subregion, c.km); !found || got != c.want {
			t.Errorf("km %v of subregion %d is at %v, not %v", c.km, c.subregion, got, c.want)
		}
	}
	if p, found := m.At(4, 2.2); found || m.MadeUp {
		t.Errorf("a subregion without a line is at %v", p)
	}
}

func TestAnAlarmIsAtItsPeakAndNamesAllThatItProtects(t *testing.T) {
	a := api.Alarm{Subregions: []int{2, 3}, KM: &api.KMRange{From: 1.4, To: 1.6}}
	a.Peak = &api.Peak{Subregion: 2, KM: new(1.5)}
	banks().Locate(&a)
	const want = "subregions 2-3, km 1.4-1.6, Left bank km 42.9-43.1, protects Eastwick and the pumps, at 0.00500 S 0.01000 E"
	if a.Place() != want {
		t.Errorf("the alarm is in %s", a.Place())
	}
	a = api.Alarm{Subregions: []int{4}}
	if banks().Locate(&a); !reflect.DeepEqual(a.Whereabouts, api.Whereabouts{Protects: []string{"the pumps"}}) {
		t.Errorf("off the map, it has %+v", a.Whereabouts)
	}
	if Draw(8, 500, nil, nil).Locate(&a); !a.Location.MadeUp || a.Place() != "subregion 4" {
		t.Errorf("on the made-up coast, it is in %s, at %+v", a.Place(), a.Location)
	}
}

func TestASurveyedLineIsThinnedAndKeepsItsShape(t *testing.T) {
	var surveyed []api.Point
	for i := range 50_001 {
		surveyed = append(surveyed, api.Point{5 + float64(i)*1e-6, 52 + 0.002*math.Sin(float64(i)/4000)})
	}
	stretches := api.Stretches{{Name: "Dike", Subregions: api.Span(0, 6)}}
	packed := Pack("Dike", surveyed, 112)
	line := Draw(7, 500, stretches, []Line{packed}).Lines[0]
	if len(line.Geometry.Coordinates) > 112 || len(packed.Points) > 5*112 {
		t.Errorf("%d points in %d bytes", len(line.Geometry.Coordinates), len(packed.Points))
	}
	whole := Metres(surveyed)
	for i := 0; i < len(surveyed); i += 1000 {
		if off := Metres([]api.Point{surveyed[i], line.At(3.5 * Metres(surveyed[:i+1]) / whole)}); off > 2 {
			t.Errorf("point %d has moved by %.1f m", i, off)
		}
	}
}

func TestAnExcerptHasOnlyItsSubregionsInTheirPlaces(t *testing.T) {
	m := banks()
	part := Excerpt(m, []int{0, 2, 3, 4, 6}, 100)
	var got [][2]int
	for _, line := range part.Lines {
		got = append(got, [2]int{line.Course.First, line.Course.Last})
		middle := line.Course.KM[0] + 0.25
		if want, _ := m.At(line.Course.First, middle); line.At(middle) != want {
			t.Errorf("km %v is at %v, not %v", middle, line.At(middle), want)
		}
	}
	if !slices.Equal(got, [][2]int{{0, 0}, {2, 3}, {6, 6}}) {
		t.Errorf("the lines are of %v", got)
	}
	if points := len(Excerpt(Draw(25_000, 500, nil, nil), api.Span(0, 24_999), 2000).Lines[0].Course.KM); points > 2000 || points < 1000 {
		t.Errorf("a country has %d points", points)
	}
}

func TestTheMadeUpCoastFitsAnySizeAndGrowthMovesNothing(t *testing.T) {
	small, longest := Draw(2, 500, nil, nil).Lines[0], Draw(1<<16, 500, nil, nil).Lines[0]
	if points := small.Geometry.Coordinates; !slices.Equal(points, longest.Geometry.Coordinates[:len(points)]) || math.Abs(Metres(points)-1000) > 1 {
		t.Errorf("two subregions are at %v", points)
	}
	points := Draw(1<<16, 5000, nil, nil).Lines[0].Geometry.Coordinates
	if i := slices.IndexFunc(points, func(p api.Point) bool { return math.Abs(p[0]) > 180 || math.Abs(p[1]) > 80 }); i >= 0 {
		t.Errorf("point %d is at %v", i, points[i])
	}
}

func TestSeparateLeveesAreApartOnTheMadeUpCoast(t *testing.T) {
	m := Draw(9, 500, nil, nil, 4)
	end, _ := m.At(3, 2)
	start, _ := m.At(4, 2)
	if apart := Metres([]api.Point{end, start}); len(m.Lines) != 2 || math.Abs(apart-250) > 1 {
		t.Errorf("%d lines, %.f m apart", len(m.Lines), apart)
	}
}

func BenchmarkACountrysMap(b *testing.B) {
	m, all := Draw(25_000, 500, nil, nil), api.Span(0, 24_999)
	b.Run("draw", func(b *testing.B) {
		for b.Loop() {
			Draw(25_000, 500, nil, nil)
		}
	})
	b.Run("excerpt", func(b *testing.B) {
		for b.Loop() {
			Excerpt(m, all, 3000)
		}
	})
}
