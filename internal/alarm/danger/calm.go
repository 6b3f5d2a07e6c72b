package danger

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// Two stray readings keep a strip lively, so a spell can outlast its danger. No ask therefore covers a reading across a calm
// of its strip: a time in which every rule as grave would have ended there, but for what is missing.

// CalmFor returns how long a rule must be under half its threshold to end. Even a short window passes over a slot of each sensor in that.
func CalmFor(plan *roster.Plan) time.Duration { return max(30*time.Second, plan.Period) }

// calmed returns those of some strips that have had a whole calm in some time.
func (t *trial) calmed(strips uint64, during Span) (calmed uint64) {
	lasts := CalmFor(t.Plan)
	// Every whole calm has one of these steps.
	for step := range during.every(lasts.Truncate(Step)) {
		for calm := t.calmAt(step, strips&^calmed); calm != 0; calm &= calm - 1 {
			strip, first, last := calm&-calm, step, step
			for last.Sub(first) < lasts && during.Has(first.Add(-Step)) && t.calmAt(first.Add(-Step), strip) != 0 {
				first = first.Add(-Step)
			}
			for last.Sub(first) < lasts && during.Has(last.Add(Step)) && t.calmAt(last.Add(Step), strip) != 0 {
				last = last.Add(Step)
			}
			if last.Sub(first) >= lasts {
				calmed |= strip
			}
		}
	}
	return calmed
}

// calmAt returns those of some strips in which the trial's rule, and each of its class that is as grave, is under half its threshold.
func (t *trial) calmAt(step roster.Time, strips uint64) uint64 {
	if strips != 0 {
		strips &^= t.stirringAt(t.Rule, step)
	}
	for _, r := range t.Rules {
		if strips != 0 && SameClass(r.Threshold, t.Threshold) && asGrave(r.Threshold, t.Threshold) {
			strips &^= t.stirringAt(r, step)
		}
	}
	return strips
}

// stirringAt returns the strips that a rule's window does not show to be calm.
// While the rule is half met anywhere, those include the ones that have too few readings to tell.
func (t *trial) stirringAt(r *Rule, step roster.Time) uint64 {
	stirring := t.past.of(r).stirring
	strips, known := stirring[step]
	if known {
		return strips
	}
	over := max(r.Window(), Step)
	window := t.tallyFor(r, 0, step)
	if over != r.Window() {
		window = r.tally(t.Heard(0, step.Add(-over), step))
	}
	whenStirring := func() uint64 {
		strips, counts, usual := t.grid.halfMet(r, window), t.grid.counts(window), t.usualIn(over)
		for i := range counts {
			if t.grid.deserted(i, int(t.grid.around(counts, i).heard), usual) {
				strips |= 1 << i
			}
		}
		return strips
	}
	if r.halfMet(window) || r.met(window) {
		strips = whenStirring()
	}
	if strips != t.grid.all() { // which spares a flood its neighbours
		if across := t.grid.metAcross(r, window, t.besideFor(r, step)); across != 0 {
			strips = across | whenStirring()
		}
	}
	stirring[step] = strips
	return strips
}

// halfMet takes a reading that has no place to lie wherever it counts most.
func (r *Rule) halfMet(window *Tally) bool {
	return 2*int(window.total.beyond) >= r.Count && r.anywhere(window, r.halfEnough)
}

func (r *Rule) halfEnough(here, unplaced count) bool {
	return r.enough(2*(here.beyond+unplaced.beyond), here.all())
}
