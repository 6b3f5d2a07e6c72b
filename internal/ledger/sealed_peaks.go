package ledger

import (
	"encoding/binary"
	"errors"
	"slices"

	"example.com/levee/internal/ledger/peak"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// Release 0.6.0 renews an interval's other records and leaves these two as they are, as it may after an upgrade has been
// taken back. So each begins with the checksum of the readings that it was made of, and counts only beside a summary with that.

var errOtherReadings = errors.New("the record was made of other readings")

// peakRecords returns those of the columns peakFigures and peakQuartiles.
func (x *indexer) peakRecords() (figures, quartiles []byte) {
	dated := make([]datedRow, len(x.readings))
	at := slotKeyOf(x.plan, 0)
	for i, r := range x.readings {
		if r.Sensor != at.sensor() {
			at = slotKeyOf(x.plan, r.Sensor)
		}
		dated[i] = datedRow{rowOf(at, r.X, r.Value), r.Period - x.seg.First}
	}
	readings, all := make([]peak.Reading, len(dated)), peak.NewFigures(x.plan, x.plan.Scales[x.kind].Normal.Max)
	for i, r := range byTime(dated) {
		readings[i] = r.peakReading(x.seg.First + r.offset)
		all.Add(readings[i])
	}
	madeOf := slices.Clip(binary.LittleEndian.AppendUint32(nil, x.sum.checksum))
	return all.Append(madeOf, x.seg.First), append(madeOf, peak.QuartilesOf(x.plan, readings)...)
}

// ownRecord returns a copy of such a record, without its checksum.
func (f *fetched) ownRecord(n need) ([]byte, error) {
	if binary.LittleEndian.Uint32(n.record) != f.checksum {
		return nil, errOtherReadings
	}
	return slices.Clone(n.record[4:]), nil
}

// isWhole reports whether the query wants all of an interval's time.
func (pb *peakBuilder) isWhole(f *fetched) bool {
	return f.periods == run{f.First, f.Last} && pb.series.tally.coversAll(f.periods)
}

func (pb *peakBuilder) choose(f *fetched) bool {
	t := &pb.series.tally
	switch {
	case t.filters() || !pb.isWhole(f):
		f.scan, f.values.column = true, t.presence()
	case pb.limit != t.ledger.plan.Scales[t.Kind].Normal.Max && f.highest > pb.limit:
		f.counts.column, f.values.column = peakFigures, peakQuartiles
	default:
		f.counts.column = peakFigures
	}
	return true
}

func (pb *peakBuilder) read(f *fetched, packed segment.Packed, s *scratch) (err error) {
	if f.scan {
		return pb.scan(f, packed, s)
	}
	if f.peaks, err = f.ownRecord(f.counts); err != nil {
		return err
	}
	if f.values.column == peakQuartiles {
		f.quartiles, err = f.ownRecord(f.values)
	} else if f.highest <= pb.limit {
		f.quartiles = peak.NoneOver
	}
	return err
}

// scan makes the record of a whole interval's wanted rows. Of a part of one it keeps the rows, since that may end within a step.
func (pb *peakBuilder) scan(f *fetched, packed segment.Packed, s *scratch) error {
	t := &pb.series.tally
	s.found = s.found[:0]
	err := t.scan(f, packed, s, func(b *segment.Block, chosen []uint8) {
		s.found = appendChosen(s.found, t.ledger.plan, b, chosen, f.First)
	})
	if f.found = byTime(s.found); pb.isWhole(f) {
		figures := peak.NewFigures(t.ledger.plan, pb.limit)
		addFound(figures, f)
		f.peaks, f.found = figures.Append(nil, f.First), nil
	}
	return err
}

func addFound(to *peak.Figures, f *fetched) {
	for _, r := range f.found {
		to.Add(r.peakReading(f.First + r.offset))
	}
}

// readSealed is as a part's.
func (pb *peakBuilder) readSealed(first roster.Period) (next roster.Period) {
	return pb.series.takeSealed(first, func(f *fetched) (entries int) {
		if addFound(pb.figures, f); f.peaks != nil {
			pb.figures.Join(f.peaks, f.First, f.quartiles)
		}
		return len(f.found)
	})
}

// notePeaksUnindexed has IndexOldHistory go through a subregion's history if the last interval was indexed by a release that had no peaks.
func (h *history) notePeaksUnindexed(s int, last roster.Period) {
	has := func(c column) (found bool) {
		h.scanIndex(source{s, roster.Pressure}, c, run{last, last}, func(roster.Period, []byte) bool {
			found = true
			return false
		})
		return found
	}
	if has(summaries) && !has(peakFigures) {
		h.disk.Write(unindexedUpTo(s, last))
	}
}
