package ledger

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Engineers mostly ask for the few highest readings of the last minutes. A
// skim holds those of one page and kind, and a subregion's skims lie side by
// side, so such a query reads a seventh of the rows and chases no pointer.

const (
	skimRows    = 14 // makes a skim two cache lines
	skimPeriods = 128
)

// skim stands in for a page that has no note or conflict of its kind.
type skim struct {
	period roster.Period
	// delivered counts all the page's rows.
	delivered int32
	// top[:kept] is, in order of place, every row whose value is above cut.
	cut   roster.Value
	kept  uint8
	valid bool
	top   [skimRows]row
}

type pageID struct {
	subregion int
	period    roster.Period
}

func (l *Ledger) skimOf(s int, kind roster.Kind, period roster.Period) *skim {
	return &l.subregion(s).skims[kind][period%skimPeriods]
}

// unskim withdraws the skims of a page that is about to change.
func (l *Ledger) unskim(id pageID) {
	for kind := range roster.Kind(roster.Kinds) {
		if sk := l.skimOf(id.subregion, kind, id.period); sk.period == id.period {
			sk.valid = false
		}
	}
	if !slices.Contains(l.unskimmed, id) {
		l.unskimmed = append(l.unskimmed, id)
	}
}

// reskim skims the pages that have changed, up to a period. The caller holds the write lock.
func (l *Ledger) reskim(last roster.Period) {
	for _, id := range l.unskimmed {
		if p := l.subregion(id.subregion).pages[id.period]; p != nil && id.period <= last {
			l.skimPage(id, p)
		}
	}
	l.unskimmed = l.unskimmed[:0]
}

func (l *Ledger) skimPage(id pageID, p *page) {
	for kind := range roster.Kind(roster.Kinds) {
		sk := l.skimOf(id.subregion, kind, id.period)
		noted := slices.ContainsFunc(p.Notes, func(n note) bool { return l.plan.Kind(n.Place.sensor()) == kind })
		if noted || len(p.Conflicts) > 0 || sk.period > id.period {
			continue
		}
		*sk = skim{period: id.period, delivered: int32(len(p.Rows[kind])), cut: p.Rows[kind].cut(), valid: true}
		for _, r := range p.Rows[kind] {
			if r.value() > sk.cut {
				sk.top[sk.kept] = r
				sk.kept++
			}
		}
	}
}

// cut returns the lowest value that at most skimRows rows exceed.
func (rs rows) cut() roster.Value {
	var highest [skimRows + 1]roster.Value // ascending
	for i := range highest {
		highest[i] = roster.MinValue
	}
	rs.rank(highest[:])
	return highest[0]
}

// rank keeps the highest values so far, ascending, in highest.
func (rs rows) rank(highest []roster.Value) {
	for _, r := range rs {
		if v := r.value(); v > highest[0] {
			i := 0
			for ; i+1 < len(highest) && highest[i+1] < v; i++ {
				highest[i] = highest[i+1]
			}
			highest[i] = v
		}
	}
}

// readSkim does what readPage would, if the period's skim has every row in range.
func (t *tally) readSkim(period roster.Period, start roster.Time) bool {
	sk := t.skimOf(t.part.Subregion, t.Kind, period)
	if !sk.valid || sk.period != period || t.Values.Min <= sk.cut || !t.Filter.isZero() {
		return false
	}
	top, accounted := rows(sk.top[:sk.kept]), min(t.To, t.Watermark)
	if t.From < start && start.Add(t.plan.Period) <= accounted {
		t.part.Delivered += int(sk.delivered)
	} else {
		// Only the page can say how many rows lie on each side of a time.
		if start <= accounted {
			all := t.read(t.part.Subregion, period).Rows[t.Kind]
			t.part.Delivered += max(0, t.upTo(all, start, accounted)-t.upTo(all, start, t.From))
		}
		top = top[:t.upTo(top, start, t.To)]
		top = top[t.upTo(top, start, t.From):]
	}
	t.appendRows(top, start.Millis())
	return true
}
