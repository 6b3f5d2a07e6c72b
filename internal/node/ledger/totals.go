package ledger

import (
	"encoding/binary"
	"fmt"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// A series over a month reads each sealed interval's totals, and decodes no reading.

// tableTotals, plus a kind, holds them: see segment.IntervalKey.
const tableTotals = 'W'

// totals sums up some rows. Over counts those outside a range of normal values.
type totals struct {
	count, over     int
	sum             int64
	lowest, highest roster.Value
}

func totalsOf(rs rows, normal roster.Range) (t totals) {
	for _, r := range rs {
		one := totals{count: 1, sum: int64(r.value()), lowest: r.value(), highest: r.value()}
		if !normal.Contains(r.value()) {
			one.over = 1
		}
		t.add(one)
	}
	return t
}

func (t *totals) add(o totals) {
	switch {
	case t.count == 0:
		*t = o
	case o.count > 0:
		*t = totals{t.count + o.count, t.over + o.over, t.sum + o.sum, min(t.lowest, o.lowest), max(t.highest, o.highest)}
	}
}

// recounted returns the totals for another range of normal values, if their lowest and highest settle that.
func (t totals) recounted(normal roster.Range) (_ totals, settled bool) {
	switch {
	case t.count == 0 || normal.Contains(t.lowest) && normal.Contains(t.highest):
		t.over = 0
	case !normal.Overlaps(roster.Range{Min: t.lowest, Max: t.highest}):
		t.over = t.count
	default:
		return t, false
	}
	return t, true
}

// intervalTotals answers a series for one kind of a sealed interval.
type intervalTotals struct {
	_ struct{} `cbor:",toarray"`
	// Periods are counted by the kind's alarm limits.
	Periods periodTotals
	Noted   []notedPage
}

type periodTotals []totals

// MarshalBinary packs each period in about ten bytes.
func (all periodTotals) MarshalBinary() (b []byte, _ error) {
	for _, t := range all {
		for _, n := range [...]int64{int64(t.count), int64(t.over), t.sum, int64(t.lowest), int64(t.highest)} {
			b = binary.AppendVarint(b, n)
		}
	}
	return b, nil
}

// UnmarshalBinary unpacks the periods, into the memory that they had.
func (all *periodTotals) UnmarshalBinary(b []byte) error {
	for *all = (*all)[:0]; len(b) > 0; {
		var fields [5]int64
		for i := range fields {
			n, size := binary.Varint(b)
			if size <= 0 {
				return fmt.Errorf("the totals of period %d are cut short", len(*all))
			}
			fields[i], b = n, b[size:]
		}
		*all = append(*all, totals{int(fields[0]), int(fields[1]), fields[2], roster.Value(fields[3]), roster.Value(fields[4])})
	}
	return nil
}

func totalsKey(kind roster.Kind, interval segment.Interval) []byte {
	return segment.IntervalKey(tableTotals+byte(kind), interval.Subregion, interval.Last)
}

// total returns the write that stores one kind's totals of an interval.
func (h *history) total(all *sealedInterval, kind roster.Kind, noted []notedPage) disk.Change {
	t := intervalTotals{Noted: noted}
	for i := range all.pages {
		t.Periods = append(t.Periods, totalsOf(all.pages[i].Rows[kind], h.plan.Scales[kind].Normal))
	}
	return disk.Change{Key: totalsKey(kind, all.Interval), Value: codec.Encode(&t)}
}

// readTotals fills in a sealed interval's totals, and reports whether they could be read.
func (h *history) readTotals(t *intervalTotals, kind roster.Kind, interval segment.Interval) bool {
	t.Noted = nil
	return codec.DecodeOwn(h.disk.Get(totalsKey(kind, interval)), t) == nil && len(t.Periods) == int(interval.Last-interval.First)+1
}
