package danger

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

// Two stray readings keep a strip lively, so a spell can outlast its danger. No ask therefore covers a reading across a calm:
// a time in which every rule as grave would have ended, but for what is missing.

// CalmFor returns how long a rule must be under half its threshold to end. Even a short window passes over a slot of each sensor in that.
func CalmFor(plan *roster.Plan) time.Duration { return max(30*time.Second, plan.Period) }

// over reports whether a whole calm parts a window from an ask that is as grave. A rise has no calms but those that end its spells.
func (t *trial) over(a *Ask, end roster.Time) bool {
	if t.Rise != nil || !asGrave(a.Rule, t.Threshold) {
		return false
	}
	if t.calms == nil {
		t.calms = t.calmsIn(t.spells().known)
	}
	return slices.ContainsFunc(t.calms, func(calm Span) bool {
		return min(calm.To, max(a.At, end)).Sub(max(calm.From, min(a.At, end))) >= CalmFor(t.Plan)
	})
}

// calmsIn returns runs of calm steps, and never nil. It passes over some that are too short to matter.
func (t *trial) calmsIn(times Span) []Span {
	calms := []Span{}
	for step := stepOf(times.From); step <= times.To; step = step.Add(CalmFor(t.Plan).Truncate(Step)) {
		if !t.calmAt(step) {
			continue
		}
		first := step
		for first > times.From && t.calmAt(first.Add(-Step)) {
			first = first.Add(-Step)
		}
		for step < times.To && t.calmAt(step.Add(Step)) {
			step = step.Add(Step)
		}
		calms = append(calms, Span{first, step})
	}
	return calms
}

// calmAt reports whether the trial's rule, and each of its class that is as grave, is under half its threshold.
func (t *trial) calmAt(step roster.Time) bool {
	stirs := func(r *Rule) bool {
		window := t.Heard(0, step.Add(-max(r.Window(), Step)), step)
		return r.halfMet(window) || r.MetWith(window, t.Beside(r)(step))
	}
	return !stirs(t.Rule) && !slices.ContainsFunc(t.Rules, func(r *Rule) bool {
		return r != t.Rule && SameClass(r.Threshold, t.Threshold) && asGrave(r.Threshold, t.Threshold) && stirs(r)
	})
}

// halfMet takes a reading that has no place to lie wherever it counts most.
func (r *Rule) halfMet(window []Reading) bool {
	return 2*int(r.tally(window).beyond) >= r.Count &&
		r.anywhere(window, func(here, unplaced tally) bool { return r.enough(2*(here.beyond+unplaced.beyond), here.all()) })
}
