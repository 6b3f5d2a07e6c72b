package danger

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// For returns the rules of a subregion that has so many sensors of each kind in service. With fewer than were planned, the
// default rules have the counts of a subregion that was planned so small. Whatever meets a rule of In also meets one of these.
func (b *Book) For(plan *roster.Plan, s int, sensors [roster.Kinds]int) (rules []*Rule) {
	for _, planned := range b.in[s] {
		left := sensors[planned.Measures]
		if left >= plan.SensorsOf(s, planned.Measures) {
			rules = append(rules, planned)
			continue
		}
		r := new(*planned)
		if r.usual > 0 {
			r.usual = observed.UsualOf(plan, left, r.Window())
		}
		if b.hasDefaultsIn(s) {
			count, over := fit(plan, left, r.Threshold)
			if over != r.Over { // a share of the longer window is slower to meet
				rules = append(rules, planned)
			}
			// The neighbours' counts may be higher, so a length across a border cannot be left to them.
			r.yields = [2]bool{r.yields[0] && count == r.Count, r.yields[1] && count == r.Count}
			r.Count, r.Over = count, over
		}
		rules = append(rules, r)
	}
	return rules
}

// Fits reports whether a rule is one of a subregion's, if only for another number of sensors.
func (b *Book) Fits(s int, t api.Threshold) bool {
	return slices.ContainsFunc(b.in[s], func(r *Rule) bool {
		planned := t
		if b.hasDefaultsIn(s) && (t.Over == r.Over && t.Count < r.Count || t.Over > r.Over && stretches(r.Threshold)) {
			planned.Count, planned.Over = r.Count, r.Over
		}
		return Same(r.Threshold, planned)
	})
}
