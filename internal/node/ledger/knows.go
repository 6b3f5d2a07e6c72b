package ledger

import (
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// Knows reports whether the ledger has every version that some reports tell of, so that entering them would change no row or gap.
func (l *Ledger) Knows(all []Verified) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	type place struct {
		subregion int
		period    roster.Period
	}
	pages := map[place]*page{}
	lacks := func(c report.Claim, has func(*page, slotKey) bool) bool {
		if !l.concerns(c.Slot) || !l.paged.Contains(c.Subregion) {
			return false
		}
		in := place{c.Subregion, c.Period}
		if pages[in] == nil {
			pages[in] = l.read(c.Subregion, c.Period)
		}
		return !has(pages[in], slotKeyOf(l.plan, c.Sensor))
	}
	lacksBand := func(c report.Claim) bool {
		return lacks(c, func(p *page, at slotKey) bool { return p.hasNote(l.plan, &note{Key: at, Band: c.Band}) })
	}
	return !slices.ContainsFunc(all, func(t Verified) bool {
		hasRow := func(p *page, at slotKey) bool { return p.Rows[l.plan.Kind(t.Sensor)].has(rowOf(at, t.X, t.Value)) }
		return t.HasReading && lacks(t.Claim(l.plan), hasRow) || slices.ContainsFunc(t.Earlier, lacksBand) || slices.ContainsFunc(t.Witnessed, lacksBand)
	})
}

// Blank reports whether the ledger has neither a page nor a segment of an interval.
func (l *Ledger) Blank(interval segment.Interval) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return len(l.history.segmentsIn(interval)) == 0 && !l.subregion(interval.Subregion).Paged.heardIn(run{interval.First, interval.Last})
}

// HasRows reports whether the ledger has a reading that was taken in a subregion in a period.
func (l *Ledger) HasRows(subregion int, period roster.Period) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if !l.paged.Contains(subregion) {
		return false
	}
	for _, rows := range l.read(subregion, period).Rows {
		if len(rows) > 0 {
			return true
		}
	}
	return false
}
