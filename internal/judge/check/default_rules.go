package check

import (
	"math"
	"regexp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// The control center lists the default rules for the sensors that were planned, and lowers their counts as sensors leave service.
// The checker works those counts out for itself, so that one which falls too far is a false alarm.

var defaultRule = regexp.MustCompile(`^(widespread|sudden|local|severe|extreme) (high|low) `)

// formsOf returns each form that a listed rule can have had in subregion s, as its own sensors were retired or revoked.
func (h *history) formsOf(s int, r *api.Rule) []api.Rule {
	forms, plan := []api.Rule{*r}, h.options.plan
	if plan == nil || !defaultRule.MatchString(r.Name) {
		return forms
	}
	kind, _ := roster.ParseKind(r.Kind) // the control center has checked it
	left := plan.SensorsOf(s, kind)
	for _, id := range plan.Members(s) {
		if x := h.sensors[int(id)]; x != nil && plan.Kind(id) == kind && !plan.Spare(id) && (len(x.orders.retired) > 0 || x.orders.revoked != 0) {
			left--
			forms = append(forms, fitted(plan, *r, max(1, left)))
		}
	}
	return slices.Compact(forms)
}

// fitted gives a default rule the least count that so many sensors seldom reach if one reading in a hundred is beyond the limit.
// A rule for minutes of a whole subregion looks further back, until a third of the readings make that count.
func fitted(plan *roster.Plan, r api.Rule, sensors int) api.Rule {
	const seldom, step = 2e-8, api.Duration(2 * time.Minute)
	part := 1.0
	if r.Within > 0 {
		part = min(1, r.Within/plan.Length)
	}
	for ; ; r.Over += step {
		readings := float64(sensors) * time.Duration(r.Over).Seconds() / plan.Period.Seconds() * part
		mean := readings / 100
		r.Count = 0
		for logChance := -mean; float64(r.Count) <= mean || logChance >= math.Log(seldom*part); logChance += math.Log(mean / float64(r.Count)) {
			r.Count++
		}
		if r.Within > 0 || r.Over < step || float64(r.Count) <= readings/3 {
			return r
		}
	}
}
