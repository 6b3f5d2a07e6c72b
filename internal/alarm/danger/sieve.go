package danger

import (
	"slices"

	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

// Counts returns the values that count towards the rule: those beyond its limit, or all for a rise.
func (r *Rule) Counts() roster.Range { return r.beyond }

// MayBeMetIn narrows the ends of some windows, in From < time <= To, to spans of the same form that hold all which meet
// the rule. That costs far less than judging them. It needs only those of the subregion's readings that the rule Counts,
// oldest first. For a limit they may have others among them, or lack their places. So a calm past need not be read in full.
func (r *Rule) MayBeMetIn(ends Span, counted []Reading) (may []Span) {
	add := func(from, to roster.Time) {
		if span, last := (Span{max(ends.From, from), min(ends.To, to)}), len(may)-1; last >= 0 && span.From <= may[last].To {
			may[last].To = span.To
		} else if span.From < span.To {
			may = append(may, span)
		}
	}
	if counted = between(counted, ends.From.Add(-r.Window()), ends.To); r.Rise != nil {
		r.sieveRise(ends, counted, add)
	} else {
		r.sieveLimit(counted, add)
	}
	return may
}

// sieveLimit rests on this: a window that meets the rule has a reachable count in one of the subregion's
// own lengths. So then has the window that ends with the last of those readings.
func (r *Rule) sieveLimit(readings []Reading, may func(from, to roster.Time)) {
	if !r.reachable(r.count(readings).beyond) {
		return
	}
	var t Tally
	var coveredTo roster.Time
	for first, end := 0, 0; end < len(readings); end++ {
		taken := readings[end].Taken
		for t.add(r, readings[end:end+1], +1); readings[first].Taken <= taken.Add(-r.Window()); first++ {
			t.add(r, readings[first:first+1], -1)
		}
		// In a flood every reading passes. So each that does lets those of a further half window through untested.
		if taken.Add(r.Window()) > coveredTo && r.reachable(t.total.beyond) && r.reachable(r.mostBeyond(&t)) {
			coveredTo = taken.Add(r.Window() * 3 / 2)
			may(taken-1, coveredTo)
		}
	}
}

// sieveRise rests on this: unless a window has carried readings or uneven ones, only the plain line through them can meet the rule.
// It puts that line together from two parts, so each reading is added about twice and not once for each window.
func (r *Rule) sieveRise(ends Span, readings []Reading, may func(from, to roster.Time)) {
	if slices.ContainsFunc(readings, isCarried) {
		may(ends.From, ends.To)
		return
	}
	const rounding = 1e-6
	// The window is readings[first:end]. Of those, older[i] fits the ones from i up to the split, and newer the rest.
	var first, split, end int
	older, newer := make([]rate.Fit, len(readings)+1), rate.Fit{}
	step := roster.Time(r.Step())
	for t := ends.From - ends.From%step + step; t <= ends.To; t += step {
		for ; end < len(readings) && readings[end].Taken <= t; end++ {
			newer.Add(fitOfOne(&readings[end]))
		}
		if first += takenBy(readings[first:end], t.Add(-r.Window())); first > split {
			for i := end - 1; i >= first; i-- {
				older[i] = fitOfOne(&readings[i])
				older[i].Add(older[i+1])
			}
			split, newer = end, rate.Fit{}
		}
		fit := older[first]
		fit.Add(newer)
		if slope, _ := fit.Slope(); slope >= *r.Rise-rounding || fit.Uneven() {
			may(t-step, t)
		}
	}
}

func fitOfOne(r *Reading) rate.Fit { return rate.Of(r.Taken, middle(r.Value)) }
