package danger

import (
	"math"
	"sort"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// A strip is stripLength metres, unless a subregion would then have more than mostStrips.
const stripLength, mostStrips = 25, 64

// tellsCalm readings around a strip are enough to say that it is calm, however many it usually has.
const tellsCalm = 16

// grid is how many strips a subregion has. A set of them is a uint64, with a bit for each from the west.
type grid int

func gridOf(plan *roster.Plan) grid {
	return grid(min(max(1, math.Round(plan.Length/stripLength)), mostStrips))
}

func (g grid) index(x uint8) int { return int(x) * int(g) / cells }

func (g grid) firstCell(strip int) int { return (strip*cells + int(g) - 1) / int(g) }

// near returns the bounds of a strip with its neighbours.
func (g grid) near(i int) (first, end int) { return max(0, i-1), min(int(g), i+2) }

func (g grid) all() uint64 { return 1<<g - 1 }

// between returns the strips from one cell to another.
func (g grid) between(first, last int) uint64 {
	return 2<<g.index(uint8(last)) - 1<<g.index(uint8(first))
}

// of returns the strips that a reading may lie in.
func (g grid) of(h Reading) uint64 {
	if !h.Placed {
		return g.all()
	}
	return 1 << g.index(h.X)
}

// within returns the strips that have some of a length.
func (t *trial) within(km api.KMRange) uint64 {
	first := sort.Search(cells, func(x int) bool { return t.Plan.KM(t.Subregion, uint8(x)) >= km.From })
	end := sort.Search(cells, func(x int) bool { return t.Plan.KM(t.Subregion, uint8(x)) > km.To })
	if first >= end {
		return 0
	}
	return t.grid.between(first, end-1)
}

// adjoining returns the lively strips among some, and all that lie side by side with those.
func adjoining(some, lively uint64) uint64 {
	found := some & lively
	for before := uint64(0); before != found; {
		before, found = found, found|(found<<1|found>>1)&lively
	}
	return found
}

// counts returns those of the readings that are placed in each strip.
func (g grid) counts(t *Tally) []count {
	counts := make([]count, g)
	for strip := range counts {
		for _, here := range t.placed[g.firstCell(strip):g.firstCell(strip+1)] {
			counts[strip].heard += here.heard
			counts[strip].beyond += here.beyond
		}
	}
	return counts
}

// stirred returns the strips in which a reading beyond the limit is placed.
func (g grid) stirred(r *Rule, readings []Reading) (strips uint64) {
	for i := range readings {
		if h := &readings[i]; h.Placed && r.isBeyond(h) {
			strips |= 1 << g.index(h.X)
		}
	}
	return strips
}

// around returns the count of a strip with its neighbours.
func (g grid) around(counts []count, i int) (sum count) {
	west, east := g.near(i)
	for _, t := range counts[west:east] {
		sum = sum.plus(t)
	}
	return sum
}

// deserted reports whether so many readings around a strip say nothing of it, where the whole subregion has some usual number.
func (g grid) deserted(i, heard int, usual float64) bool {
	west, east := g.near(i)
	return float64(heard) < min(tellsCalm, usual*float64(east-west)/float64(g)/2)
}

// lengths returns the strips of every length that a rule judges on its own, and that passes a test.
func (g grid) lengths(r *Rule, t *Tally, test func(here, unplaced count) bool) (strips uint64) {
	for last := range r.lengthsWhere(t, test) {
		strips |= g.between(last+1-r.cells, last)
	}
	return strips
}

// met returns the strips of the lengths that meet a rule, in a window that does. Those are all, if the placed readings do not say which.
func (g grid) met(r *Rule, window []Reading, beside Beside) uint64 {
	t := r.tally(window)
	strips := g.metAcross(r, t, beside) | g.lengths(r, t, func(here, _ count) bool { return r.enough(here.beyond, here.all()) })
	if strips == 0 {
		return g.all()
	}
	return strips
}

// metAcross returns the strips at each border across which a rule is met.
func (g grid) metAcross(r *Rule, t *Tally, beside Beside) (strips uint64) {
	if r.span > 0 && r.across(t, beside, -1) {
		strips |= g.between(0, r.cells-1)
	}
	if r.span > 0 && r.across(t, beside, +1) {
		strips |= g.between(cells-r.cells, cells-1)
	}
	return strips
}

// halfMet returns the strips that lie in a length which half meets a rule, and that do their part in that, with their neighbours.
func (g grid) halfMet(r *Rule, t *Tally) (strips uint64) {
	counts, unplaced := g.counts(t), t.unplaced.beyond
	for i := range counts {
		west, east := g.near(i)
		// part is the length of these strips, as a multiple of the one that the rule judges.
		here, part := g.around(counts, i), float64((east-west)*cells)/float64(int(g)*r.cells)
		if float64(2*(here.beyond+unplaced)) >= max(float64(r.Count)*part, r.Share*float64(here.heard)) || part >= 1 {
			strips |= 1 << i
		}
	}
	return strips & g.lengths(r, t, r.halfEnough)
}
