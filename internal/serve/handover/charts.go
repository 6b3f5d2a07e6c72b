package handover

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
)

// Every chart has time across, in the same columns, so that they can be read one above the other.
const (
	chartLeft, chartRight = 56.0, 800.0
	chartTop              = 14.0
	trendHeight           = 220.0
)

// Chart is shapes in the page's SVG units. Their classes are the page's.
type Chart struct {
	Bottom      float64
	Shapes      []Shape
	Times, Rows []Tick
	// Names stand to the right.
	Names []Tick
}

// Shape is an SVG path.
type Shape struct{ Class, Path string }

// Tick is a text at a place on an axis.
type Tick struct {
	At   float64
	Text string
}

func (s *Shift) x(t api.Time) float64 {
	from, to := s.Series.From, s.Series.To
	return math.Round(10*(chartLeft+(chartRight-chartLeft)*float64(max(from, min(t, to))-from)/float64(to-from))) / 10
}

func (s *Shift) newChart(height float64) *Chart {
	c := &Chart{Bottom: chartTop + height}
	from, to := s.Series.From.UTC(), s.Series.To.UTC()
	every, layout := 7*24*time.Hour, "2 Jan"
	for _, minutes := range []time.Duration{1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720, 1440, 2880} {
		if to.Sub(from) <= 9*minutes*time.Minute {
			every = minutes * time.Minute
			break
		}
	}
	for t := from.Truncate(every).Add(every); !t.After(to); t = t.Add(every) {
		text := t.Format("15:04")
		if text == "00:00" {
			text = t.Format(layout)
		}
		c.Times = append(c.Times, Tick{s.x(api.TimeOf(t)), text})
	}
	return c
}

func box(x0, y0, x1, y1 float64) string {
	return fmt.Sprintf("M%.1f %.1fH%.1fV%.1fH%.1fz", x0, y0, x1, y1, x0)
}

// extremes returns, for each step, the highest reading and the highest mean of any subregion. NaN is none.
func (s *Shift) extremes() (highest, mean []float64) {
	highest = slices.Repeat([]float64{math.NaN()}, len(s.Series.Subregions[0].Steps))
	mean = slices.Clone(highest)
	for _, trend := range s.Series.Subregions {
		for i, step := range trend.Steps {
			if step.Count > 0 && !(highest[i] >= *step.Highest) {
				highest[i] = *step.Highest
			}
			if step.Count > 0 && !(mean[i] >= *step.Mean) {
				mean[i] = *step.Mean
			}
		}
	}
	return highest, mean
}

// TrendChart draws pressure, behind it the danger level, and above it the operators' actions.
func (s *Shift) TrendChart() *Chart {
	c := s.newChart(trendHeight)
	highest, mean := s.extremes()
	known := slices.DeleteFunc(slices.Concat(highest, mean), math.IsNaN)
	if limit := s.Series.Query.Above; limit != nil {
		known = append(known, *limit)
	}
	if len(known) == 0 {
		return c
	}
	low, high, every := slices.Min(known)-1, slices.Max(known)+1, 1000.0
	for _, round := range []float64{500, 200, 100, 50, 20, 10, 5} {
		if high-low <= 6*round {
			every = round
		}
	}
	low, high = math.Floor(low/every)*every, math.Ceil(high/every)*every
	y := func(v float64) float64 { return math.Round(10*(c.Bottom-trendHeight*(v-low)/(high-low))) / 10 }
	c.Shapes = s.levelBands(c)
	for v := low; v <= high; v += every {
		c.Rows = append(c.Rows, Tick{y(v), fmt.Sprint(v)})
		c.Shapes = append(c.Shapes, Shape{"grid", fmt.Sprintf("M%v %vH%v", chartLeft, y(v), chartRight)})
	}
	if limit := s.Series.Query.Above; limit != nil {
		c.Shapes = append(c.Shapes, Shape{"limit", fmt.Sprintf("M%v %vH%v", chartLeft, y(*limit), chartRight)})
		c.Names = append(c.Names, Tick{y(*limit), fmt.Sprint("limit, ", *limit, " kPa")})
	}
	c.Shapes = append(c.Shapes, Shape{"mean", s.line(mean, y)}, Shape{"highest", s.line(highest, y)})
	var marks strings.Builder
	for _, a := range s.Actions.Actions {
		fmt.Fprintf(&marks, "M%v %vl-4 -8h8z", s.x(a.At), chartTop)
	}
	c.Shapes = append(c.Shapes, Shape{"mark", marks.String()})
	return c
}

