package latest

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// ground gathers the samples by which one subregion is divided into places. Silent sensors count, so that a boil stays
// a place once it has drowned them. But where others now report, their old calm values would hide a new one.
type ground struct {
	// stale has the silent sensors' calm values, and sure all the others.
	sure, stale []sample
	// reporting has the cells of the sensors that still report.
	reporting []uint8
}

func (g *ground) reset() { g.sure, g.stale, g.reporting = g.sure[:0], g.stale[:0], g.reporting[:0] }

func (g *ground) add(r *Reading, plan *roster.Plan, scale *roster.Scale) {
	level, known := r.earlierValue()
	if r.located(plan) && (!r.Chosen || r.State == Reporting) {
		values, heard := r.values(scale)
		level, known = middle(values), heard
	}
	if !known || !r.Placed || r.State > Silent {
		return
	}
	present := r.State == Reporting && r.located(plan)
	if present {
		g.reporting = append(g.reporting, r.cell())
	}
	if present || !scale.Normal.Contains(level) {
		g.sure = append(g.sure, sampleOf(r.cell(), level))
	} else {
		g.stale = append(g.stale, sampleOf(r.cell(), level))
	}
}

// samples returns those that count, sorted.
func (g *ground) samples(plan *roster.Plan) []sample {
	reach := int(samePlace * Cells / plan.Length)
	g.sure = append(g.sure, slices.DeleteFunc(g.stale, func(s sample) bool {
		return slices.ContainsFunc(g.reporting, func(cell uint8) bool { return int(max(cell, s.cell())-min(cell, s.cell())) <= reach })
	})...)
	slices.Sort(g.sure)
	return g.sure
}
