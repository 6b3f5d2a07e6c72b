package ledger

import (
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

func (l *Ledger) store() segment.Store { return segment.Store{Disk: l.disk} }

func (l *Ledger) intervalAt(s int, period roster.Period) segment.Interval {
	return segment.IntervalAt(l.plan, s, period)
}

// segmentsIn returns the segments of readings that the ledger has adopted for an interval.
func (l *Ledger) segmentsIn(interval segment.Interval) []segment.ID {
	return l.subregion(interval.Subregion).segments[interval.Last]
}

// evidenceIn returns the segments of original batches that the ledger has adopted for an interval.
func (l *Ledger) evidenceIn(interval segment.Interval) []segment.ID {
	return l.subregion(interval.Subregion).evidence[interval.Last]
}

// Covers reports whether the ledger has a use for a subregion's segments.
func (l *Ledger) Covers(s int) bool { return l.paged.Contains(s) }

// Adopted reports whether the ledger has taken a segment in.
func (l *Ledger) Adopted(id segment.ID) bool {
	return slices.Contains(l.segmentsIn(id.Interval), id) || slices.Contains(l.evidenceIn(id.Interval), id)
}

// sealed returns what an interval's segments say, or nil if it has none. The caller holds a lock.
func (l *Ledger) sealed(interval segment.Interval) *sealedInterval {
	ids := l.segmentsIn(interval)
	if len(ids) == 0 {
		return nil
	}
	all := l.intervals.get(interval)
	if all != nil {
		return all
	}
	for _, id := range ids {
		all = l.joined(all, l.unpack(l.load(id)))
	}
	l.intervals.put(all)
	return all
}

// sealedPage returns what the segments say of a period. The caller holds a lock.
func (l *Ledger) sealedPage(s int, period roster.Period) *page {
	if all := l.sealed(l.intervalAt(s, period)); all != nil {
		return all.page(period)
	}
	return &emptyPage
}

// load stops the process as damaged unless the disk has the very segment.
func (l *Ledger) load(id segment.ID) *segment.Segment {
	signed := l.store().Get(id)
	seg, err := segment.Decode(signed)
	if err != nil || !id.Names(signed) {
		l.disk.Damaged(fmt.Errorf("the ledger of subregion %d lacks its segment of period %d", id.Subregion, id.First))
	}
	return seg
}

func (l *Ledger) unpack(seg *segment.Segment) *sealedInterval {
	s := &sealedInterval{Interval: seg.Interval, pages: make([]page, seg.Last-seg.First+1)}
	for i := range s.pages {
		s.pages[i].shared = true
		for kind := range s.pages[i].Rows {
			s.pages[i].Rows[kind] = make(rows, 0, len(seg.Readings)/len(s.pages)*6/10)
		}
	}
	at := slotKeyOf(l.plan, 0)
	for _, r := range seg.Readings {
		if r.Sensor != at.sensor() {
			at = slotKeyOf(l.plan, r.Sensor)
		}
		rs := &s.page(r.Period).Rows[l.plan.Kind(r.Sensor)]
		*rs = append(*rs, rowOf(at, r.X, r.Value))
	}
	for i := range s.pages {
		for _, rs := range s.pages[i].Rows {
			slices.Sort(rs) // quick, since Draft's are in order
		}
	}
	for _, n := range seg.Notes {
		p, at := s.page(n.Slot.Period), slotKeyOf(l.plan, n.Slot.Sensor)
		_, end := p.notesAt(at)
		p.Notes = slices.Insert(p.Notes, end, note{at, n.Band, n.Witnesses, n.Denial, n.Proof, n.Value})
	}
	for _, slot := range seg.Conflicts {
		s.page(slot.Period).Conflicts = append(s.page(slot.Period).Conflicts, slot.Sensor)
	}
	return s
}

// joined returns the union of an interval so far, which may be nil, and one more segment.
func (l *Ledger) joined(all, more *sealedInterval) *sealedInterval {
	if all == nil {
		return more
	}
	both := &sealedInterval{all.Interval, slices.Clone(all.pages)}
	for i := range both.pages {
		if !more.pages[i].empty() {
			p := all.pages[i].clone()
			p.add(l.plan, &more.pages[i])
			both.pages[i], both.pages[i].shared = *p, true
		}
	}
	return both
}

// loadSegments reads which segments the last checkpoint includes.
func (l *Ledger) loadSegments(s int) {
	sub := l.subregion(s)
	sub.segments, sub.evidence = intervalSegments{}, intervalSegments{}
	l.disk.Scan(segment.IntervalKey(tableAdopted, s, l.floor), disk.End(key(tableAdopted, s)), func(k, value []byte) bool {
		id := segment.ID{Interval: l.intervalAt(s, roster.Period(binary.BigEndian.Uint32(k[3:]))), Hash: signedlog.Hash(k[7:])}
		if len(value) == 0 {
			sub.segments.add(id)
		} else {
			sub.evidence.add(id)
		}
		return true
	})
}

// expireSegments forgets the intervals that ended before the floor.
func (l *Ledger) expireSegments() {
	for s := range l.paged.All {
		l.subregion(s).segments.expire(l.floor)
		l.subregion(s).evidence.expire(l.floor)
		for _, table := range [...]byte{tableAdopted, tableSummary + byte(roster.Pressure), tableSummary + byte(roster.Moisture),
			tableTotals + byte(roster.Pressure), tableTotals + byte(roster.Moisture)} {
			disk.Clear(l.disk, segment.IntervalKey(table, s, 0), segment.IntervalKey(table, s, l.floor))
		}
		l.store().Expire(s, l.floor)
	}
}
