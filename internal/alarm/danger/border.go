package danger

import (
	"slices"
)

// Neighbour returns the readings of a window in the next subregion: west for a side of -1, east for +1.
type Neighbour func(side int) []Reading

// Beside is Neighbour for windows that have been counted against a rule's limit.
type Beside func(side int) *Tally

// MetWith is Met, but also tries the lengths that lie across the subregion's borders, so that
// a boil there is judged whole. Such a length counts for the side that has at least half
// of its readings beyond the limit, so a flood next door does not spread its alarm. If the other
// side's rules might pass it over, it counts here too, given half of the rule's count.
func (r *Rule) MetWith(readings []Reading, neighbour Neighbour) bool {
	return r.MetBy(r.tally(readings), r.tallying(neighbour))
}

func (r *Rule) tallying(neighbour Neighbour) Beside {
	return func(side int) *Tally { return r.tally(neighbour(side)) }
}

// MetBy is MetWith for windows that have been counted against the rule's limit.
func (r *Rule) MetBy(t *Tally, beside Beside) bool {
	if r.met(t) {
		return true
	}
	if r.span == 0 || !r.reachable(t.total.beyond) {
		return false
	}
	return r.across(t, beside, -1) || r.across(t, beside, +1)
}

// reachable reports whether so many of a subregion's own readings beyond the limit can meet the rule.
func (r *Rule) reachable(beyond int32) bool {
	if r.span > 0 {
		beyond *= 2
	}
	return int(beyond) >= r.Count
}

func (r *Rule) across(t *Tally, beside Beside, side int) bool {
	own := r.fromBorder(t, side)
	if !r.reachable(own[min(r.span-1, cells)].beyond + t.loose()) {
		return false
	}
	other := beside(side)
	far := r.fromBorder(other, -side)
	if int(own[r.cells].beyond+t.loose()+far[r.cells].beyond+other.loose()) < r.Count {
		return false
	}
	if r.meet(own, far, side) || r.mayCrowdAcross(t, other, side) {
		return true
	}
	return int(own[r.cells].beyond+far[r.cells].beyond) >= r.Count && fewCarried(t, other) &&
		r.meet(r.fromBorder(t.logged(), side), r.fromBorder(other.logged(), -side), side)
}

// Across reports whether a length across one border meets the rule, and is the subregion's own.
func (r *Rule) Across(t *Tally, beside Beside, side int) bool {
	return r.span > 0 && r.across(t, beside, side)
}

// Adjoining returns a copy of those of the other side's readings that are beyond the limit, and can lie in such a length.
func (r *Rule) Adjoining(beside []Reading, side int) []Reading {
	near := make([]Reading, 0, len(beside)*r.cells/cells+16)
	for i := range beside {
		if r.adjoins(&beside[i], -side) {
			near = append(near, beside[i])
		}
	}
	return near
}

// adjoins reports whether a reading is beyond the limit, and can lie in a length across one border of its own subregion.
func (r *Rule) adjoins(h *Reading, side int) bool {
	return depthOf(int(h.X), side) < r.span-1 && h.Placed && r.isBeyond(h)
}

// depthOf returns how many cells lie between one and a border. It is its own inverse.
func depthOf(x, side int) int {
	if side > 0 {
		return cells - 1 - x
	}
	return x
}

// meet reports whether the two sides of a border meet the rule together, for the first.
func (r *Rule) meet(own, other []count, side int) bool {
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
	for s := range b.in {
		b.shareBordersOf(s)
	}
}

// shareBordersOf copies what it changes, since other subregions and books have it too.
func (b *Book) shareBordersOf(s int) {
	rules := slices.Clone(b.in[s])
	for i, r := range rules {
		if r.span == 0 {
			continue
		}
		rules[i] = new(*r)
		for side, next := range [2]int{s - 1, s + 1} {
			rules[i].yields[side] = next < 0 || next == len(b.in) || slices.ContainsFunc(b.in[next], r.coveredBy)
		}
	}
	b.in[s] = rules
}

// coveredBy reports whether every length that meets the rule meets another too, which is as grave.
func (r *Rule) coveredBy(o *Rule) bool {
	return o.Measures == r.Measures && o.span == r.span && o.Over == r.Over && asGrave(o.Threshold, r.Threshold) &&
		o.beyond.Contains(r.beyond.Min) && o.beyond.Contains(r.beyond.Max) && o.Count <= r.Count && o.Share <= r.Share
}

// fromBorder returns the count of the n cells nearest to one border, for each n up to the rule's length.
// It is small enough to be inlined, so the counts for a usual length stay on the caller's stack.
func (r *Rule) fromBorder(t *Tally, side int) []count {
	const usualLength = 32
	return t.appendFromBorder(make([]count, 1, usualLength), r.cells, side)
}

// appendFromBorder takes the count of no cells, and appends those of the nearest one, two and so on.
func (t *Tally) appendFromBorder(nearest []count, most, side int) []count {
	for n := range most {
		nearest = append(nearest, nearest[n].plus(t.cell(depthOf(n, side))))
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
	ownTally, otherTally := r.tally(own.Readings), r.tally(other.Readings)
	near, far := r.fromBorder(ownTally, side), r.fromBorder(otherTally, -side)
	hidden, hiddenThere := ownTally.unplaced.maybe+int32(own.Silent), otherTally.unplaced.maybe+int32(other.Silent)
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
