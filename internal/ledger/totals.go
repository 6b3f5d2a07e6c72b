package ledger

import (
	"example.com/levee/internal/ledger/varint"
	"example.com/levee/internal/proto/roster"
)

// totals sums up some rows. Over counts those outside a range of normal values.
type totals struct {
	count, over     int
	sum             int64
	lowest, highest roster.Value
}

func totalsOf(rs rows, normal roster.Range) totals {
	if len(rs) == 0 {
		return totals{}
	}
	over, sum, lowest, highest := 0, int64(0), roster.MaxValue, roster.MinValue // in registers, unlike a totals
	for _, r := range rs {
		v := r.value()
		over, sum, lowest, highest = over+outside(v, normal), sum+int64(v), min(lowest, v), max(highest, v)
	}
	return totals{len(rs), over, sum, lowest, highest}
}

// outside returns 1 or 0, without a branch.
func outside(v roster.Value, normal roster.Range) int {
	return int(flag(v < normal.Min) | flag(v > normal.Max))
}

func (t *totals) addValue(v roster.Value, normal roster.Range) {
	if t.count == 0 {
		t.lowest, t.highest = v, v
	}
	t.count, t.over = t.count+1, t.over+outside(v, normal)
	t.sum, t.lowest, t.highest = t.sum+int64(v), min(t.lowest, v), max(t.highest, v)
}

func (t *totals) add(o totals) {
	switch {
	case t.count == 0:
		*t = o
	case o.count > 0:
		*t = totals{t.count + o.count, t.over + o.over, t.sum + o.sum, min(t.lowest, o.lowest), max(t.highest, o.highest)}
	}
}

// mean is in the readings' unit. There must be some.
func (t totals) mean() float64 { return float64(t.sum) / float64(10*t.count) }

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

func (t *totals) appendTo(b []byte) []byte {
	return varint.Append(b, int64(t.count), int64(t.over), t.sum, int64(t.lowest), int64(t.highest))
}

func readTotals(v *varint.Reader) totals {
	return totals{int(v.Next()), int(v.Next()), v.Next(), roster.Value(v.Next()), roster.Value(v.Next())}
}
