package danger

import (
	"math"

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
func (t *trial) within(km api.KMRange) (strips uint64) {
	for x := range cells {
		if km.Contains(t.Plan.KM(t.Subregion, uint8(x))) {
			strips |= 1 << t.grid.index(uint8(x))
		}
	}
	return strips
}

// adjoining returns the lively strips among some, and all that lie side by side with those.
func adjoining(some, lively uint64) uint64 {
	found := some & lively
	for before := uint64(0); before != found; {
		before, found = found, found|(found<<1|found>>1)&lively
	}
	return found
}

// tallies counts the readings that are placed in each strip.
func (g grid) tallies(r *Rule, readings []Reading) []tally {
	tallies := make([]tally, g)
	for i := range readings {
		if h := &readings[i]; h.Placed {
			here := &tallies[g.index(h.X)]
			here.heard, here.beyond = here.heard+1, here.beyond+r.tallyOf(h).beyond
		}
	}
	return tallies
}

// stirred returns the strips in which a reading beyond the limit is placed.
func (g grid) stirred(r *Rule, readings []Reading) (strips uint64) {
	for i, here := range g.tallies(r, readings) {
		if here.beyond > 0 {
			strips |= 1 << i
		}
	}
	return strips
}

// around returns the tally of a strip with its neighbours.
func (g grid) around(tallies []tally, i int) (sum tally) {
	west, east := g.near(i)
	for _, t := range tallies[west:east] {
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
func (g grid) lengths(r *Rule, readings []Reading, test func(here, unplaced tally) bool) (strips uint64) {
	for last := range r.lengthsWhere(readings, test) {
		strips |= g.between(last+1-r.cells, last)
	}
	return strips
}

// met returns the strips of the lengths that meet a rule, in a window that does. Those are all, if the placed readings do not say which.
func (g grid) met(r *Rule, window []Reading, neighbour Neighbour) uint64 {
	strips := g.metAcross(r, window, neighbour) | g.lengths(r, window, func(here, _ tally) bool { return r.enough(here.beyond, here.all()) })
	if strips == 0 {
		return g.all()
	}
	return strips
}

// metAcross returns the strips at each border across which a rule is met.
func (g grid) metAcross(r *Rule, window []Reading, neighbour Neighbour) (strips uint64) {
	if r.span > 0 && r.across(window, neighbour, -1) {
		strips |= g.between(0, r.cells-1)
	}
	if r.span > 0 && r.across(window, neighbour, +1) {
		strips |= g.between(cells-r.cells, cells-1)
	}
	return strips
}

// halfMet returns the strips that lie in a length which half meets a rule, and that do their part in that, with their neighbours.
func (g grid) halfMet(r *Rule, window []Reading) (strips uint64) {
	tallies, unplaced := g.tallies(r, window), r.tally(window).beyond
	for _, t := range tallies {
		unplaced -= t.beyond
	}
	for i := range tallies {
		west, east := g.near(i)
		// part is the length of these strips, as a multiple of the one that the rule judges.
		here, part := g.around(tallies, i), float64((east-west)*cells)/float64(int(g)*r.cells)
		if float64(2*(here.beyond+unplaced)) >= max(float64(r.Count)*part, r.Share*float64(here.heard)) || part >= 1 {
			strips |= 1 << i
		}
	}
	return strips & g.lengths(r, window, r.halfEnough)
}
