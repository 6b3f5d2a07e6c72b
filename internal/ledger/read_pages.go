package ledger

import (
	"encoding/binary"
	"slices"
	"sync"

	"example.com/levee/internal/proto/roster"
)

// readPages visits the pages of a chunk of periods from the first on, and returns the period after it.
// They may lack the other kind's rows, and are good only during the visit. It stops wherever the index may be able to take over.
func (l *Ledger) readPages(from source, periods run, visit func(roster.Period, *page)) (next roster.Period) {
	if periods.First < l.floor {
		return min(l.floor, periods.Last+1)
	}
	s, sub := from.subregion, l.subregion(from.subregion)
	periods.Last = min(periods.Last, periods.First+chunkPeriods-1)
	if sub.Sealed.heardIn(periods) {
		periods.Last = min(periods.Last, l.history.intervalAt(s, periods.First).Last)
	}
	if sub.Sealed.heardIn(periods) && sub.hasPage(periods.First) {
		periods.Last = min(periods.Last, sub.Paged[sub.Paged.from(periods.First)].Last.Period)
	}
	var stored *storedChunk
	for period := periods.First; period <= periods.Last; period++ {
		p := sub.pages[period]
		if p == nil && period >= l.recentFrom && l.neverPaged(s, period) {
			p = &emptyPage
		}
		if p == nil && !sub.hasPage(period) {
			p = l.history.onePage(s, period)
		}
		if p == nil {
			if stored == nil {
				stored = l.loadPages(from, periods)
				defer storedChunks.Put(stored)
			}
			if p = stored.found[period-periods.First]; p == nil {
				l.requireNoPage(s, period)
				p = &emptyPage
			}
		}
		visit(period, p)
	}
	return periods.Last + 1
}

// storedChunk is the disk's pages of a chunk of periods, with the rows of one kind.
type storedChunk struct {
	// found points into pages, or is nil.
	found [chunkPeriods]*page
	pages [chunkPeriods]storedPage
	rows  rows
}

var storedChunks = sync.Pool{New: func() any { return new(storedChunk) }}

// storedPage decodes a page, but leaves its rows packed.
type storedPage struct {
	page
	Packed [roster.Kinds]lentBytes `cbor:"1,keyasint"`
}

// lentBytes are good for as long as what they were decoded from.
type lentBytes []byte

// UnmarshalBinary makes no copy.
func (l *lentBytes) UnmarshalBinary(b []byte) error {
	*l = b
	return nil
}

// loadPages takes one scan, which costs much less than a search for each page.
func (l *Ledger) loadPages(from source, periods run) *storedChunk {
	c := storedChunks.Get().(*storedChunk)
	*c = storedChunk{rows: c.rows[:0]}
	l.disk.Scan(pageKey(from.subregion, periods.First), pageKey(from.subregion, periods.Last+1), func(k, blob []byte) bool {
		i := roster.Period(binary.BigEndian.Uint32(k[3:])) - periods.First
		p, first := &c.pages[i], len(c.rows)
		decodePageInto(p, blob)
		n := len(p.Packed[from.kind]) / rowSize
		c.rows = slices.Grow(c.rows, n)[:first+n]
		c.rows[first:].fill(p.Packed[from.kind])
		c.found[i], p.Rows[from.kind], p.Packed = &p.page, c.rows[first:], [roster.Kinds]lentBytes{}
		return true
	})
	return c
}
