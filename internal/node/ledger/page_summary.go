package ledger

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Engineers mostly ask for the few highest readings of the last minutes. A
// page summary holds those of one page and kind, and a subregion's page summaries lie side by
// side, so such a query reads a seventh of the rows and chases no pointer.

const (
	pageSummaryRows    = 14 // makes a page summary two cache lines
	pageSummaryPeriods = 128
)

// pageSummary answers for one kind of a page when a query wants only values above cut. A page
// with a conflict, or with a note of that kind, has none.
type pageSummary struct {
	period roster.Period
	// delivered counts all the page's rows.
	delivered int32
	// top[:kept] is every row whose value is above cut, sorted by key.
	cut  roster.Value
	kept uint8
	// valid is cleared before the page changes, so a valid summary is never out of date.
	valid bool
	top   [pageSummaryRows]row
}

type pageID struct {
	subregion int
	period    roster.Period
}

func (l *Ledger) pageSummaryOf(s int, kind roster.Kind, period roster.Period) *pageSummary {
	return &l.subregion(s).pageSummaries[kind][period%pageSummaryPeriods]
}

// invalidateSummaries withdraws the page summaries of a page that is about to change.
func (l *Ledger) invalidateSummaries(id pageID) {
	for kind := range roster.Kind(roster.Kinds) {
		if sum := l.pageSummaryOf(id.subregion, kind, id.period); sum.period == id.period {
			sum.valid = false
		}
	}
	if !slices.Contains(l.staleSummaries, id) {
		l.staleSummaries = append(l.staleSummaries, id)
	}
}

// refreshSummaries page summaries the pages that have changed, up to a period. The caller holds the write lock.
func (l *Ledger) refreshSummaries(last roster.Period) {
	for _, id := range l.staleSummaries {
		if p := l.subregion(id.subregion).pages[id.period]; p != nil && id.period <= last {
			l.summarisePage(id, p)
		}
	}
	l.staleSummaries = l.staleSummaries[:0]
}

func (l *Ledger) summarisePage(id pageID, p *page) {
	for kind := range roster.Kind(roster.Kinds) {
		sum := l.pageSummaryOf(id.subregion, kind, id.period)
		noted := slices.ContainsFunc(p.Notes, func(n note) bool { return l.plan.Kind(n.Key.sensor()) == kind })
		if noted || len(p.Conflicts) > 0 || sum.period > id.period {
			continue
		}
		*sum = pageSummary{period: id.period, delivered: int32(len(p.Rows[kind])), cut: p.Rows[kind].cut(), valid: true}
		for _, r := range p.Rows[kind] {
			if r.value() > sum.cut {
				sum.top[sum.kept] = r
				sum.kept++
			}
		}
	}
}

// cut returns the lowest value that at most pageSummaryRows rows exceed.
func (rs rows) cut() roster.Value {
	var highest [pageSummaryRows + 1]roster.Value // ascending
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

// readPageSummary does what readPage would, if the period's page summary has every row in range.
func (t *partBuilder) readPageSummary(period roster.Period, start roster.Time) bool {
	sum := t.ledger.pageSummaryOf(t.part.Subregion, t.Kind, period)
	if !sum.valid || sum.period != period || t.Values.Min <= sum.cut || !t.Filter.IsZero() {
		return false
	}
	top, accounted := rows(sum.top[:sum.kept]), min(t.To, t.Watermark)
	if t.From < start && start.Add(t.ledger.plan.Period) <= accounted {
		t.part.Delivered += int(sum.delivered)
	} else {
		// Only the page can say how many rows lie on each side of a time.
		if start <= accounted {
			all := t.ledger.read(t.part.Subregion, period).Rows[t.Kind]
			t.part.Delivered += max(0, t.upTo(all, start, accounted)-t.upTo(all, start, t.From))
		}
		top = top[:t.upTo(top, start, t.To)]
		top = top[t.upTo(top, start, t.From):]
	}
	t.appendRows(top, start.Millis())
	return true
}
