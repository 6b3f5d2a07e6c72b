package query

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Heading returns the heading of an answer that has all its parts.
func Heading(plan *roster.Plan, q api.Query, a *api.Answer) api.Heading {
	totals := api.Totals{Silent: silentSlots(plan, a.Gaps)}
	for _, p := range a.Subregions {
		totals.Delivered += p.Delivered
		totals.WitnessedOnly += p.WitnessedOnly
		totals.OutOfRange += p.OutOfRange
	}
	totals.Expected = totals.Delivered + totals.WitnessedOnly + totals.Silent
	return api.Heading{
		Query: api.Question{Kind: q.Kind, Unit: api.Units[q.Kind], Above: q.Above, Below: q.Below, Min: q.Min, Max: q.Max,
			Sensors: q.Sensors.String(), KM: q.KM.String()},
		Network: plan.ID(), Totals: totals,
	}
}

// silentSlots counts each slot once, however many runs of silence hold it. It leaves out one that
// is also listed with its band: a carried digest ends the silence only in its own subregion.
func silentSlots(plan *roster.Plan, gaps []api.Gap) (count int) {
	var runs []*api.Gap
	for i := range gaps {
		if gaps[i].Band == nil {
			runs = append(runs, &gaps[i])
		}
	}
	if len(runs) == 0 {
		return 0
	}
	banded := map[int][]api.Time{}
	for _, g := range gaps {
		if g.Band != nil && !slices.Contains(banded[g.Sensor], g.From) {
			banded[g.Sensor] = append(banded[g.Sensor], g.From)
		}
	}
	slices.SortFunc(runs, func(a, b *api.Gap) int { return cmp.Or(cmp.Compare(a.Sensor, b.Sensor), cmp.Compare(a.From, b.From)) })
	period := api.Time(plan.Period.Milliseconds())
	var uncounted api.Time // the sensor's first slot that no earlier run holds
	for i, r := range runs {
		if i == 0 || r.Sensor != runs[i-1].Sensor {
			uncounted = r.From
		}
		if first := max(uncounted, r.From); first <= r.To {
			count += int((r.To-first)/period) + 1
			uncounted = r.To + period
			for _, at := range banded[r.Sensor] {
				if first <= at && at <= r.To {
					count--
				}
			}
		}
	}
	return count
}
