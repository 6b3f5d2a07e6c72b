package ledger

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// The index lets a query of sealed history read about what it returns. It has a few records for each
// kind of each interval. Those of one column lie side by side on the disk, in order of time.
//
// Invariant: a record whose checksum holds is true of all the interval's adopted segments. Any other is
// made again from them, so losing the index costs only time. journal/history-layout.md has the alternatives.

// tableIndex holds the records: subregion, kind and column, an interval's last period.
const tableIndex = 'I'

type column byte

const (
	// Every query reads the summaries, and at most two other columns.
	summaries column = iota
	// periodTotals has the totals of each period.
	periodTotals
	// histograms has how many rows there are of each value.
	histograms
	// sensorCounts and cellCounts have how many there are of each sensor, and of each X.
	sensorCounts
	cellCounts
	// unions has the packed readings, only of an interval for which no one segment will do.
	unions
	// tails have the rows at each end of the values: the high and then the low tail for each of tailShares.
	tails
	// peakFigures has a peak.Record for the kind's upper alarm limit, and peakQuartiles what any other limit needs beside that.
	peakFigures   = tails + 2*column(len(tailShares))
	peakQuartiles = peakFigures + 1
	columns       = peakQuartiles + 1
)

// source is the records of one kind in one subregion.
type source struct {
	subregion int
	kind      roster.Kind
}

func (s source) key(c column, last roster.Period) []byte {
	return binary.BigEndian.AppendUint32(append(key(tableIndex, s.subregion), byte(s.kind)<<4|byte(c)), uint32(last))
}

// indexVersion goes into every checksum. Raise it with any change that a reader cannot see in the records, and the old ones are made again.
const indexVersion = 3

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Update(indexVersion, castagnoli, key), castagnoli, value)
}

// put returns the write that stores a record.
func (s source) put(c column, last roster.Period, record []byte) disk.Change {
	k := s.key(c, last)
	return disk.Change{Key: k, Value: binary.LittleEndian.AppendUint32(record, checksum(k, record))}
}

// scanIndex visits the sound records of the intervals that end in some periods, as disk.Scan does. It needs no lock.
func (h *history) scanIndex(s source, c column, ends run, visit func(last roster.Period, record []byte) bool) {
	first := s.key(c, ends.First)
	h.disk.Scan(first, s.key(c, ends.Last+1), func(k, value []byte) bool {
		end := len(value) - crc32.Size
		if end < 0 || checksum(k, value[:end]) != binary.LittleEndian.Uint32(value[end:]) {
			return true
		}
		return visit(roster.Period(binary.BigEndian.Uint32(k[len(first)-4:])), value[:end])
	})
}

// withReadings lends use the packed readings that a summary was made of, if the disk has them. They may be of both kinds.
// It needs no lock, and use must not use the disk.
func (h *history) withReadings(s source, interval segment.Interval, sum *summary, use func(segment.Packed)) {
	if !sum.inUnion() {
		h.store().Lend([]segment.ID{{Interval: interval, Hash: sum.segment}}, func(_ int, signed []byte) { sum.withReadingsOf(signed, use) })
		return
	}
	h.scanIndex(s, unions, run{interval.Last, interval.Last}, func(_ roster.Period, record []byte) bool {
		if checksum(nil, record) == sum.checksum {
			use(record)
		}
		return false
	})
}

// withReadingsOf lends use a segment's readings, if the summary was made of them.
func (s *summary) withReadingsOf(signed []byte, use func(segment.Packed)) {
	if packed, err := segment.ReadingsOf(signed); err == nil && checksum(nil, packed) == s.checksum {
		use(packed)
	}
}

// reindexInterval makes an interval's records again, if its segments can be read.
func (l *Ledger) reindexInterval(interval segment.Interval) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	h, ids := l.history, l.history.listed(interval, false)
	var all *sealedInterval
	for _, id := range ids {
		seg, signed := h.find(id)
		if seg == nil {
			return
		}
		if len(ids) == 1 {
			if index := h.indexOfOne(id, seg, signed); index != nil {
				l.disk.Write(index...)
				return
			}
		}
		all = h.joined(all, h.unpack(seg))
	}
	if all != nil {
		l.disk.Write(l.indexOfUnion(all, ids)...)
	}
}

// indexOfOne returns the index of an interval that has no other segment of readings. It
// returns nil for one of evidence, or if the plan lacks some of its slots.
func (h *history) indexOfOne(id segment.ID, seg *segment.Segment, signed []byte) []disk.Change {
	if len(seg.Batches) > 0 || tellsOf(seg, h.stranger) {
		return nil
	}
	packed, _ := segment.ReadingsOf(signed) // they have just been decoded
	return indexOf(h.plan, seg, summary{segment: id.Hash, checksum: checksum(nil, packed)})
}

// indexOfUnion returns the index of what some segments say together.
func (l *Ledger) indexOfUnion(all *sealedInterval, ids []segment.ID) []disk.Change {
	seg := &segment.Segment{Interval: all.Interval}
	for i := range all.pages {
		all.pages[i].appendTo(seg, all.First+roster.Period(i))
	}
	seg.Readings = l.bySensor(seg.Readings)
	// Most further segments bring only witnesses or denials. One that has all the readings saves a copy of them.
	union := seg.Readings.Pack()
	for _, id := range ids {
		if packed, _ := segment.ReadingsOf(l.history.store().Get(id)); bytes.Equal(packed, union) {
			return indexOf(l.plan, seg, summary{segment: id.Hash, checksum: checksum(nil, packed)})
		}
	}
	return indexOf(l.plan, seg, summary{})
}

func (h *history) expireIndex(s int, floor roster.Period) {
	for kind := range roster.Kind(roster.Kinds) {
		for c := range columns {
			disk.Clear(h.disk, source{s, kind}.key(c, 0), source{s, kind}.key(c, floor))
		}
	}
}
