package danger

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// The invariant: a strip is in an ask that covers readings only if it lies in that ask's KM, which operators are
// shown, or if an earlier ask still covered it.

// show gives an ask the places in which some uncovered readings meet the rule. It adds one after another, until the others no longer do.
func (t *trial) show(ask *Ask, rest []Reading, end roster.Time) {
	if t.Rise != nil {
		ask.KM, ask.Strips = wholeOf(t.Plan, t.Subregion), t.grid.all()
		return
	}
	for met := true; met; met, _ = t.counts(rest, end, t.AtLeast, t.beside(end)) {
		km, strips := t.worstPlace(rest, end)
		ask.KM, ask.Strips = ask.KM.Join(km), ask.Strips|strips
		beyond := t.count(rest).beyond
		rest = t.Discount(rest, func(h Reading) bool { return strips&t.grid.of(h) != 0 })
		if t.count(rest).beyond == beyond {
			return
		}
	}
}

// worstPlace returns the length that stands out most where some readings meet the rule, and those of its strips that have the danger.
func (t *trial) worstPlace(readings []Reading, end roster.Time) (km api.KMRange, strips uint64) {
	if t.mostlyUnplaced(readings) {
		return wholeOf(t.Plan, t.Subregion), t.grid.all()
	}
	// A seep that lies apart from where the rule is met is no part of this danger.
	met := t.grid.met(t.Rule, readings, t.beside(end))
	joined := adjoining(met, met|t.grid.halfMet(t.Rule, t.tally(readings)))
	worst := t.Where(t.Plan, t.Subregion, readings)
	readings = t.Discount(readings, func(h Reading) bool { return joined&t.grid.of(h) == 0 })
	// Only against all the readings can the danger be told from the strays around it.
	if km = t.Where(t.Plan, t.Subregion, readings); km.Contains(worst.From) || km.Contains(worst.To) {
		km = api.KMRange{From: max(km.From, worst.From), To: min(km.To, worst.To)}
	}
	if t.Within == 0 && t.Share > 0 { // a flood meets such a rule before most of its strips are lively
		return km, t.within(km)
	}
	strips = t.grid.stirred(t.Rule, readings)
	strips |= strips << 1 & (strips >> 1) // one between two may have no sensor just now
	return km, strips & joined & t.within(km)
}

// lengthOf returns where some strips have readings beyond the limit, in the window with some end.
func (t *trial) lengthOf(strips uint64, end roster.Time) (km api.KMRange) {
	for _, h := range t.window(end) {
		if h.Placed && strips&t.grid.of(h) != 0 && t.isBeyond(&h) {
			at := t.Plan.KM(t.Subregion, h.X)
			km = km.Join(api.KMRange{From: at, To: at})
		}
	}
	return km
}

// covered returns the strips in which an ask covers the window with some end, given those that have been in one spell ever since.
func (t *trial) covered(a *Ask, strips uint64, end roster.Time) uint64 {
	if a.Unmet || !asGrave(a.Rule, t.Threshold) || strips == 0 {
		return 0
	}
	between := t.between(a, end)
	if a.At < between.From {
		strips = t.metDuring(strips, Span{between.From, end.Add(-onset)})
	}
	if t.Rise != nil { // it has no calms but those that end its spells
		return strips
	}
	if strips &^= t.spells().vacantDuring(between); a.At < end {
		strips &^= t.flared(a, strips, end)
	}
	return strips &^ t.calmed(strips, between)
}

// between returns the time from an ask to the end of a window, or back, as far as spells are followed.
func (t *trial) between(a *Ask, end roster.Time) Span {
	known := t.spells().known
	return Span{max(min(a.At, end), known.From), min(max(a.At, end), known.To)}
}

