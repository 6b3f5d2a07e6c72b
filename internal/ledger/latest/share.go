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
	Places places
	// Listed are those of the counted sensors that the reply may list.
	Listed readings
	// Border are the sensors that another shard follows too, wherever they are. Two shards may
	// differ on that for a moment, so neither can say whose they are.
	Border readings
}

// NewShare takes the newest reading of every sensor that can be in the subregions of a query, which are one shard's. It overwrites
// those, and the result may lie in their memory. The places have no rates yet.
// kept returns where a subregion's results may be kept, or nil. It must return nil if the query has a filter.
func NewShare(plan *roster.Plan, q *query.Query, all []Reading, kept func(subregion int) *Counted) *Share {
	sh, scale := &Share{Places: make([]Place, 0, len(q.Subregions))}, &plan.Scales[q.Kind]
	near := plan.Widen(roster.Span{First: q.Subregions[0], Last: q.Subregions[len(q.Subregions)-1]}, 2*plan.Reach)
	d := dealings.Get().(*dealt)
	defer dealings.Put(d)
	d.deal(all, plan.Subregions())
	inner, asked := readings(all[:0]), q.Subregions
	for s := range near.All {
		if len(asked) == 0 || s != asked[0] {
			sh.Border = appendBorder(sh.Border, plan, d.heardIn(s))
			continue
		}
		l := localOf(plan, q, s, d.heardIn(s), kept(s))
		sh.Places, sh.Border, asked = append(sh.Places, l.places...), append(sh.Border, l.border...), asked[1:]
		if !q.Latest.ByPlace {
			inner = append(inner, l.inner...)
		}
	}
	if top := q.Latest.Top; top == 0 {
		sh.Listed = inner
	} else {
		sh.Listed = append(inner.highest(scale, Reporting, top), inner.highest(scale, Silent, top)...)
	}
	return sh
}

// Contenders returns the subregions with a place that can be among the top of the whole levee. Rates are most of the work, and the others need none.
func (sh *Share) Contenders(plan *roster.Plan, top int) map[int]bool {
	subregions := make(map[int]bool, len(sh.Places))
	if top == 0 {
		for i := range sh.Places {
			subregions[sh.Places[i].Subregion] = true
		}
		return subregions
	}
	// Near another shard, a place's level is not known until the border's sensors have been counted.
	settled := slices.DeleteFunc(slices.Clone(sh.Places), func(p Place) bool {
		subregions[p.Subregion] = nearAnotherShard(plan, p.Subregion)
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

// countInto adds each sensor to the place of its subregion that is nearest to it. The places are in order.
func countInto(places []Place, all readings, plan *roster.Plan, scale *roster.Scale) {
	first := places[0].Subregion
	lastOf := make([]int, places[len(places)-1].Subregion-first+1)
	for i := range places {
		lastOf[places[i].Subregion-first] = i
	}
	for i := range all {
		r := &all[i]
		at := lastOf[int(r.Subregion)-first]
		for at > 0 && places[at-1].Subregion == int(r.Subregion) && r.cell() < places[at].First {
			at--
		}
		places[at].count(r, plan, scale)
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
