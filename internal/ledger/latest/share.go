package latest

import (
	"slices"
	"sort"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// Share is what one shard has found.
type Share struct {
	// Places covers its subregions, in order. They have counted every sensor but those of the Border.
	Places []Place
	// Listed are those of the counted sensors that the reply may list.
	Listed readings
	// Border are the sensors that another shard follows too, wherever they are. Two shards may
	// differ on that for a moment, so neither can say whose they are.
	Border readings
}

// NewShare takes the newest reading of every sensor that can be in the subregions of a query, which are one shard's. The places have no rates yet.
func NewShare(plan *roster.Plan, q *query.Query, all []Reading) *Share {
	sh, scale := new(Share), &plan.Scales[q.Kind]
	first := q.Subregions[0]
	grounds := make([]ground, q.Subregions[len(q.Subregions)-1]-first+1)
	inner := readings(all[:0])
	for _, r := range all {
		asked := covers(plan, q, &r)
		if q.Latest.ByPlace && asked {
			grounds[int(r.Subregion)-first].add(&r, plan, scale)
		}
		if spansShards(plan, plan.Territory(r.Sensor)) {
			sh.Border = append(sh.Border, r)
		} else if asked {
			inner = append(inner, r)
		}
	}
	for _, s := range q.Subregions {
		sh.Places = divide(sh.Places, wholeOf(plan, q, s), grounds[s-first].samples(plan))
	}
	sh.count(inner, plan, scale)
	switch top := q.Latest.Top; {
	case q.Latest.ByPlace:
	case top == 0:
		sh.Listed = inner
	default:
		sh.Listed = append(inner.highest(scale, Reporting, top), inner.highest(scale, Silent, top)...)
	}
	return sh
}

// Contenders returns the subregions with a place that can be among the top of the whole levee. Rates are most of the work, and the others need none.
func (sh *Share) Contenders(plan *roster.Plan, top int) map[int]bool {
	subregions := map[int]bool{}
	// Near another shard, a place's level is not known until the border's sensors have been counted.
	settled := slices.DeleteFunc(slices.Clone(sh.Places), func(p Place) bool {
		subregions[p.Subregion] = spansShards(plan, plan.Widen(plan.Around(p.Subregion), plan.Reach))
		return subregions[p.Subregion]
	})
	for _, p := range worst(settled, top) {
		subregions[p.Subregion] = true
	}
	return subregions
}

func spansShards(plan *roster.Plan, span roster.Span) bool {
	return plan.ShardOf(span.First) != plan.ShardOf(span.Last)
}

// count adds each sensor to the place of its subregion that is nearest to it.
func (sh *Share) count(all readings, plan *roster.Plan, scale *roster.Scale) {
	first := sh.Places[0].Subregion
	lastOf := make([]int, sh.Places[len(sh.Places)-1].Subregion-first+1)
	for i := range sh.Places {
		lastOf[sh.Places[i].Subregion-first] = i
	}
	for i := range all {
		r := &all[i]
		at := lastOf[int(r.Subregion)-first]
		for at > 0 && sh.Places[at-1].Subregion == int(r.Subregion) && r.cell() < sh.Places[at].First {
			at--
		}
		sh.Places[at].count(r, plan, scale)
	}
}

// wholeOf returns as much of one of its subregions as a query covers.
func wholeOf(plan *roster.Plan, q *query.Query, s int) Place {
	p := Place{Subregion: s, Last: Cells - 1}
	if km := q.Filter.KM; km != nil {
		p.First = uint8(sort.Search(Cells, func(x int) bool { return plan.KM(s, uint8(x)) >= km.From }))
		p.Last = uint8(sort.Search(Cells, func(x int) bool { return plan.KM(s, uint8(x)) > km.To }) - 1)
	}
	return p
}

// covers reports whether a sensor's newest reading can have been taken where a query asks.
func covers(plan *roster.Plan, q *query.Query, r *Reading) bool {
	if _, asked := slices.BinarySearch(q.Subregions, int(r.Subregion)); !asked || q.Filter.KM == nil || !r.Placed {
		return asked
	}
	km, moved := plan.KM(int(r.PlacedIn), r.X), r.walked(plan)/1000
	return q.Filter.KM.From <= km+moved && km-moved <= q.Filter.KM.To
}
