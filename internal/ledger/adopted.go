package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// The list of adopted segments stays on the disk. Memory has only the runs of intervals that have any.

// tableAdopted lists the segments that the saved tracks include: see segment.ID.Key.
// The value is empty, or one byte for a segment of evidence, which queries need not read.
const tableAdopted = 'H'

// adoptions is what memory has of one subregion's segments.
type adoptions struct {
	// sealed is saved.Sealed.
	sealed *track
	// unsaved are those that tableAdopted lacks until the next checkpoint, by their interval's last period.
	unsaved map[roster.Period][]listing
	// revisions counts the segments of readings that have come to intervals which had one already.
	revisions int
}

type listing struct {
	id       segment.ID
	evidence bool
}

// loadSealed reports whether it had to fill in a subregion's sealed periods, which releases up to 0.4.0 did not save.
func (h *history) loadSealed(s int, sealed *track) (filled bool) {
	h.adoptions(s).sealed = sealed
	if len(*sealed) == 0 {
		h.disk.Scan(segment.IntervalKey(tableAdopted, s, h.floor), disk.End(key(tableAdopted, s)), func(k, value []byte) bool {
			if len(value) == 0 {
				h.noteSealed(h.intervalAt(s, roster.Period(binary.BigEndian.Uint32(k[3:]))))
				filled = true
			}
			return true
		})
	}
	if filled {
		h.dropOldIndex(s, sealed.last().Period)
	}
	if last := sealed.last(); last != nil {
		h.noteSealed(h.intervalAt(s, last.Period))
		h.notePeaksUnindexed(s, h.intervalAt(s, last.Period).Last)
	}
	return filled
}

func (h *history) adoptions(s int) *adoptions { return &h.adopted[s-h.span.First] }

func (h *history) noteSealed(interval segment.Interval) {
	h.newest.Store(max(h.newest.Load(), int64(interval.Last)))
	if t := h.adoptions(interval.Subregion).sealed; !t.heardIn(run{interval.First, interval.Last}) {
		t.hearRun(fix{Period: interval.First}, fix{Period: interval.Last}, func(f fix) { t.hear(f) })
	}
}

// has reports whether an interval has a segment of readings.
func (h *history) has(interval segment.Interval) bool {
	return interval.Last >= h.floor && h.adoptions(interval.Subregion).sealed.heardIn(run{interval.First, interval.Last})
}

// segmentsIn returns the segments of readings that the ledger has adopted for an interval.
func (h *history) segmentsIn(interval segment.Interval) []segment.ID {
	if !h.has(interval) {
		return nil
	}
	ids := h.listed(interval, false)
	if len(ids) == 0 {
		h.disk.Damaged(fmt.Errorf("the ledger of subregion %d lacks its list of the segments of period %d", interval.Subregion, interval.First))
	}
	return ids
}

// evidenceIn returns the segments of original batches that the ledger has adopted for an interval.
func (h *history) evidenceIn(interval segment.Interval) []segment.ID { return h.listed(interval, true) }

// listed keeps an interval's segments in order of hash, so that a restart joins them alike.
func (h *history) listed(interval segment.Interval, evidence bool) (ids []segment.ID) {
	if interval.Last < h.floor {
		return nil
	}
	for _, l := range h.adoptions(interval.Subregion).unsaved[interval.Last] {
		if l.evidence == evidence {
			ids = append(ids, l.id)
		}
	}
	first := segment.IntervalKey(tableAdopted, interval.Subregion, interval.Last)
	h.disk.Scan(first, disk.End(first), func(k, value []byte) bool {
		if (len(value) > 0) == evidence {
			ids = append(ids, segment.ID{Interval: interval, Hash: signedlog.Hash(k[len(first):])})
		}
		return true
	})
	slices.SortFunc(ids, segment.Compare)
	return slices.Compact(ids)
}

func (h *history) holds(id segment.ID) bool {
	unsaved := slices.ContainsFunc(h.adoptions(id.Subregion).unsaved[id.Last], func(l listing) bool { return l.id == id })
	return id.Last >= h.floor && (unsaved || h.disk.Get(id.Key(tableAdopted)) != nil)
}

// list adds a segment, and returns the write that must go with the next checkpoint.
func (h *history) list(id segment.ID, evidence bool) disk.Change {
	a := h.adoptions(id.Subregion)
	if a.unsaved == nil {
		a.unsaved = map[roster.Period][]listing{}
	}
	a.unsaved[id.Last] = append(a.unsaved[id.Last], listing{id, evidence})
	if evidence {
		return disk.Change{Key: id.Key(tableAdopted), Value: []byte{1}}
	}
	a.revisions += int(flag(h.has(id.Interval)))
	h.noteSealed(id.Interval)
	return disk.Change{Key: id.Key(tableAdopted), Value: []byte{}}
}
