package ledger

import (
	"slices"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// A sensor that gives two versions of a slot can give a place with each, and a page keeps only some versions.
// So such a slot places its sensor nowhere: the silence after it is charged to all the sensor's reach, and it narrows no other.

// disputed reports whether f is a fix of such a slot.
func (l *Ledger) disputed(id roster.SensorID, f *fix) bool {
	if f != nil && l.overrides.Disputed != nil {
		return l.overrides.Disputed[roster.Slot{Sensor: id, Period: f.Period}]
	}
	return f != nil && f.Disputed
}

// DisputedFor returns, for a proof, the slots with two versions that bear on where a query's silences are charged.
// The proof need not show both versions, which may have expired.
func (l *Ledger) DisputedFor(q query.Query, span roster.Span) (all []roster.Slot) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	window := l.provedPeriods(q)
	for id, silences := range l.silencesNear(span, q.Kind, window) {
		others := len(all)
		add := func(f *fix) {
			if !l.disputed(id, f) {
				return
			}
			if slot := (roster.Slot{Sensor: id, Period: f.Period}); !slices.Contains(all[others:], slot) {
				all = append(all, slot)
			}
		}
		for silent := range silences {
			add(silent.before)
			add(silent.after)
			for _, f := range append(l.beyond(id, silent, window), silent.earlier...) {
				add(&f)
			}
		}
	}
	return all
}

// RecallDisputed has a verifier's ledger go by what DisputedFor returned, whichever versions it has seen.
func (l *Ledger) RecallDisputed(all []roster.Slot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.overrides.Disputed = map[roster.Slot]bool{}
	for _, slot := range all {
		l.overrides.Disputed[slot] = true
	}
}
