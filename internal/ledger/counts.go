package ledger

import (
	"maps"
	"slices"

	"example.com/levee/internal/ledger/varint"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// A part says how many readings were delivered, whatever their values. These records give that
// for some of an interval's sensors, cells or periods, so that a tail can give the rows.

// sensorCounts packs, for each sensor in order, how far its id is after the last, and its count.
func (x *indexer) sensorCounts() (record []byte) {
	counts := map[roster.SensorID]int64{}
	for rs := x.readings; len(rs) > 0; {
		n := 1
		for n < len(rs) && rs[n].Sensor == rs[0].Sensor {
			n++
		}
		counts[rs[0].Sensor] += int64(n)
		rs = rs[n:]
	}
	last := roster.SensorID(0)
	for _, id := range slices.Sorted(maps.Keys(counts)) {
		record, last = varint.Append(record, int64(id-last), counts[id]), id
	}
	return record
}

// cellCounts is sensorCounts for the values of X.
func (x *indexer) cellCounts() (record []byte) {
	var counts [256]int64
	for i := range x.readings {
		counts[x.readings[i].X]++
	}
	last := 0
	for cell, count := range counts {
		if count > 0 {
			record, last = varint.Append(record, int64(cell-last), count), cell
		}
	}
	return record
}

// counter returns the column that counts the rows of an interval which the query covers, unless only a scan can.
func (t *partBuilder) counter(f *fetched) (_ column, found bool) {
	bySensor, byCell, byPeriod := len(t.Filter.Sensors) > 0, t.cellsWanted() != allCells, f.periods != run{f.First, f.Last}
	switch {
	case !t.coversAll(f.periods) || flag(bySensor)+flag(byCell)+flag(byPeriod) > 1:
		return summaries, false
	case bySensor:
		return sensorCounts, true
	case byCell:
		return cellCounts, true
	case byPeriod:
		return periodTotals, true
	}
	return summaries, true
}

// delivered reads that column's record.
func (t *partBuilder) delivered(f *fetched, counter column, record varint.Reader) (count int) {
	switch counter {
	case summaries:
		return f.count
	case periodTotals:
		for period := f.First; period <= f.periods.Last; period++ {
			count += readTotals(&record).count * int(flag(period >= f.periods.First))
		}
		return count
	}
	cells := t.cellsWanted()
	last := cells.end - 1
	if set := t.Filter.Sensors; counter == sensorCounts {
		last = set[len(set)-1][1]
	}
	for at := 0; len(record) > 0 && at <= last; {
		at += int(record.Next())
		if n := int(record.Next()); counter == cellCounts && cells.contain(at) || counter == sensorCounts && t.wants(roster.SensorID(at)) {
			count += n
		}
	}
	return count
}

// presence returns the column that may show a scan to be needless.
func (t *partBuilder) presence() column {
	if len(t.Filter.Sensors) > 0 {
		return sensorCounts
	}
	return summaries
}

// noReadings is scanned in place of an interval's if that column shows none of the query's sensors.
var noReadings = segment.Readings(nil).Pack()
