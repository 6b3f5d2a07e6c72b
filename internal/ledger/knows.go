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

// Lacks returns the readings of a segment that the ledger does not have: those that it can take,
// those whose slots have another version, and those from before a period or its own floor.
func (l *Ledger) Lacks(seg *segment.Segment, floor roster.Period) (fresh, contradicted, expired segment.Readings) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	pages := map[[2]int64]*page{}
	read := func(s int, period roster.Period) *page {
		in := [2]int64{int64(s), int64(period)}
		if pages[in] == nil {
			pages[in] = l.read(s, period)
		}
		return pages[in]
	}
	for _, r := range seg.Readings {
		kind, at := l.plan.Kind(r.Sensor), slotKeyOf(l.plan, r.Sensor)
		if r.Period >= l.floor && read(seg.Subregion, r.Period).Rows[kind].has(rowOf(at, r.X, r.Value)) {
			continue
		}
		if r.Period < max(floor, l.floor) {
			expired = append(expired, r)
			continue
		}
		others := 0
		for s := range l.plan.Territory(r.Sensor).All {
			others += read(s, r.Period).versions(kind, at)
		}
		if others == 0 || others == 1 && read(seg.Subregion, r.Period).missingAt(at, l.plan.Scale(r.Sensor).Band(r.Value)) >= 0 {
			fresh = append(fresh, r)
		} else {
			contradicted = append(contradicted, r)
		}
	}
	return fresh, contradicted, expired
}

// Blank reports whether the ledger has neither a page nor a segment of an interval.
func (l *Ledger) Blank(interval segment.Interval) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return !l.history.has(interval) && !l.subregion(interval.Subregion).Paged.heardIn(run{interval.First, interval.Last})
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
