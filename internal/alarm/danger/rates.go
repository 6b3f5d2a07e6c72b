package danger

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

// boilReaches is how many km to either side of its middle a boil is looked for.
var boilReaches = []float64{0.015, 0.04}

// RateAt returns the latest rate at the worst of some lengths of subregion s, or nil. The whole subregion's would hide a boil.
func (r *Rule) RateAt(plan *roster.Plan, s int, readings []Reading, places ...api.KMRange) (worst *api.LocalRate) {
	readings, end := r.fairSample(readings)
	var kms [cells]float64
	for x := range kms {
		kms[x] = plan.KM(s, uint8(x))
	}
	var scratch []Reading
	in := func(km api.KMRange, readings []Reading) []Reading {
		scratch = slices.Grow(scratch[:0], len(readings))
		for i := range readings {
			if km.Contains(kms[readings[i].X]) {
				scratch = append(scratch, readings[i])
			}
		}
		return scratch
	}
	consider := func(km api.KMRange, counts func(*api.Rate) bool) {
		if found := rateOf(in(km, readings), end, plan.Period); found != nil && counts(found) && (worst == nil || found.Beats(&worst.Rate)) {
			worst = &api.LocalRate{Rate: *found, Subregion: s, KM: km}
		}
	}
	for _, km := range places {
		consider(km, func(*api.Rate) bool { return true })
		// A long place hides a boil too. Its wettest short length counts if that is likely to be faster than steady, even if the rate is unclear.
		recent := slices.Clone(slices.DeleteFunc(in(km, readings), func(h Reading) bool { return end.Sub(h.Taken) >= max(rate.Window/2, plan.Period) }))
		for _, reach := range boilReaches {
			at := wettest(plan, s, recent, reach)
			consider(api.KMRange{From: max(km.From, math.Round(1000*(at-reach))/1000), To: min(km.To, math.Round(1000*(at+reach))/1000)},
				func(near *api.Rate) bool {
					fast := rate.LikelyFast(near)
					rate.AllowForChoice(near)
					return fast
				})
		}
	}
	return worst
}

// rateOf claims a fall only if the readings that have arrived show one by themselves. A band is placed
// where its sensor last was, so the calm bands of sensors that have walked out of a boil would fake one.
func rateOf(readings []Reading, end roster.Time, period time.Duration) *api.Rate {
	found := panelOf(readings, end, period).Rate()
	if found == nil || found.Direction != api.Falling {
		return found
	}
	arrived := slices.DeleteFunc(slices.Clone(readings), func(h Reading) bool { return h.Value.Min != h.Value.Max })
	return panelOf(arrived, end, period).Rate()
}

func panelOf(readings []Reading, end roster.Time, period time.Duration) *rate.Panel {
	panel, numbers := new(rate.Panel), map[roster.SensorID]int{}
	panel.Reset(end, period)
	for _, h := range readings {
		number, known := numbers[h.Sensor]
		if !known {
			number = len(numbers)
			numbers[h.Sensor] = number
		}
		panel.Add(h.X, number, h.Taken.Stamp(), roster.ValueOf(middle(h.Value)))
	}
	return panel
}

// MeanOf returns that of some readings, or 0 if there are none.
func MeanOf(readings []Reading) (mean float64) {
	for _, h := range readings {
		mean += middle(h.Value) / float64(len(readings))
	}
	return mean
}

// wettest returns the km around which some readings are furthest above their mean, in sum. In a seepage, the highest single one may be anywhere.
func wettest(plan *roster.Plan, s int, readings []Reading, reach float64) (km float64) {
	mean := MeanOf(readings)
	var excess [cells]float64
	side := int(reach * 1000 * cells / plan.Length)
	for _, h := range readings {
		for x := max(0, int(h.X)-side); x <= min(cells-1, int(h.X)+side); x++ {
			excess[x] += middle(h.Value) - mean
		}
	}
	return plan.KM(s, uint8(slices.Index(excess[:], slices.Max(excess[:]))))
}

// fairSample returns the placed readings that can stand for all, and when the last of any was taken.
// What has been logged of an outage cannot, since alarming readings go first.
func (r *Rule) fairSample(readings []Reading) (_ []Reading, end roster.Time) {
	var outage roster.Time
	for i := range readings {
		if end = max(end, readings[i].Taken); readings[i].Carried && !readings[i].Stray {
			outage = max(outage, readings[i].Taken)
		}
	}
	if fewCarried(r.tally(readings)) {
		outage = 0
	}
	return slices.DeleteFunc(slices.Clone(readings), func(x Reading) bool { return x.Carried || !x.Placed || x.Taken < outage }), end
}

// explainRise says what a rise is judged by. Its author may have set the threshold within the noise.
func (r *Rule) explainRise(s int, readings []Reading) string {
	fit := r.fitOf(readings)
	slope, _ := fit.Slope()
	text := fmt.Sprintf("Mean %s in subregion %d changed by %+.1f %s a minute over %v", r.Kind, s, slope, api.Units[r.Kind], r.Over)
	if found := fit.Rate(); found != nil && !found.Clear() {
		text += ", which chance could explain"
	}
	return text + "."
}
