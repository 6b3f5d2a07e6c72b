package danger

import (
	"fmt"

	"example.com/levee/api"
	"example.com/levee/internal/node/rate"
	"example.com/levee/internal/proto/roster"
)

// RateAt returns the latest rate at the worst of some lengths of subregion s, or nil. The whole subregion's would hide a boil.
func (r *Rule) RateAt(plan *roster.Plan, s int, readings []Reading, places ...api.KMRange) (worst *api.LocalRate) {
	// What has been logged of an outage is no fair sample, so only the time since then counts.
	var outage, end roster.Time
	for i := range readings {
		if end = max(end, readings[i].Taken); readings[i].Carried && !readings[i].Stray {
			outage = max(outage, readings[i].Taken)
		}
	}
	if r.fewCarried(readings) {
		outage = 0
	}
	for _, km := range places {
		latest := rate.Until(end, plan.Period)
		for _, reading := range readings {
			if !reading.Carried && reading.Taken >= outage && reading.Placed && km.Contains(plan.KM(s, reading.X)) {
				latest.Add(rate.Of(reading.Taken, middle(reading.Value)))
			}
		}
		if found := latest.Rate(); found != nil && (worst == nil || found.Beats(&worst.Rate)) {
			worst = &api.LocalRate{Rate: *found, Subregion: s, KM: km}
		}
	}
	return worst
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
