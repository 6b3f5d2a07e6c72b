package stream

import (
	"sync"
	"unsafe"

	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
)

const (
	// feedBytes is what all feeds together may keep before new ones are refused. Those that stand may grow to twice that.
	feedBytes = 192 << 20
	// leastFeedBytes is about what a feed takes with an empty answer, and newsBytes what an entry of its news does.
	leastFeedBytes, newsBytes = 8 << 10, 64
	// These are for an entry of the lists of sensors and sheets.
	sensorBytes, sheetBytes = 8, int64(unsafe.Sizeof(sheet.Sheet{}))
	// mostBorrowed is the memory for other shards' rows, beyond which new feeds that need any are refused. It holds
	// ten minutes of every pressure of three million sensors.
	mostBorrowed = 256 << 20
)

// holdMemory charges for what the feed keeps. A new feed is refused as soon as memory is short, so that one which stands need not end.
func (f *feed) holdMemory() error {
	bytes := leastFeedBytes + 2*sensorBytes*int64(cap(f.query.Sensors)) + f.feeds.Footprint(f.events.Head())
	bytes += sheetBytes*int64(cap(f.events.Sheets())) + newsBytes*int64(f.events.Unconfirmed())
	for _, gaps := range f.events.GapSheets() {
		bytes += int64(sheet.Bytes(gaps))
	}
	if !f.labelled && !f.isEssential() {
		if f.feeds.borrowed.full() && !f.feeds.ownsAll(f.resolved.Subregions) {
			return admit.ErrFull
		}
		if err := f.memory.Hold(bytes); err != nil {
			return err
		}
	}
	return f.memory.Stand(bytes)
}

// borrowedSheets counts the memory of other shards' sheets. The process has each once, however many feeds refer to it.
type borrowedSheets struct {
	owned roster.Span

	mu    sync.Mutex
	feeds map[sheet.Sheet]int
	bytes int
}

// replace notes that a feed has gone from some sheets to others.
func (b *borrowedSheets) replace(before, after []sheet.Sheet) {
	owned := func(sheets []sheet.Sheet) bool {
		return len(sheets) == 0 || b.owned.Contains(sheet.SubregionOf(sheets[0])) && b.owned.Contains(sheet.SubregionOf(sheets[len(sheets)-1]))
	}
	if owned(before) && owned(after) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for old, next := range sheet.Pairs(before, after) {
		if old != next {
			b.count(old, -1)
			b.count(next, 1)
		}
	}
}

func (b *borrowedSheets) count(s sheet.Sheet, change int) {
	if s == (sheet.Sheet{}) || b.owned.Contains(sheet.SubregionOf(s)) {
		return
	}
	switch b.feeds[s] += change; b.feeds[s] {
	case 0:
		delete(b.feeds, s)
		b.bytes -= sheet.Bytes(s)
	case change: // it is the first
		b.bytes += sheet.Bytes(s)
	}
}

func (b *borrowedSheets) full() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes > mostBorrowed
}
