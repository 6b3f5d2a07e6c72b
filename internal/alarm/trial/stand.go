package trial

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// calmEvery is how far apart the windows are that may show a rule to have ended, unless its own are further.
const calmEvery = 2 * time.Second

// stand is a rule that has been met, and has not ended.
type stand struct {
	Spell
	rule *danger.Rule
	// where is the place at which it was last met.
	where api.KMRange
	// looked is the end of the last window that has been looked at for calm. All have been calm since calmSince, unless that is 0.
	looked, calmSince roster.Time
}

func newStand(rule *danger.Rule, subregion int, from roster.Time) *stand {
	return &stand{rule: rule, Spell: Spell{Spell: api.Spell{Rule: rule.Name, Level: rule.Level, Subregion: subregion, From: from.Stamp()}}}
}

// add takes in some more windows that meet the rule.
func (st *stand) add(plan *roster.Plan, met *danger.Spell) {
	st.where = api.KMRange{}
	for _, place := range st.rule.Places(plan, st.Subregion, met.Worst) {
		st.where = st.where.Join(place)
	}
	st.LastMet, st.KM, st.Cells = met.Last.Stamp(), st.KM.Join(st.where), st.Cells.Join(met.Cells)
	st.looked, st.calmSince = met.Last, 0
}

// notePeak takes in the readings of so long a time before some end.
func (r *run) notePeak(st *stand, end roster.Time, length time.Duration) {
	from := end.Add(-length)
	if peak := r.talliesFor(r.Subregion, st.rule, end).Peak(r.Subregion, st.rule, danger.Span{From: from, To: end}); peak.Beats(st.Peak) {
		st.Peak = peak
	}
}

// endIfCalm ends a rule that is not met again before some time, if it would have ended by then. In the present that is judged
// at the watermark, so it ends a lag after the last of the calm windows. So many sensors of its kind are in service.
func (r *run) endIfCalm(st *stand, by roster.Time, sensors int) (ended bool) {
	lag, calmFor := r.Plan.Lag, danger.CalmFor(r.Plan)
	for step := max(calmEvery, st.rule.Step()); st.looked.Add(step+lag) <= by; {
		// Dead sensors can hold a rule for weeks. No calm that is long enough can lie between two windows so near together.
		if ahead := st.looked.Add(calmFor); st.calmSince == 0 && ahead.Add(lag) <= by && !r.isCalm(st, ahead, sensors) {
			r.passUncalm(st, ahead)
			continue
		}
		next := st.looked.Add(step)
		if !r.isCalm(st, next, sensors) {
			r.passUncalm(st, next)
			continue
		}
		if st.looked, st.calmSince = next, cmp.Or(st.calmSince, next); next.Sub(st.calmSince) >= calmFor {
			st.Until = new(next.Add(lag).Stamp())
			r.ended, r.standing = append(r.ended, st.Spell), slices.DeleteFunc(r.standing, func(o *stand) bool { return o == st })
			return true
		}
	}
	return false
}

// passUncalm goes on to a window that is not calm. A peak counts until the calm, whether or not the rule is met.
func (r *run) passUncalm(st *stand, end roster.Time) {
	r.notePeak(st, end.Add(r.Plan.Lag), end.Sub(st.looked)+r.Plan.Lag)
	st.looked, st.calmSince = end, 0
}

// isCalm reports whether the window with some end shows the danger to be over, whatever its missing readings were.
func (r *run) isCalm(st *stand, end roster.Time, sensors int) bool {
	s, rule := r.Subregion, st.rule
	tallies := r.talliesFor(s, rule, end)
	window := tallies.Tally(s, rule, end)
	if !rule.CeasedBy(window, 0) || !tallies.Watched(s, rule, end, st.where, sensors) {
		return false
	}
	silent := r.Ledger.SilentSlots(s, rule.Measures, end.Add(-max(rule.Window(), calmEvery)), end)
	return rule.CeasedBy(window, silent) && !tallies.MayCross(s, rule, end, st.where, silent, r.Ledger)
}
