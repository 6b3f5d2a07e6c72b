package watch

import (
	"slices"

	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// To read an hour's window every second would cost more than all else. Between its turns, a rule with such
// a window reads only the newest readings, and is tried at once if those can have made a difference.

// margin is how far a rule was from being met, when its whole window was last read.
type margin struct {
	rule *danger.Rule
	// lacks is Rule.Lacks. Of the readings since a time, so many were beyond the limit then.
	lacks, beyond int
	since         roster.Time
}

// longWindowDue reports whether a rule that has its turn only so often is to be judged now.
func (j *dangerJudge) longWindowDue(l evaluation, r *danger.Rule, turns turns, every int) bool {
	s, state := l.subregion, j.briefOf(l.subregion)
	beyondSince := func(since roster.Time) []danger.Reading {
		return r.BeyondLimit(l.seen.uncounted(0, r.Measures, danger.Span{From: since, To: l.present}))
	}
	// Rules are made anew for the sensors in service, so they are told apart by what they say.
	isOwn := func(m margin) bool { return danger.Same(m.rule.Threshold, r.Threshold) }
	state.margins = slices.DeleteFunc(state.margins, func(m margin) bool {
		age := l.present.Sub(m.since)
		return age < 0 || age > j.plan.Lag+2*m.rule.Step() // the clock has jumped, or the rule has gone
	})
	if i := slices.IndexFunc(state.margins, isOwn); i >= 0 && !turns.include(every, s) {
		m := state.margins[i]
		if fresh := beyondSince(m.since); len(fresh) < m.beyond+max(1, m.lacks) || !j.mayAdd(l, r, fresh, turns) {
			return false
		}
	}
	since := j.plan.WatermarkAt(l.present)
	state.margins = slices.DeleteFunc(state.margins, isOwn)
	state.margins = append(state.margins, margin{r, r.Lacks(l.seen.read(s, r, r.Window(), l.present)), len(beyondSince(since)), since})
	return true
}

// mayAdd reports whether some readings beyond a rule's limit may be news: it has no alarm, or one of them lies outside that or beats its peak.
func (j *dangerJudge) mayAdd(l evaluation, r *danger.Rule, fresh []danger.Reading, turns turns) bool {
	st := j.standsAs(l.subregion, r)
	if st == nil {
		return true
	}
	outside := func(h danger.Reading) bool { return h.Placed && !st.last.KM.Contains(j.plan.KM(l.subregion, h.X)) }
	return turns.include(dueEvery, 0) &&
		(slices.ContainsFunc(fresh, outside) || r.Peak(j.plan, l.subregion, fresh).Beats(st.open.Peak()))
}
