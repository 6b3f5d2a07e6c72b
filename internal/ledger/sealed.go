package ledger

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// A period that has no page of its own is read from its segments. To change it, the ledger
// first copies it into a page.
//
// Invariant: a page holds everything that the segments hold of its period. It is dropped once
// it holds nothing more.

// cachedIntervals is how many decoded intervals stay in memory: enough for all that the batches of one
// log can mention at a time.
const cachedIntervals = 16

// history is the sealed part of the ledger: which segments it has adopted, what they say,
// and their index. It knows nothing of pages that can still change, or of tracks.
//
// It has no locks but those of its cache and spreads. The ledger's lock guards it, as it does the pages.
type history struct {
	plan *roster.Plan
	disk disk.Disk
	span roster.Span
	// adopted has an entry for each subregion of span.
	adopted []adoptions
	// floor is a period of the first interval that has not expired.
	floor roster.Period
	// newest is the last period of any segment of readings. It may be read without a lock.
	newest    atomic.Int64
	cache     intervalCache
	spreads   spreads
	summaries summaryCache
}

func openHistory(plan *roster.Plan, d disk.Disk, span roster.Span, floor roster.Period) *history {
	h := &history{plan: plan, disk: d, span: span, floor: floor, adopted: make([]adoptions, span.Len())}
	h.newest.Store(-1)
	h.openSpreads()
	return h
}

// sealedInterval is the union of an interval's segments. It is immutable.
type sealedInterval struct {
	segment.Interval
	pages []page
}

func (s *sealedInterval) page(period roster.Period) *page { return &s.pages[period-s.First] }

// intervalCache holds the intervals that were decoded last, the latest first. Readers share it.
type intervalCache struct {
	mu        sync.Mutex
	intervals []*sealedInterval
}

func (c *intervalCache) get(interval segment.Interval) *sealedInterval {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.intervals, func(s *sealedInterval) bool { return s.Interval == interval }); i >= 0 {
		return c.intervals[i]
	}
	return nil
}

func (c *intervalCache) put(s *sealedInterval) {
	c.mu.Lock()
	defer c.mu.Unlock()
	others := slices.DeleteFunc(c.intervals, func(other *sealedInterval) bool { return other.Interval == s.Interval })
	c.intervals = slices.Insert(others[:min(len(others), cachedIntervals-1)], 0, s)
}

func (h *history) store() segment.Store { return segment.Store{Disk: h.disk} }

func (h *history) intervalAt(s int, period roster.Period) segment.Interval {
	return segment.IntervalAt(h.plan, s, period)
}

// sealed returns what an interval's segments say, or nil if it has none. The caller holds a lock.
func (h *history) sealed(interval segment.Interval) *sealedInterval {
	if !h.has(interval) {
		return nil
	}
	all := h.cache.get(interval)
	if all != nil {
		return all
	}
	for _, id := range h.segmentsIn(interval) {
		seg, _ := h.load(id)
		all = h.joined(all, h.unpack(seg))
	}
	h.cache.put(all)
	return all
}

// sealedPage returns what the segments say of a period. The caller holds a lock.
func (h *history) sealedPage(s int, period roster.Period) *page {
	return cmp.Or(h.onePage(s, period), &emptyPage)
}

// load stops the process as damaged unless the disk has the very segment.
func (h *history) load(id segment.ID) (*segment.Segment, codec.Signed) {
	seg, signed := h.find(id)
	if seg == nil {
		h.disk.Damaged(fmt.Errorf("the ledger of subregion %d lacks its segment of period %d", id.Subregion, id.First))
	}
	return seg, signed
}

// find is load, but returns nil instead.
func (h *history) find(id segment.ID) (*segment.Segment, codec.Signed) {
	signed := h.store().Get(id)
	if seg, err := segment.Decode(signed); err == nil && id.Names(signed) {
		return seg, signed
	}
	return nil, nil
}

// stranger reports whether the plan lacks a slot: see Adoption.
func (h *history) stranger(slot roster.Slot) bool {
	return !h.plan.Exists(slot.Sensor) || slot.Period < h.plan.FirstPeriod(slot.Sensor)
}

func (h *history) dropStrangers(seg *segment.Segment) {
	if tellsOf(seg, h.stranger) {
		seg.Readings = slices.DeleteFunc(seg.Readings, func(r segment.Reading) bool { return h.stranger(r.Slot) })
		seg.Notes = slices.DeleteFunc(seg.Notes, func(n segment.Note) bool { return h.stranger(n.Slot) })
	}
	seg.Conflicts = slices.DeleteFunc(seg.Conflicts, h.stranger)
}

func (h *history) unpack(seg *segment.Segment) *sealedInterval {
	h.dropStrangers(seg)
	s := &sealedInterval{Interval: seg.Interval, pages: make([]page, seg.Last-seg.First+1)}
	for i := range s.pages {
		s.pages[i].shared = true
		for kind := range s.pages[i].Rows {
			s.pages[i].Rows[kind] = make(rows, 0, len(seg.Readings)/len(s.pages)*6/10)
		}
	}
	at := slotKeyOf(h.plan, 0)
	for i := range seg.Readings {
		r := &seg.Readings[i]
		if r.Sensor != at.sensor() {
			at = slotKeyOf(h.plan, r.Sensor)
		}
		rs := &s.page(r.Period).Rows[h.plan.Kind(r.Sensor)]
		*rs = append(*rs, rowOf(at, r.X, r.Value))
	}
	for i := range s.pages {
		for _, rs := range s.pages[i].Rows {
			slices.Sort(rs) // quick, since Draft's are in order
		}
	}
	for _, n := range seg.Notes {
		p, at := s.page(n.Slot.Period), slotKeyOf(h.plan, n.Slot.Sensor)
		_, end := p.notesAt(at)
		p.Notes = slices.Insert(p.Notes, end, noteOf(h.plan, n))
	}
	for _, slot := range seg.Conflicts {
		s.page(slot.Period).Conflicts = append(s.page(slot.Period).Conflicts, slot.Sensor)
	}
	return s
}

// joined returns the union of an interval so far, which may be nil, and one more segment.
func (h *history) joined(all, more *sealedInterval) *sealedInterval {
	if all == nil {
		return more
	}
	both := &sealedInterval{all.Interval, slices.Clone(all.pages)}
	for i := range both.pages {
		if !more.pages[i].empty() {
			p := all.pages[i].clone()
			p.add(h.plan, &more.pages[i])
			both.pages[i] = page{Rows: p.Rows, Notes: p.Notes, Conflicts: p.Conflicts, shared: true}
		}
	}
	return both
}

// keptIn returns the hashes of the batches in an interval's segments of evidence.
func (h *history) keptIn(interval segment.Interval) map[signedlog.Hash]bool {
	kept := map[signedlog.Hash]bool{}
	for _, id := range h.evidenceIn(interval) {
		seg, _ := h.load(id)
		for _, signed := range seg.Batches {
			kept[sha256.Sum256(signed)] = true
		}
	}
	return kept
}

// expire forgets the intervals that ended before the floor.
func (h *history) expire(floor roster.Period) {
	h.floor = floor
	h.expireSpreads(floor)
	for s := range h.span.All {
		h.adoptions(s).sealed.expire(floor)
		disk.Clear(h.disk, segment.IntervalKey(tableAdopted, s, 0), segment.IntervalKey(tableAdopted, s, floor))
		h.expireIndex(s, floor)
		h.store().Expire(s, floor)
	}
}
