package danger

import (
	"example.com/levee/internal/alarm/cell"
)

// CalmCells returns those of some cells that the rule has left, by a window in which so many more slots are silent.
// As for Ceased, a cell's own readings must be under half of what would open it, so that it does not chatter. And it must stay
// closed even if every unknown reading of the subregion lay there, beyond the limit. The caller must ask MayCross about the borders.
func (r *Rule) CalmCells(scale Scale, t *Tally, silent int, cells cell.Steps) cell.Steps {
	if r.Rise != nil { // its one cell closes with the rule
		return ""
	}
	if t.unplaced.maybe > 0 || r.reachable(int32(silent)) {
		cells = cells.Without(cell.Whole)
	}
	unknown := t.unplaced.maybe + int32(silent)
	if r.span == 0 {
		return r.uncrowded(scale, t, unknown, cells)
	}
	return r.offCentre(scale, t, unknown, cells)
}

// between counts the readings from one position to before another.
func (t *Tally) between(first, end int) (sum count) {
	for x := first; x < end; x++ {
		sum = sum.plus(t.placed[x])
	}
	return sum
}

// uncrowded is the opposite of crowded. That goes by the worst cell, so a calm one must also be under its own part of the threshold.
func (r *Rule) uncrowded(scale Scale, t *Tally, unknown int32, calm cell.Steps) cell.Steps {
	own, most := make([]count, 1+scale.cells), t.unplaced.beyond
	for place := 1; place <= scale.cells; place++ {
		own[place] = t.between(scale.firstIn(place), scale.firstIn(place+1))
		most = max(most, own[place].beyond)
	}
	for place := 1; place <= scale.cells; place++ {
		c, whole := own[place], own[place].times(int32(scale.cells))
		if r.crowdsCell(2*c.beyond, most) || r.crowdsCell(c.maybe+unknown, most) || r.enough(whole.beyond, whole.heard) {
			calm = calm.Without(place)
		}
	}
	return calm
}

// offCentre is the opposite of centres. A length's centre has at least as many readings beyond the limit as its other cells have on average.
func (r *Rule) offCentre(scale Scale, t *Tally, unknown int32, calm cell.Steps) cell.Steps {
	// hold keeps open each cell that could be a length's centre, if it had as many readings beyond the limit as mayHave says.
	hold := func(first, end int, mayHave func(own count) int32) {
		west, east, all := scale.placeOf(first), scale.placeOf(end-1), t.between(first, end)
		for place := west; place <= east; place++ {
			own := t.between(max(first, scale.firstIn(place)), min(end, scale.firstIn(place+1)))
			if _, open := calm.At(place); open && mayHave(own) > 0 && mayHave(own)*int32(east-west) >= all.beyond-own.beyond {
				calm = calm.Without(place)
			}
		}
	}
	twiceKnown := func(own count) int32 { return 2 * own.beyond }
	allUnknown := func(own count) int32 { return own.maybe + unknown }
	for last := range r.lengthsWhere(t, func(here, _ count) bool { return r.halfMet(here) }) {
		if hold(last+1-r.cells, last+1, twiceKnown); !calm.Any() {
			return calm
		}
	}
	for last := range r.lengthsWhere(t, func(here, _ count) bool { return r.mayMeet(here, unknown) }) {
		hold(last+1-r.cells, last+1, allUnknown)
	}
	// A length across a border needs only half of its count from this side.
	for _, first := range []int{0, cells - r.cells} {
		if r.reachable(2 * t.between(first, first+r.cells).beyond) {
			hold(first, first+r.cells, twiceKnown)
		}
	}
	return calm
}

// Heard returns those of some cells that have at least their part of so many readings. The one for no place needs none.
func (s Scale) Heard(readings []Reading, least float64, cells cell.Steps) cell.Steps {
	heard := make([]int, 1+s.cells)
	for i := range readings {
		if readings[i].Placed {
			heard[s.placeOf(int(readings[i].X))]++
		}
	}
	for place := 1; place <= s.cells; place++ {
		if heard[place] == 0 || float64(heard[place]*s.cells) < least {
			cells = cells.Without(place)
		}
	}
	return cells
}