// levelBands draws warnings first, so that an action level covers them.
func (s *Shift) levelBands(c *Chart) []Shape {
	paths := map[api.Level]string{}
	for _, a := range s.Dangers() {
		for i, stage := range a.History {
			until := s.Series.To
			if i+1 < len(a.History) {
				until = a.History[i+1].At
			}
			paths[stage.Level] += box(s.x(stage.At), chartTop, s.x(until), c.Bottom)
		}
	}
	return []Shape{{"band-warning", paths[api.LevelWarning]}, {"band-action", paths[api.LevelAction]}}
}

// line breaks at a step with no reading: no value is carried over one.
func (s *Shift) line(values []float64, y func(float64) float64) string {
	var path strings.Builder
	for i, step := range s.Series.Subregions[0].Steps {
		switch x := s.x((step.From + step.To) / 2); {
		case math.IsNaN(values[i]):
		case i == 0 || math.IsNaN(values[i-1]):
			fmt.Fprintf(&path, "M%v %vh0", x, y(values[i]))
		default:
			fmt.Fprintf(&path, "L%v %v", x, y(values[i]))
		}
	}
	return path.String()
}

// ShareChart colours each subregion and step by its share of readings over the limit.
func (s *Shift) ShareChart() *Chart {
	return s.grid(func(step *api.Step) string {
		over, heard := step.Over+step.OverByBand, step.Count+step.OverByBand
		switch share := float64(over) / float64(heard); {
		case share >= 0.5:
			return "share-50"
		case share >= 0.2:
			return "share-20"
		case share >= 0.05:
			return "share-5"
		case heard == 0 || step.Missing > heard || step.Label == api.Unavailable:
			return "unseen"
		}
		return "share-0"
	})
}

// LabelChart colours each subregion and step by its label.
func (s *Shift) LabelChart() *Chart {
	return s.grid(func(step *api.Step) string { return string(step.Label) })
}

// grid has a row for each subregion, and one shape for each class.
func (s *Shift) grid(classOf func(*api.Step) string) *Chart {
	trends := s.Series.Subregions
	row := max(1, min(14, math.Floor(400/float64(len(trends)))))
	c := s.newChart(row * float64(len(trends)))
	paths := map[string][]string{}
	named, lastName := map[string]bool{}, math.Inf(-1)
	const textHeight = 13
	for i, trend := range trends {
		top := chartTop + row*float64(i)
		for steps := s.stepsOf(&trend); len(steps) > 0; {
			class, n := classOf(&steps[0]), 1
			for n < len(steps) && classOf(&steps[n]) == class {
				n++
			}
			paths[class] = append(paths[class], box(s.x(steps[0].From), top, s.x(steps[n-1].To), top+row))
			steps = steps[n:]
		}
		if row >= textHeight || i%int(5*math.Ceil(textHeight/row/5)) == 0 {
			c.Rows = append(c.Rows, Tick{top + row/2, fmt.Sprint(trend.Subregion)})
		}
		for _, name := range s.Plan.InForce().Stretches.Holding(trend.Subregion) {
			if !named[name] && top >= lastName+textHeight {
				c.Names, named[name], lastName = append(c.Names, Tick{top + row/2, name}), true, top
			}
		}
	}
	for _, class := range slices.Sorted(maps.Keys(paths)) {
		c.Shapes = append(c.Shapes, Shape{"cell " + class, strings.Join(paths[class], "")})
	}
	return c
}
