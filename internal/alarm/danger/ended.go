package danger

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// A rule that has Ceased by a subregion's own readings ends only if its place is Watched, and it is not so that it MayCross.

// Watched reports whether a place of subregion s, which has so many sensors of the rule's kind in service, is still heard
// from at some time. Retired sensors owe nothing, so without this a flooded subregion would look calm.
func (t *Tallies) Watched(s int, r *Rule, end roster.Time, where api.KMRange, sensors int) bool {
	window := max(r.Window(), t.plan.Period)
	heard := t.Window(s, r.Measures, end.Add(-window), end)
	near := api.KMRange{From: where.From - t.plan.Range/1000, To: where.To + t.plan.Range/1000}
	return float64(len(heard)) >= observed.UsualOf(t.plan, sensors, window)/3 &&
		slices.ContainsFunc(heard, func(h Reading) bool { return h.Placed && near.Contains(t.plan.KM(s, h.X)) })
}

// Silences counts a ledger's silent slots.
type Silences interface {
	SilentBeside(s, other int, kind roster.Kind, from, to roster.Time) int
}

// MayCross reports whether what is unknown of the window with some end could meet a rule, across a border that a place of subregion s is near.
// So many of its own slots are silent.
func (t *Tallies) MayCross(s int, r *Rule, end roster.Time, where api.KMRange, silent int, others Silences) bool {
	from := end.Add(-r.Window())
	return r.Within > 0 && slices.ContainsFunc([]int{-1, +1}, func(side int) bool {
		border := float64(s+max(0, side)) * t.plan.Length / 1000
		if !t.plan.Joined(s, s+side) || !t.source.Covers(s+side) || where != (api.KMRange{}) && max(where.From-border, border-where.To) > r.Within/1000 {
			return false
		}
		other := Side{Readings: t.Window(s+side, r.Measures, from, end), Silent: others.SilentBeside(s, s+side, r.Measures, from, end)}
		return r.MayCross(Side{Readings: t.Window(s, r.Measures, from, end), Silent: silent}, other, side)
	})
}

// Peak returns that of subregion s's readings of some time. A length across a border has its alarm on one side, and
// may have its highest readings on the other. So those count too, if such a length meets the rule as that time ends.
func (t *Tallies) Peak(s int, r *Rule, during Span) *api.Peak {
	peak := r.Peak(t.plan, s, t.Readings(s, r.Measures, during.From, during.To))
	for _, side := range []int{-1, +1} {
		if r.Within > 0 && r.Across(t.Tally(s, r, during.To), t.Beside(s, r, during.To), side) {
			if p := r.Peak(t.plan, s+side, r.Adjoining(t.Readings(s+side, r.Measures, during.From, during.To), side)); p.Beats(peak) {
				peak = p
			}
		}
	}
	return peak
}
