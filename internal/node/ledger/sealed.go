package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// A period that has no page of its own is read from its segments. To change it, the ledger
// first copies it into a page.
//
// Invariant: a page holds everything that the segments hold of its period. It is dropped once
// it holds nothing more.

// tableAdopted lists the segments that the saved tracks include: see segment.ID.Key.
// The value is empty, or one byte for a segment of evidence, which queries need not read.
const tableAdopted = 'H'

// cachedIntervals is how many decoded intervals stay in memory: enough for all that the batches of one
// log can mention at a time.
const cachedIntervals = 16

// history is the sealed part of the ledger: which segments it has adopted, what they say,
// and their summaries and totals. It knows nothing of pages that can still change, or of tracks.
//
// It has no locks but those of its cache and spreads. The ledger's lock guards it, as it does the pages.
type history struct {
	plan *roster.Plan
	disk disk.Disk
	span roster.Span
	// segments and evidence list, for each subregion of span, the adopted segments that hold
	// readings, and those that hold original batches.
	segments, evidence []intervalSegments
	// newest is the last period of any segment of readings.
	newest  roster.Period
	cache   intervalCache
	spreads spreads
}

// openHistory reads which segments the last checkpoint includes.
func openHistory(plan *roster.Plan, d disk.Disk, span roster.Span, floor roster.Period) *history {
	h := &history{plan: plan, disk: d, span: span, newest: -1}
	h.openSpreads()
	for s := range span.All {
		segments, evidence := intervalSegments{}, intervalSegments{}
		d.Scan(segment.IntervalKey(tableAdopted, s, floor), disk.End(key(tableAdopted, s)), func(k, value []byte) bool {
			id := segment.ID{Interval: h.intervalAt(s, roster.Period(binary.BigEndian.Uint32(k[3:]))), Hash: signedlog.Hash(k[7:])}
			if len(value) == 0 {
				segments.add(id)
				h.newest = max(h.newest, id.Last)
			} else {
				evidence.add(id)
			}
			return true
		})
		h.segments, h.evidence = append(h.segments, segments), append(h.evidence, evidence)
	}
	return h
}

// intervalSegments has a subregion's segments by their interval's last period.
type intervalSegments map[roster.Period][]segment.ID

// add keeps an interval's segments in order of hash, so that a restart joins them alike.
func (m intervalSegments) add(id segment.ID) {
	at, _ := slices.BinarySearchFunc(m[id.Last], id, segment.Compare)
	m[id.Last] = slices.Insert(m[id.Last], at, id)
}

func (m intervalSegments) expire(floor roster.Period) {
	maps.DeleteFunc(m, func(last roster.Period, _ []segment.ID) bool { return last < floor })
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

// segmentsIn returns the segments of readings that the ledger has adopted for an interval.
func (h *history) segmentsIn(interval segment.Interval) []segment.ID {
	return h.segments[interval.Subregion-h.span.First][interval.Last]
}

// evidenceIn returns the segments of original batches that the ledger has adopted for an interval.
func (h *history) evidenceIn(interval segment.Interval) []segment.ID {
	return h.evidence[interval.Subregion-h.span.First][interval.Last]
}

func (h *history) holds(id segment.ID) bool {
	return slices.Contains(h.segmentsIn(id.Interval), id) || slices.Contains(h.evidenceIn(id.Interval), id)
}

// addReadings lists a segment of readings, given all that its interval says with it.
// It returns the write that must go with the next checkpoint.
func (h *history) addReadings(id segment.ID, all *sealedInterval) disk.Change {
	h.segments[id.Subregion-h.span.First].add(id)
	h.newest = max(h.newest, id.Last)
	h.cache.put(all)
	if h.isSpread(id.Interval) {
		h.spread(all)
	}
	return disk.Change{Key: id.Key(tableAdopted), Value: []byte{}}
}

// addEvidence is addReadings for a segment of original batches.
func (h *history) addEvidence(id segment.ID) disk.Change {
	h.evidence[id.Subregion-h.span.First].add(id)
	return disk.Change{Key: id.Key(tableAdopted), Value: []byte{1}}
}

// sealed returns what an interval's segments say, or nil if it has none. The caller holds a lock.
func (h *history) sealed(interval segment.Interval) *sealedInterval {
	ids := h.segmentsIn(interval)
	if len(ids) == 0 {
		return nil
	}
	all := h.cache.get(interval)
	if all != nil {
		return all
	}
	for _, id := range ids {
		all = h.joined(all, h.unpack(h.load(id)))
	}
	h.cache.put(all)
	return all
}

// sealedPage returns what the segments say of a period. The caller holds a lock.
func (h *history) sealedPage(s int, period roster.Period) *page {
	return cmp.Or(h.onePage(s, period), &emptyPage)
}

// load stops the process as damaged unless the disk has the very segment.
func (h *history) load(id segment.ID) *segment.Segment {
	signed := h.store().Get(id)
	seg, err := segment.Decode(signed)
	if err != nil || !id.Names(signed) {
		h.disk.Damaged(fmt.Errorf("the ledger of subregion %d lacks its segment of period %d", id.Subregion, id.First))
	}
	return seg
}

// dropStrangers takes out of a segment the slots that the plan lacks: see Adoption.
func (h *history) dropStrangers(seg *segment.Segment) {
	stranger := func(slot roster.Slot) bool {
		return !h.plan.Exists(slot.Sensor) || slot.Period < h.plan.FirstPeriod(slot.Sensor)
	}
	seg.Readings = slices.DeleteFunc(seg.Readings, func(r segment.Reading) bool { return stranger(r.Slot) })
	seg.Notes = slices.DeleteFunc(seg.Notes, func(n segment.Note) bool { return stranger(n.Slot) })
	seg.Conflicts = slices.DeleteFunc(seg.Conflicts, stranger)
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
	for _, r := range seg.Readings {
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
		p.Notes = slices.Insert(p.Notes, end, note{at, n.Band, n.Witnesses, n.Denial, n.Proof, n.Value})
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
			both.pages[i], both.pages[i].shared = *p, true
		}
	}
	return both
}

// keptIn returns the hashes of the batches in an interval's segments of evidence.
func (h *history) keptIn(interval segment.Interval) map[signedlog.Hash]bool {
	kept := map[signedlog.Hash]bool{}
	for _, id := range h.evidenceIn(interval) {
		for _, signed := range h.load(id).Batches {
			kept[sha256.Sum256(signed)] = true
		}
	}
	return kept
}

// expire forgets the intervals that ended before the floor.
func (h *history) expire(floor roster.Period) {
	h.expireSpreads(floor)
	for s := range h.span.All {
		h.segments[s-h.span.First].expire(floor)
		h.evidence[s-h.span.First].expire(floor)
		for _, table := range [...]byte{tableAdopted, tableSummary + byte(roster.Pressure), tableSummary + byte(roster.Moisture),
			tableTotals + byte(roster.Pressure), tableTotals + byte(roster.Moisture)} {
			disk.Clear(h.disk, segment.IntervalKey(table, s, 0), segment.IntervalKey(table, s, floor))
		}
		h.store().Expire(s, floor)
	}
}
