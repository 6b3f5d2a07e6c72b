package danger

import (
	"slices"
)

// Neighbour returns the readings of a window in the next subregion: west for a side of -1, east for +1.
type Neighbour func(side int) []Reading

// MetWith is Met, but also tries the lengths that lie across the subregion's borders, so that
// a boil there is judged whole. Such a length counts for the side that has at least half
// of its readings beyond the limit, so a flood next door does not spread its alarm. If the other
// side's rules might pass it over, it counts here too, given half of the rule's count.
func (r *Rule) MetWith(readings []Reading, neighbour Neighbour) bool {
	if r.Met(readings) {
		return true
	}
	if r.span == 0 || !r.reachable(r.tally(readings).beyond) {
		return false
	}
	return r.across(readings, neighbour, -1) || r.across(readings, neighbour, +1)
}

// reachable reports whether so many of a subregion's own readings beyond the limit can meet the rule.
func (r *Rule) reachable(beyond int32) bool {
	if r.span > 0 {
		beyond *= 2
	}
	return int(beyond) >= r.Count
}

func (r *Rule) across(readings []Reading, neighbour Neighbour, side int) bool {
	own := r.fromBorder(readings, side)
	if !r.reachable(own[min(r.span-1, cells)].beyond + r.loose(readings)) {
		return false
	}
	beside := neighbour(side)
	if r.meet(own, r.fromBorder(beside, -side), side) || r.mayCrowdAcross(readings, beside, side) {
		return true
	}
	return r.fewCarried(readings, beside) && r.meet(r.fromBorder(logged(readings), side), r.fromBorder(logged(beside), -side), side)
}

// Reaches reports whether a subregion has enough readings beyond the limit near one border, for a length across it to be its own.
func (r *Rule) Reaches(readings []Reading, side int) bool {
	return r.span > 0 && r.reachable(r.fromBorder(readings, side)[min(r.span-1, cells)].beyond)
}

// Adjoining returns a copy of those of the other side's readings that are beyond the limit, and can lie in such a length.
func (r *Rule) Adjoining(beside []Reading, side int) (near []Reading) {
	for i := range beside {
		h, depth := &beside[i], int(beside[i].X)
		if side < 0 {
			depth = cells - 1 - depth
		}
		if h.Placed && depth < r.span-1 && r.tallyOf(h).beyond > 0 {
			near = append(near, *h)
		}
	}
	return near
}

// meet reports whether the two sides of a border meet the rule together, for the first.
func (r *Rule) meet(own, other [cells + 1]tally, side int) bool {
	for n := r.span - r.cells; n <= min(r.span-1, cells); n++ {
		here, there := own[n], other[r.span-n]
		if both := here.plus(there); r.countsHere(here.beyond, there.beyond, side) && r.enough(both.beyond, both.all()) {
			return true
		}
	}
	return false
}

// countsHere reports whether a length across a border is the subregion's own, given how many are beyond the limit on each side.
func (r *Rule) countsHere(here, there int32, side int) bool {
	return here >= there || !r.yields[max(0, side)] && r.reachable(here)
}

// shareBorders tells each rule with a length which of its neighbours it can leave one to.
func (b *Book) shareBorders() {
	for s, rules := range b.in {
		for i, r := range rules {
			if r.span == 0 {
				continue
			}
			rules[i] = new(*r) // other subregions have it too
			for side, next := range [2]int{s - 1, s + 1} {
				rules[i].yields[side] = next < 0 || next == len(b.in) || slices.ContainsFunc(b.in[next], r.coveredBy)
			}
		}
	}
}

// coveredBy reports whether every length that meets the rule meets another too, which is as grave.
func (r *Rule) coveredBy(o *Rule) bool {
	return o.Measures == r.Measures && o.span == r.span && o.Over == r.Over && asGrave(o.Threshold, r.Threshold) &&
		o.beyond.Contains(r.beyond.Min) && o.beyond.Contains(r.beyond.Max) && o.Count <= r.Count && o.Share <= r.Share
}

// fromBorder returns the tally of the n cells nearest to one border, for each n.
func (r *Rule) fromBorder(readings []Reading, side int) (nearest [cells + 1]tally) {
	placed, _ := r.byCell(readings)
	if side > 0 {
		slices.Reverse(placed[:])
	}
	for n, t := range placed {
		nearest[n+1] = nearest[n].plus(t)
	}
	return nearest
}

// Side is what is known of a window on one side of a border, and how many more of its slots are silent.
type Side struct {
	Readings []Reading
	Silent   int
}

// MayCross reports whether a length across a border could meet the rule, with some of a subregion's
// own readings, if every unknown one were beyond the limit. A length that meets it for the other side is left to that.
func (r *Rule) MayCross(own, other Side, side int) bool {
	if r.span == 0 {
		return false
	}
	unknown := func(s Side) int32 {
		_, unplaced := r.byCell(s.Readings)
		return unplaced.maybe + int32(s.Silent)
	}
	near, far := r.fromBorder(own.Readings, side), r.fromBorder(other.Readings, -side)
	hidden, hiddenThere := unknown(own), unknown(other)
	for n := r.span - r.cells; n <= min(r.span-1, cells); n++ {
		here, there := near[n], far[r.span-n]
		known, most := here.plus(there), here.maybe+hidden
		theirs := !r.countsHere(most, there.beyond, side) && r.enough(known.beyond, known.all())
		if most > 0 && !theirs && r.enough(most+there.maybe+hiddenThere, known.heard+hidden+hiddenThere) {
			return true
		}
	}
	return false
}
