package loadgen

import "slices"

// region is the dry or the flooded subregions of a scope, and those of them that draw the Mix's HotShare.
type region struct{ all, hot []int }

// regions divides the scope. It changes none of the other queries.
func (g *Generator) regions() (dry, flooded region) {
	for s := range g.scope.All {
		r := &dry
		if _, wet := slices.BinarySearch(g.mix.Flooded, s); wet {
			r = &flooded
		}
		r.all = append(r.all, s)
		if slices.Contains(g.mix.Hot, s) {
			r.hot = append(r.hot, s)
		}
	}
	return dry, flooded
}

func (g *Generator) staffRate() float64 { return g.mix.StaffRate(len(g.dry.all), len(g.flooded.all)) }

// staffQuery draws a place by the Mix's Rate, or else by its Staff's rates.
func (g *Generator) staffQuery() Query {
	switch {
	case g.mix.Rate > 0:
		return g.engineer(g.place())
	case g.chance(g.mix.StaffRate(0, len(g.flooded.all)) / g.staffRate()):
		return g.engineer(g.placeIn(g.flooded))
	}
	// A dry district does not ask about its neighbour's flood, or most of the flood's load would come from beside it.
	s := g.placeIn(g.dry)
	q := g.engineer(s)
	q.Subregions = g.dryRunAround(q.Subregions, s)
	return q
}

// dryRunAround cuts a run of subregions at the nearest flood on each side of s, which is dry.
func (g *Generator) dryRunAround(run []int, s int) []int {
	next, _ := slices.BinarySearch(g.mix.Flooded, s)
	return slices.DeleteFunc(run, func(other int) bool {
		return next < len(g.mix.Flooded) && other >= g.mix.Flooded[next] || next > 0 && other <= g.mix.Flooded[next-1]
	})
}

func (g *Generator) placeIn(r region) int {
	if len(r.hot) > 0 && g.chance(g.mix.HotShare) {
		return r.hot[g.random.IntN(len(r.hot))]
	}
	return r.all[g.random.IntN(len(r.all))]
}
