package ledger

import (
	"cmp"
	"slices"

	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/ledger/varint"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// One row in so many is listed at each end of an interval's values. A query reads the shortest tail that has all that it
// wants. If none has it reads the interval's segment, which is then at most twice the size of those rows as text.
var tailShares = [...]int{400, 40}

// datedRow is a row, and its period counted from the interval's first.
type datedRow struct {
	row
	offset roster.Period
}

func compareDated(a, b datedRow) int {
	if a.offset != b.offset {
		return int(a.offset - b.offset)
	}
	return cmp.Compare(a.row, b.row)
}

// indexOf returns the writes that index all that is sealed of an interval. where says which segment that is, if it is one.
func indexOf(plan *roster.Plan, seg *segment.Segment, where summary) (changes []disk.Change) {
	readings := make(segment.Readings, 0, len(seg.Readings)*6/10)
	for kind := range roster.Kind(roster.Kinds) {
		readings = readings[:0]
		for i := range seg.Readings {
			if plan.Kind(seg.Readings[i].Sensor) == kind {
				readings = append(readings, seg.Readings[i])
			}
		}
		x := indexer{plan, source{seg.Subregion, kind}, seg, readings, where}
		add := func(c column, record []byte) { changes = append(changes, x.put(c, seg.Last, record)) }
		if x.sum.inUnion() {
			packed := readings.Pack()
			x.sum.checksum = checksum(nil, packed)
			add(unions, packed)
		}
		add(periodTotals, x.total())
		add(histograms, x.histogram())
		add(sensorCounts, x.sensorCounts())
		add(cellCounts, x.cellCounts())
		for i, record := range x.tails() {
			if len(record) > 0 { // no query asks for an empty one
				add(tails+column(i), record)
			}
		}
		figures, quartiles := x.peakRecords()
		add(peakFigures, figures)
		add(peakQuartiles, quartiles)
		x.listNotes()
		add(summaries, x.sum.pack())
	}
	return changes
}

// indexer makes the records of one kind of an interval. Each step fills in the part of the summary that the next needs.
type indexer struct {
	plan *roster.Plan
	source
	seg      *segment.Segment
	readings segment.Readings
	sum      summary
}

func (x *indexer) total() (record []byte) {
	each, normal := make([]totals, x.seg.Last-x.seg.First+1), x.plan.Scales[x.kind].Normal
	for i := range x.readings {
		each[x.readings[i].Period-x.seg.First].addValue(x.readings[i].Value, normal)
	}
	var fit rate.Fit
	for i, sum := range each {
		x.sum.add(sum)
		fit.Add(fitTotals(x.plan, x.seg.First+roster.Period(i), sum))
		record = sum.appendTo(record)
	}
	x.sum.fit = fit.Store()
	return record
}

// histogram packs a count for each value from the lowest up. A negative one passes over so many values.
func (x *indexer) histogram() (record []byte) {
	counts := make([]int, int(x.sum.highest)-int(x.sum.lowest)+1)
	for i := range x.readings {
		counts[uint16(x.readings[i].Value-x.sum.lowest)]++
	}
	below, next := 0, 0
	for i, count := range counts {
		if count == 0 {
			continue
		}
		for j, share := range tailShares {
			if below <= x.sum.count/share {
				x.sum.middles[j].Min = x.sum.lowest + roster.Value(i)
			}
			if x.sum.count-below > x.sum.count/share {
				x.sum.middles[j].Max = x.sum.lowest + roster.Value(i)
			}
		}
		if i > next {
			record = varint.Append(record, int64(next-i))
		}
		record, below, next = varint.Append(record, int64(count)), below+count, i+1
	}
	return record
}

// matchesIn reads a histogram. It cannot tell which row is the newest.
func (s *summary) matchesIn(histogram varint.Reader, values roster.Range) (m Matches) {
	for v := int64(s.lowest); len(histogram) > 0 && v <= int64(values.Max); v++ {
		switch count := histogram.Next(); {
		case count < 0:
			v -= count + 1
		case v >= int64(values.Min):
			m.Add(Matches{Count: int(count), Lowest: roster.Value(v), Highest: roster.Value(v)})
		}
	}
	return m
}

const tailRowSize = 7

// tails packs the rows of each in order of time.
func (x *indexer) tails() (records [2 * len(tailShares)][]byte) {
	var found []datedRow
	for i, narrowest := 0, x.sum.middles[len(tailShares)-1]; i < len(x.readings); i++ {
		if r := &x.readings[i]; !narrowest.Contains(r.Value) {
			found = append(found, datedRow{rowOf(slotKeyOf(x.plan, r.Sensor), r.X, r.Value), r.Period - x.seg.First})
		}
	}
	for _, r := range byTime(found) {
		for j, middle := range x.sum.middles {
			if !middle.Contains(r.value()) {
				record := &records[2*j+int(flag(r.value() < middle.Min))]
				*record = appendSlot(append(*record, byte(r.value()), byte(r.value()>>8), r.x()), r.key().sensor(), r.offset)
			}
		}
	}
	return records
}

// tailWith returns the shortest tail that has every row in range and the most rows that it has, unless none does.
func (s *summary) tailWith(values roster.Range) (_ column, rows int, found bool) {
	for j, middle := range s.middles {
		if !values.Overlaps(middle) {
			return tails + column(2*j) + column(flag(values.Max < middle.Min)), s.count / tailShares[j], true
		}
	}
	return summaries, s.count, false
}

// appendTail appends those of a tail's rows that are in range.
func appendTail(found []datedRow, plan *roster.Plan, record []byte, values roster.Range) []datedRow {
	for ; len(record) >= tailRowSize; record = record[tailRowSize:] {
		if v := roster.Value(record[0]) | roster.Value(record[1])<<8; values.Contains(v) {
			id, offset := unpackSlot(record[3:])
			found = append(found, datedRow{rowOf(slotKeyOf(plan, id), record[2], v), offset})
		}
	}
	return found
}

func (x *indexer) listNotes() {
	x.sum.disputed = slices.ContainsFunc(x.seg.Conflicts, func(slot roster.Slot) bool { return x.plan.Kind(slot.Sensor) == x.kind })
	var notes []*sealedNote
	bySlot := map[roster.Slot]*sealedNote{}
	for _, n := range x.seg.Notes {
		if x.plan.Kind(n.Slot.Sensor) == x.kind {
			sealed := &sealedNote{note: noteOf(x.plan, n), period: n.Slot.Period}
			notes, bySlot[n.Slot], x.sum.disputed = append(notes, sealed), sealed, x.sum.disputed || !sealed.missing()
		}
	}
	for i := 0; i < len(x.readings) && len(notes) > 0; i++ {
		r := &x.readings[i]
		for _, step := range [...]roster.Period{-1, +1} {
			slot := roster.Slot{Sensor: r.Sensor, Period: r.Period + step}
			if j := i + int(step); j >= 0 && j < len(x.readings) && x.readings[j].Slot == slot {
				continue // as most are, without a look at the map
			}
			for near := (nearest{1, r.X}); bySlot[slot] != nil; slot.Period, near.periods = slot.Period+step, near.periods+1 {
				if step > 0 {
					bySlot[slot].before = near
				} else {
					bySlot[slot].after = near
				}
			}
		}
	}
	slices.SortStableFunc(notes, func(a, b *sealedNote) int { return cmp.Or(cmp.Compare(a.period, b.period), cmp.Compare(a.Key, b.Key)) })
	for _, n := range notes {
		x.sum.notes = n.appendTo(x.sum.notes, x.seg.First)
	}
}