// metDuring returns those of some strips in which the rule was met in some time. They were judged then, and asked if they had
// been calm. In any other, a calm may lie further back than a spell is followed.
func (t *trial) metDuring(strips uint64, during Span) (met uint64) {
	for step := range during.every(growthEvery) {
		if met == strips {
			break
		}
		window := t.window(step)
		if stands, _ := t.counts(window, step, 0, t.beside(step)); stands {
			met |= strips & t.grid.met(t.Rule, window, t.beside(step))
		}
	}
	return met
}

// rest returns a window in which the covered readings are calm, or nil if all are covered, and the strips that are. A rise is covered as a whole.
func (t *trial) rest(end roster.Time) (_ []Reading, placed uint64) {
	var unplaced uint64
	var near []*Ask
	for a, strips := range t.inForce(end) {
		// An ask about the last of a flood has not shown the rest of it. That is then reminded of.
		if a.Unmet || !asGrave(a.Rule, t.Threshold) || !t.lenient && a.At.Sub(end) > t.memory {
			continue
		}
		if end.Sub(a.At).Abs() <= t.memory {
			near = append(near, a)
		}
		if strips&^unplaced == 0 {
			continue // it can add nothing
		}
		if strips = t.covered(a, strips, end); strips&^unplaced != 0 && t.showedRule(a) {
			unplaced |= strips
		}
		placed |= strips
	}
	if t.Rise != nil {
		if placed != 0 || slices.ContainsFunc(near, func(a *Ask) bool { return end.Sub(a.At).Abs() <= breakAfter }) {
			return nil, placed
		}
		return t.window(end), placed
	}
	if unplaced == t.grid.all() {
		return nil, placed
	}
	// Readings can be too sparse to make a spell. An ask still covers the very ones that it listed in the strips that it showed.
	// Those that it only took over may be flaring just then.
	listed := make([]uint64, len(near))
	for i, a := range near {
		shown := a.Strips & t.within(a.KM)
		listed[i] = shown &^ t.calmed(shown, Span{min(a.At, end), a.At})
	}
	fringe := t.fringeOf(placed, end)
	return t.Discount(t.window(end), func(h Reading) bool {
		if h.Placed && fringe&t.grid.of(h) != 0 && !t.gavePlaceOf(h, end) {
			return false
		} else if h.Placed && placed&t.grid.of(h) != 0 {
			return true
		}
		for i, a := range near {
			if listed[i]&t.grid.of(h) != 0 && a.At.Add(-memoryOf(t.Plan, a.Rule)) < h.Taken && h.Taken <= a.At && a.markOf(h.Sensor) >= 0 {
				return true
			}
		}
		return false
	}), placed
}

// fringeOf returns the covered strips that lie beside uncovered readings beyond the limit. An ask's km may end inside such a
// strip, and the rest of that is then a part of the danger next to it.
func (t *trial) fringeOf(covered uint64, end roster.Time) uint64 {
	others := t.grid.stirred(t.Rule, t.window(end)) &^ covered
	return covered & (others<<1 | others>>1)
}

// gavePlaceOf reports whether a placed reading lies in the km of an ask whose spell goes on there.
func (t *trial) gavePlaceOf(h Reading, end roster.Time) bool {
	for a, strips := range t.inForce(end) {
		if strips&t.grid.of(h) != 0 && a.KM.Contains(t.Plan.KM(t.Subregion, h.X)) {
			return true
		}
	}
	return false
}

// showedRule reports whether an ask was made by the trial's rule or a wider one, or while that was met too.
func (t *trial) showedRule(a *Ask) bool {
	shown, known := t.showed[a.At]
	if !known && t.spells().known.Has(a.At) {
		shown = t.metAt(a.At, 0)
		t.showed[a.At] = shown
	}
	return shown || Same(a.Rule, t.Threshold) || t.outspreadBy(a)
}

// outspreadBy reports whether an ask showed at least the share of the whole subregion that the trial's rule is for, beyond the same limit.
func (t *trial) outspreadBy(a *Ask) bool {
	return a.Limit == t.limit() && a.Rule.Within == 0 && t.Within == 0 && 0 < t.Share && t.Share <= a.Rule.Share
}
