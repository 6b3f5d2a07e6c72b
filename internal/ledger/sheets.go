package ledger

import (
	"sync/atomic"

	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
)

// A stream's round asks for sheets in the place of rows. The first round to read a page leaves the sheet with it, so
// that later rounds, of any stream whose range touches the same bands, need not look at its rows.
//
// Invariant: a page has a sheet only while its rows are as they were when that was made.
// Readers add sheets under the read lock, and the writer drops them before it changes the page.

// madeSheets is a list of the sheets that have been made of one page.
type madeSheets struct{ first atomic.Pointer[madeSheet] }

type madeSheet struct {
	kind   roster.Kind
	values roster.Range
	// sheet is zero if no row is in range.
	sheet sheet.Sheet
	// used is set if a round has read it since the last checkpoint.
	used atomic.Bool
	next *madeSheet
}

func (m *madeSheets) drop() { m.first.Store(nil) }

// dropUnusedSheets frees those of the pages that no round has read since the last call. The caller holds the write lock.
func (l *Ledger) dropUnusedSheets() {
	for i := range l.subregions {
		for _, p := range l.subregions[i].pages {
			used := false
			for m := p.sheets.first.Load(); m != nil; m = m.next {
				used = m.used.Swap(false) || used
			}
			if !used {
				p.sheets.drop()
			}
		}
	}
}

// readSheets is readRows for a query that wants sheets. Rows that it finds by the index of sealed history are listed as usual.
func (t *partBuilder) readSheets(periods run) (next roster.Period) {
	if next = t.readSealed(periods.First); next > periods.First {
		return next
	}
	plan, s, scale := t.ledger.plan, t.part.Subregion, &t.ledger.plan.Scales[t.Kind]
	bands := roster.Range{Min: scale.Range(scale.Band(t.Values.Min)).Min, Max: scale.Range(scale.Band(t.Values.Max)).Max}
	return t.ledger.readPages(t.ahead.source, periods, func(period roster.Period, p *page) {
		rs, start := narrow(&t.Filter, plan, s, p.Rows[t.Kind]), plan.PeriodStart(period)
		if first, end := t.upTo(rs, start, t.From), t.upTo(rs, start, t.To); first < end {
			t.part.Delivered += max(0, min(end, t.upTo(rs, start, t.Watermark))-first)
			if found := p.sheetOf(s, period, t.Kind, bands); found != (sheet.Sheet{}) {
				t.answer.Sheets = append(t.answer.Sheets, found)
			}
		}
		t.readNotes(p, rs, start)
	})
}

// sheetOf returns the sheet of the page's rows in a range, or the zero Sheet if it has none. The caller holds the read lock.
func (p *page) sheetOf(s int, period roster.Period, kind roster.Kind, values roster.Range) sheet.Sheet {
	first := p.sheets.first.Load()
	for m := first; m != nil; m = m.next {
		if m.kind == kind && m.values == values {
			if !m.used.Load() { // a store would take the line from every other core's cache
				m.used.Store(true)
			}
			return m.sheet
		}
	}
	made, found := &madeSheet{kind: kind, values: values, next: first}, make([]sheet.Row, 0, 128)
	for r := range matching(p.Rows[kind], values) {
		found = append(found, sheet.RowOf(r.key().millis(), r.key().sensor(), r.value(), r.x()))
	}
	if len(found) > 0 {
		made.sheet = sheet.New(s, period, found)
	}
	if made.used.Store(true); !p.shared {
		p.sheets.first.CompareAndSwap(first, made) // if another reader has come between, the next round makes it again
	}
	return made.sheet
}
