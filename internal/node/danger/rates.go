package danger

import (
	"fmt"
	"math"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/rate"
	"example.com/levee/internal/proto/roster"
)

// aroundPeak is how many km to either side of the highest reading a boil is looked for.
var aroundPeak = []float64{0.015, 0.04}

// RateAt returns the latest rate at the worst of some lengths of subregion s, or nil. The whole subregion's would hide a boil.
func (r *Rule) RateAt(plan *roster.Plan, s int, readings []Reading, places ...api.KMRange) (worst *api.LocalRate) {
	readings, end := r.fairSample(readings)
	at := func(km api.KMRange) (_ *api.LocalRate, highest Reading) {
		latest := rate.Until(end, plan.Period)
		for _, reading := range readings {
			if !km.Contains(plan.KM(s, reading.X)) {
				continue
			}
			latest.Add(rate.Of(reading.Taken, middle(reading.Value)))
			if end.Sub(reading.Taken) < rate.Window && reading.Value.Min > highest.Value.Min {
				highest = reading
			}
		}
		if found := latest.Rate(); found != nil {
			return &api.LocalRate{Rate: *found, Subregion: s, KM: km}, highest
		}
		return nil, highest
	}
	consider := func(found *api.LocalRate) {
		if found != nil && (worst == nil || found.Beats(&worst.Rate)) {
			worst = found
		}
	}
	for _, km := range places {
		whole, highest := at(km)
		consider(whole)
		// A long place hides a boil too. A short length of it counts if it may well be rising fast.
		for _, reach := range aroundPeak {
			peak := plan.KM(s, highest.X)
			near, _ := at(api.KMRange{From: max(km.From, math.Round(1000*(peak-reach))/1000), To: min(km.To, math.Round(1000*(peak+reach))/1000)})
			if near != nil && near.PerMinute-near.Margin/2 > api.SteadyWithin {
				consider(near)
			}
		}
	}
	return worst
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
	if r.fewCarried(readings) {
		outage = 0
	}
	return slices.DeleteFunc(slices.Clone(readings), func(x Reading) bool { return x.Carried || !x.Placed || x.Taken < outage }), end
}

// explainRise says what a rise is judged by. Its author may have set the threshold within the noise.
func (r *Rule) explainRise(s int, readings []Reading) string {
	fit := fitOf(readings)
	slope, _ := fit.Slope()
	text := fmt.Sprintf("Mean %s in subregion %d changed by %+.1f %s a minute over %v", r.Kind, s, slope, api.Units[r.Kind], r.Over)
	if found := fit.Rate(); found != nil && !found.Clear() {
		text += ", which chance could explain"
	}
	return text + "."
}
