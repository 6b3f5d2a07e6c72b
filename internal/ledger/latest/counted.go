package latest

import (
	"slices"
	"sync"
	"sync/atomic"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// A subregion's places follow from the newest readings of the sensors that were last heard there, and those change only a few times
// a second. So a result is kept together with the readings that gave it. It is used again only for just the same, and nothing has to withdraw it.

// Counted keeps what queries have made of one subregion and kind. The zero Counted has nothing.
type Counted struct{ whole, byPlace atomic.Pointer[local] }

// local is one subregion's part of a Share. It never changes.
type local struct {
	from   readings
	places []Place
	// inner are the sensors that the places have counted.
	inner, border readings
}

// localOf returns the part of a subregion that a query covers. kept may be nil, and must be unless the query has no filter.
func localOf(plan *roster.Plan, q *query.Query, s int, heard readings, kept *Counted) *local {
	if kept == nil {
		return newLocal(plan, q, s, heard)
	}
	place := &kept.whole
	if q.Latest.ByPlace {
		place = &kept.byPlace
	}
	l := place.Load()
	if l == nil || !slices.Equal(l.from, heard) {
		l = newLocal(plan, q, s, heard)
		place.Store(l)
	}
	return l
}

func newLocal(plan *roster.Plan, q *query.Query, s int, heard readings) *local {
	l, scale := &local{from: slices.Clone(heard)}, &plan.Scales[q.Kind]
	l.inner = l.from
	if nearAnotherShard(plan, s) || q.Filter.KM != nil {
		l.border = appendBorder(nil, plan, heard)
		l.inner = slices.DeleteFunc(slices.Clone(heard), func(r Reading) bool { return isBorder(plan, &r) || !covers(plan, q, &r) })
	}
	g := grounds.Get().(*ground)
	defer grounds.Put(g)
	g.reset()
	for i := 0; q.Latest.ByPlace && i < len(heard); i++ {
		if q.Filter.KM == nil || covers(plan, q, &heard[i]) {
			g.add(&heard[i], plan, scale)
		}
	}
	l.places = divide(nil, wholeOf(plan, q, s), g.samples(plan))
	countInto(l.places, l.inner, plan, scale)
	return l
}

var grounds = sync.Pool{New: func() any { return new(ground) }}

// isBorder reports whether another shard follows the sensor too.
func isBorder(plan *roster.Plan, r *Reading) bool { return spansShards(plan, plan.Territory(r.Sensor)) }

func appendBorder(border readings, plan *roster.Plan, heard readings) readings {
	for i := range heard {
		if isBorder(plan, &heard[i]) {
			border = append(border, heard[i])
		}
	}
	return border
}

// nearAnotherShard reports whether a sensor that was heard in a subregion can be one of the border.
func nearAnotherShard(plan *roster.Plan, s int) bool {
	return spansShards(plan, plan.Widen(plan.Around(s), plan.Reach))
}

// dealt is readings in order of their subregions.
type dealt struct {
	readings readings
	// Those of subregion s begin at ends[s-1], and end at ends[s].
	ends []int32
}

var dealings = sync.Pool{New: func() any { return new(dealt) }}

// deal keeps the order of each subregion's readings.
func (d *dealt) deal(all []Reading, subregions int) {
	ends, sorted := append(d.ends[:0], make([]int32, subregions+1)...), slices.Grow(d.readings[:0], len(all))[:len(all)]
	for i := range all {
		ends[int(all[i].Subregion)+1]++
	}
	for s := range subregions {
		ends[s+1] += ends[s]
	}
	for i := range all {
		end := &ends[all[i].Subregion]
		sorted[*end] = all[i]
		*end++
	}
	d.readings, d.ends = sorted, ends
}

func (d *dealt) heardIn(s int) readings {
	if s == 0 {
		return d.readings[:d.ends[0]]
	}
	return d.readings[d.ends[s-1]:d.ends[s]]
}
