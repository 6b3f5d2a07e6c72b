package ledger

import (
	"slices"
	"sort"
	"sync"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// scratch is the memory that one core needs to read sealed intervals.
type scratch struct {
	block   segment.Block
	chosen  [segment.BlockReadings]uint8
	found   []datedRow
	records []byte
	periods []periodSums
	cuts    []cutPeriod
}

var scratches = sync.Pool{New: func() any { return &scratch{records: []byte{}} }}

// cells is the values of X from first up to end.
type cells struct{ first, end int }

var allCells = cells{0, 256}

func (c cells) contain(x int) bool { return c.first <= x && x < c.end }

// wants is Filter.Wants, and quicker to say no.
func (t *partBuilder) wants(id roster.SensorID) bool {
	set := t.Filter.Sensors
	return len(set) == 0 || uint(int(id)-set[0][0]) <= uint(set[len(set)-1][1]-set[0][0]) && set.Contains(int(id))
}

// cellsWanted returns those of the subregion that pass the query's km.
func (t *partBuilder) cellsWanted() cells {
	wanted, km := t.Filter.KM, t.ledger.subregion(t.part.Subregion).km
	if wanted == nil {
		return allCells
	}
	return cells{sort.SearchFloat64s(km[:], wanted.From), sort.Search(len(km), func(x int) bool { return km[x] > wanted.To })}
}

// filters reports whether the query's filter can leave out any row of the subregion.
func (t *partBuilder) filters() bool { return len(t.Filter.Sensors) > 0 || t.cellsWanted() != allCells }

var everyReading = func() (all [segment.BlockReadings]uint8) {
	for i := range all {
		all[i] = uint8(i)
	}
	return all
}()

// scan visits the blocks of the query's kind and sensors. chosen numbers the readings that are within its km and its window, and may be changed.
func (t *partBuilder) scan(f *fetched, packed segment.Packed, s *scratch, visit func(b *segment.Block, chosen []uint8)) error {
	plan, b, wanted, whole := t.ledger.plan, &s.block, t.cellsWanted(), f.periods == run{f.First, f.Last} && t.coversAll(f.periods)
	return packed.Each(b, func(id roster.SensorID) bool { return t.wants(id) && plan.Kind(id) == t.Kind }, func() {
		s.chosen = everyReading
		chosen := s.chosen[:b.Count]
		if wanted != allCells {
			chosen = keepWithin(chosen, b.Xs(), int64(wanted.first), int64(wanted.end-1))
		}
		if !whole {
			due := f.periods.within(run{plan.LastDue(b.Sensor, t.From) + 1, plan.LastDue(b.Sensor, t.To)})
			chosen = keepWithin(chosen, b.Periods(), int64(due.First), int64(due.Last))
		}
		if len(chosen) > 0 {
			visit(b, chosen)
		}
	})
}

// keepWithin narrows a choice to those whose entry in a column is from low to high. Like matchBuffer.filter, it has no branch.
//
//go:noinline
func keepWithin[T uint8 | roster.Value | roster.Period](chosen []uint8, column []T, low, high int64) []uint8 {
	n, width := 0, uint64(max(0, high-low+1))
	for _, i := range chosen {
		chosen[n] = i
		n += int(flag(uint64(int64(column[i])-low) < width))
	}
	return chosen[:n]
}

// appendChosen appends some of a block's readings, given the first period of its interval.
func appendChosen(found []datedRow, plan *roster.Plan, b *segment.Block, chosen []uint8, first roster.Period) []datedRow {
	if len(chosen) > 0 {
		at, values, xs, periods := slotKeyOf(plan, b.Sensor), b.Values(), b.Xs(), b.Periods()
		for _, i := range chosen {
			found = append(found, datedRow{rowOf(at, xs[i], values[i]), periods[i] - first})
		}
	}
	return found
}

// byTime returns a sorted copy of rows. A sealer writes the blocks in order of key, so dealing the rows out by period is enough.
func byTime(found []datedRow) []datedRow {
	if slices.IsSortedFunc(found, compareDated) {
		return slices.Clone(found)
	}
	var next [256]int32
	for _, r := range found {
		next[uint8(r.offset+1)]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	sorted, inOrder := make([]datedRow, len(found)), true
	for i, r := range found {
		sorted[next[uint8(r.offset)]] = r
		next[uint8(r.offset)]++
		inOrder = inOrder && (i == 0 || found[i-1].key() <= r.key())
	}
	if !inOrder {
		slices.SortFunc(sorted, compareDated)
	}
	return sorted
}
