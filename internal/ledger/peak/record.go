package peak

import (
	"slices"

	"example.com/levee/internal/ledger/varint"
	"example.com/levee/internal/proto/roster"
)

// Record is the Figures of a whole sealed interval. It is a stored format, all of varints: the count, the highest
// reading, and for each cell its periods over the limit and whether it has levels, then its low, high and greatest rise.
// Periods and steps count from the interval's first.
type Record []byte

// Append appends the figures' Record, given the first period of their interval.
func (f *Figures) Append(b []byte, first roster.Period) Record {
	f.endPeriod(true)
	h := f.highest
	if b = varint.Append(b, int64(f.count)); f.count == 0 {
		return b
	}
	b = varint.Append(b, int64(h.Sensor), int64(h.Period-first), int64(h.X), int64(h.Value))
	for i := range f.cells {
		c := &f.cells[i]
		if b = varint.Append(b, int64(c.periodsOver)); !c.hasLevels {
			b = varint.Append(b, 0)
			continue
		}
		b = varint.Append(b, 1)
		for _, l := range c.levels() {
			b = varint.Append(b, int64(l.step)-int64(first/f.stepPeriods), int64(l.mean))
		}
	}
	return b
}

func (c *course) levels() [4]*level {
	return [...]*level{&c.low, &c.high, &c.greatest.from, &c.greatest.to}
}

// Join takes the Record of the next interval, given its first period. If the record was made for
// another limit, the interval's Quartiles must be given, and they say how long each cell was over. Otherwise they are nil.
func (f *Figures) Join(record Record, first roster.Period, quartiles Quartiles) {
	f.endPeriod(true)
	r := varint.Reader(record)
	count := int(r.Next())
	if count == 0 {
		return
	}
	highest := Reading{roster.Slot{Sensor: roster.SensorID(r.Next()), Period: first + roster.Period(r.Next())}, uint8(r.Next()), roster.Value(r.Next())}
	if f.count == 0 || highest.Value > f.highest.Value {
		f.highest = highest
	}
	f.count += count
	for i := range f.cells {
		over, later := int(r.Next()), course{hasLevels: r.Next() != 0}
		if later.hasLevels {
			for _, l := range later.levels() {
				*l = level{int32(r.Next()) + int32(first/f.stepPeriods), int32(r.Next())}
			}
		}
		if quartiles != nil {
			over, quartiles = quartiles.firstCellOver(f.limit)
		}
		f.cells[i].periodsOver += over
		f.cells[i].extend(&later)
	}
}

// Quartiles give an interval's time over any limit. A cell is over for a period just if the reading that a quarter of its
// readings reach is. It is a stored format: for each cell the length of its part, then those values from the highest down, as differences.
type Quartiles []byte

// NoneOver stands for the Quartiles of an interval that has no reading over the limit.
var NoneOver = make(Quartiles, roster.MaxCells)

// QuartilesOf returns those of some readings, which are in order of period.
func QuartilesOf(plan *roster.Plan, readings []Reading) (q Quartiles) {
	values, found := make([][]roster.Value, plan.Cells()), make([][]roster.Value, plan.Cells())
	for i, r := range readings {
		at := plan.CellOf(r.X)
		if values[at] = append(values[at], r.Value); i+1 < len(readings) && readings[i+1].Period == r.Period {
			continue
		}
		for at, some := range values {
			if n := len(some); n > 0 {
				slices.Sort(some)
				found[at], values[at] = append(found[at], some[n-(n+overShare-1)/overShare]), some[:0]
			}
		}
	}
	for _, all := range found {
		slices.Sort(all)
		part, last := []byte(nil), roster.Value(0)
		for _, v := range slices.Backward(all) {
			part, last = varint.Append(part, int64(v)-int64(last)), v
		}
		q = append(varint.Append(q, int64(len(part))), part...)
	}
	return q
}

// firstCellOver counts the first cell's periods over a limit, and returns the other cells' parts.
func (q Quartiles) firstCellOver(limit roster.Value) (periods int, rest Quartiles) {
	r := varint.Reader(q)
	length := r.Next()
	part, rest := r[:length], Quartiles(r[length:])
	for value := int64(0); len(part) > 0; periods++ {
		if value += part.Next(); value <= int64(limit) {
			break
		}
	}
	return periods, rest
}
