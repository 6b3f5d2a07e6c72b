package rate

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// One line through all readings tilts when a sensor that reads high or low stops or starts. Where only totals
// are at hand, what it would have read is unknown. But the tilt has a bound, and that is added to the margin.

// Edge is a time at which a sensor's readings stop, or start again.
type Edge struct {
	At     roster.Time
	Sensor roster.SensorID
	Starts bool
}

// Absences are the edges of all the times for which sensors have no readings. They must be sorted before use.
type Absences []Edge

// Sort puts them in order of time, and drops the two edges between absences that join.
func (all *Absences) Sort() {
	slices.SortFunc(*all, func(a, b Edge) int {
		if a.At != b.At {
			return cmp.Compare(a.At, b.At)
		}
		return cmp.Compare(a.Sensor, b.Sensor)
	})
	kept := (*all)[:0]
	for _, e := range *all {
		if n := len(kept) - 1; n >= 0 && kept[n] == (Edge{e.At, e.Sensor, !e.Starts}) {
			kept = kept[:n]
		} else {
			kept = append(kept, e)
		}
	}
	*all = kept
}

// Between returns those in from < time < to.
func (all Absences) Between(from, to roster.Time) Absences {
	all = all[sort.Search(len(all), func(i int) bool { return all[i].At > from }):]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].At >= to })]
}

// leverage returns how far the absences can tilt a fit, in a minute, if each sensor reads one unit off the line.
func (all Absences) leverage(f *Fit, period time.Duration) float64 {
	if !f.sloped() {
		return 0
	}
	edges := slices.Clone(all.Between(f.first, f.last))
	slices.SortStableFunc(edges, func(a, b Edge) int { return cmp.Compare(a.Sensor, b.Sensor) })
	var sum, ofSensor float64
	for i, e := range edges {
		// This is the sum, over the sensor's slots after the edge, of how far each lies past the fit's middle.
		moment := e.At.Sub(f.first).Minutes() * f.last.Sub(e.At).Minutes() / (2 * period.Minutes())
		if e.Starts {
			moment = -moment
		}
		ofSensor += moment
		if i == len(edges)-1 || edges[i+1].Sensor != e.Sensor {
			sum, ofSensor = sum+math.Abs(ofSensor), 0
		}
	}
	return sum / f.tt
}

// PresentRate is a Panel's, for readings of which only fits are at hand. Spread must
// return how far any reading from some time on lies from their mean. Sensors report once a period.
func (l *Latest) PresentRate(absences Absences, period time.Duration, spread func(from roster.Time) float64) *api.Rate {
	l.wary = true
	return l.rateAllowing(func(f *Fit) float64 {
		if leverage := absences.leverage(f, period); leverage > 0 {
			return leverage * spread(f.first)
		}
		return 0
	})
}
