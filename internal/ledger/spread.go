package ledger

import (
	"encoding/binary"
	"fmt"
	"maps"
	"sync"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// A segment can only be decoded whole, and a cheat can have every few bytes of a log tell of another
// one. So an interval that reports come back to is spread: its pages are written out one by
// one, and each then costs what an unsealed page does. Honest reports seldom cause that.
//
// Invariant: an interval's spread pages say just what its adopted segments do.

// tableSpread holds those pages: subregion, period. It may be ahead of the checkpoint, so every start empties it.
const tableSpread = 'T'

func spreadKey(s int, p roster.Period) []byte {
	return binary.BigEndian.AppendUint32(key(tableSpread, s), uint32(p))
}

// spreads lists the intervals that are spread. Readers share it.
type spreads struct {
	mu   sync.Mutex
	done map[segment.Interval]bool
	// checks counts how often each of the others has been decoded to check a deletion. No reader uses it.
	checks map[segment.Interval]int
}

func (h *history) openSpreads() {
	disk.Clear(h.disk, []byte{tableSpread}, []byte{tableSpread + 1})
	h.spreads.done, h.spreads.checks = map[segment.Interval]bool{}, map[segment.Interval]int{}
}

func (h *history) isSpread(interval segment.Interval) bool {
	h.spreads.mu.Lock()
	defer h.spreads.mu.Unlock()
	return h.spreads.done[interval]
}

// unspread reports whether an interval has segments, and only they have its pages.
func (h *history) unspread(interval segment.Interval) bool {
	return h.has(interval) && !h.isSpread(interval)
}

// costly reports whether reading one of an interval's pages would decode its segments.
func (h *history) costly(interval segment.Interval) bool {
	return h.unspread(interval) && h.cache.get(interval) == nil
}

func (h *history) spread(all *sealedInterval) {
	changes := make([]disk.Change, len(all.pages))
	for i := range all.pages {
		changes[i] = disk.Change{Key: spreadKey(all.Subregion, all.First+roster.Period(i)), Value: codec.Encode(&all.pages[i])}
	}
	h.disk.Write(changes...)
	h.spreads.mu.Lock()
	defer h.spreads.mu.Unlock()
	h.spreads.done[all.Interval] = true
}

// onePage returns what the segments say of a period, or nil if its interval has none. The caller holds a lock.
func (h *history) onePage(s int, period roster.Period) *page {
	interval := h.intervalAt(s, period)
	switch {
	case !h.has(interval):
		return nil
	case h.cache.get(interval) != nil || !h.isSpread(interval):
		return h.sealed(interval).page(period)
	}
	blob := h.disk.Get(spreadKey(s, period))
	if blob == nil {
		h.disk.Damaged(fmt.Errorf("the ledger of subregion %d lacks its copy of sealed period %d", s, period))
	}
	p := decodePage(blob)
	p.shared = true
	return p
}

func (h *history) expireSpreads(floor roster.Period) {
	h.spreads.mu.Lock()
	defer h.spreads.mu.Unlock()
	maps.DeleteFunc(h.spreads.done, func(i segment.Interval, _ bool) bool { return i.Last < floor })
	maps.DeleteFunc(h.spreads.checks, func(i segment.Interval, _ int) bool { return i.Last < floor })
	for s := range h.span.All {
		disk.Clear(h.disk, spreadKey(s, 0), spreadKey(s, h.intervalAt(s, floor).First))
	}
}

// lookUp is read for a period that a report has chosen. The caller holds the write lock.
func (l *Ledger) lookUp(s int, period roster.Period) *page {
	sub := l.subregion(s)
	if p := sub.pages[period]; p != nil {
		return p
	}
	if !sub.hasPage(period) {
		if interval := l.history.intervalAt(s, period); l.history.costly(interval) {
			l.history.spread(l.history.sealed(interval))
		}
	}
	return l.read(s, period)
}

// Prepare does the slow part of entering a batch beforehand, for at most so many sealed intervals. It returns
// how many it did, and whether that was all. What it has done stays done. It must not overlap a call that changes the ledger.
func (l *Ledger) Prepare(b *signedlog.Batch, most int) (done int, ready bool) {
	// Checking tags can only take claims away, so most batches need none checked.
	claimed, expected := l.checked[b]
	if !expected {
		claimed = l.unchecked(b)
	}
	if len(l.unspreadIn(claimed)) == 0 {
		return 0, true
	}
	intervals := l.unspreadIn(l.Verify(b))
	done = min(most, len(intervals))
	for _, interval := range intervals[:done] {
		l.history.spread(l.history.sealed(interval))
	}
	return done, done == len(intervals)
}

// unspreadIn returns the sealed intervals that some reports tell of, and that are yet to be spread.
func (l *Ledger) unspreadIn(all []Verified) (intervals []segment.Interval) {
	var seen map[segment.Interval]bool
	note := func(c report.Claim) {
		if int64(c.Period) > l.history.newest.Load() || !c.Possible(l.plan) || !l.concerns(c.Slot) {
			return
		}
		if interval := l.history.intervalAt(c.Subregion, c.Period); !seen[interval] && l.history.unspread(interval) {
			if seen == nil {
				seen = map[segment.Interval]bool{}
			}
			seen[interval], intervals = true, append(intervals, interval)
		}
	}
	for _, t := range all {
		if t.HasReading {
			note(t.Claim(l.plan))
		}
		for _, c := range t.Earlier {
			note(c)
		}
		for _, c := range t.Witnessed {
			note(c)
		}
	}
	return intervals
}
