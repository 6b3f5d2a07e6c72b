package ledger

import (
	"cmp"
	"iter"
	"slices"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// A slow sensor cannot cross its reach in beyondPeriods, so a fix that is further from a silence can still rule a subregion out.
// The search for it passes over silent periods, which cost nothing. How far it gets therefore depends on reports that
// a proof does not have, so a proof lists what it found.

// farPeriods is the most periods whose pages one such search reads. Without a limit, each query would read all the history
// of a fixed sensor that sends only digests.
const farPeriods = 256

// FarFix is a fix that counts beyond the end of a silence, and that a verifier would not look for. It is a stored format.
type FarFix struct {
	End roster.Slot
	Fix fix
}

// appendFar goes on where appendNear found no reading. seen has the subregions of the digests so far.
func (l *Ledger) appendFar(fixes []fix, seen []uint16, end roster.Slot, step roster.Period) []fix {
	for f := range l.farFixes(end, step) {
		if f.Exact {
			return append(fixes, f)
		}
		if !slices.Contains(seen, f.Subregion) {
			fixes, seen = append(fixes, f), append(seen, f.Subregion)
		}
	}
	return fixes
}

// farFixes yields the fixes on one side of an end that appendNear may not have seen, the nearest first.
func (l *Ledger) farFixes(end roster.Slot, step roster.Period) iter.Seq[fix] {
	return func(yield func(fix) bool) {
		bears := func(p roster.Period) bool { return (p-end.Period)*step > 0 && l.tooFewToCross((p-end.Period)*step) }
		each := func(fixes []fix) bool {
			return !slices.ContainsFunc(fixes, func(f fix) bool { return bears(f.Period) && !yield(f) })
		}
		if l.overrides.BeyondFrom != nil {
			each(l.overrides.Far[end])
			return
		}
		home, member := l.plan.Home(end.Sensor)
		t, slots := l.subregion(home).Tracks[member], new(slotReader)
		p, heard := t.nextHeard(end.Period+step*beyondPeriods, step)
		for read := 0; heard && p >= l.beyondFrom(); read++ {
			if read == farPeriods || !bears(p) || !each(l.fixesIn(slots, end.Sensor, p)) {
				return
			}
			p, heard = t.nextHeard(p, step)
		}
		if step < 0 {
			each(l.unpagedFixes(end.Sensor, t))
		}
	}
}

// unpagedFixes returns what is remembered of a sensor's places before the pages, the newest first.
func (l *Ledger) unpagedFixes(id roster.SensorID, t track) []fix {
	fixes := slices.Clone(l.kept[id])
	for _, r := range t[:t.from(l.beyondFrom())] {
		fixes = append(fixes, r.Last)
	}
	slices.SortStableFunc(fixes, func(a, b fix) int { return cmp.Compare(b.Period, a.Period) })
	return fixes
}

// nextHeard returns the nearest heard period on one side of p.
func (t track) nextHeard(p, step roster.Period) (_ roster.Period, found bool) {
	p += step
	switch i := t.from(p); {
	case i < len(t) && (step > 0 || t[i].First.Period <= p):
		return max(p, t[i].First.Period), true
	case step < 0 && i > 0:
		return t[i-1].Last.Period, true
	}
	return 0, false
}

// FarFor returns, for a proof, the far fixes that bear on where a query's silences are charged.
func (l *Ledger) FarFor(q query.Query, span roster.Span) (all []FarFix) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	window := l.provedPeriods(q)
	for id, silences := range l.silencesNear(span, q.Kind, window) {
		for silent := range silences {
			for end, step := range l.vagueEnds(silent, window) {
				near, _ := l.appendNear(nil, id, end, step)
				for _, f := range l.appendPast(nil, id, end, step)[len(near):] {
					all = append(all, FarFix{roster.Slot{Sensor: id, Period: end.Period}, f})
				}
			}
		}
	}
	return all
}

// RecallFar gives a verifier's ledger what FarFor returned. Far fixes account for no slot.
func (l *Ledger) RecallFar(all []FarFix) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.overrides.Far = map[roster.Slot][]fix{}
	for _, f := range all {
		l.overrides.Far[f.End] = append(l.overrides.Far[f.End], f.Fix)
	}
}
