package danger

import (
	"cmp"
	"slices"

	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/proto/roster"
)

// Scale says how a subregion is divided into cells, and from which limit the steps of one class of danger count.
type Scale struct {
	cells int
	limit cell.Size
}

// ScaleOf returns a rule's, among the others of its subregion. The nearest limit of its class counts, so all agree on a cell's step.
func (r *Rule) ScaleOf(plan *roster.Plan, others []*Rule) Scale {
	scale := Scale{plan.Cells(), r.limit()}
	for _, o := range others {
		if SameClass(o.Threshold, r.Threshold) {
			scale.limit = min(scale.limit, o.limit())
		}
	}
	return scale
}

// Class names a rule's measure and direction. It is a stored format.
func (r *Rule) Class() string {
	switch {
	case r.Above != nil:
		return r.Kind + " above"
	case r.Below != nil:
		return r.Kind + " below"
	}
	return r.Kind + " rising"
}

func (r *Rule) limit() cell.Size { return r.sizeOf(roster.ValueOf(*cmp.Or(r.Above, r.Below, r.Rise))) }

func (r *Rule) sizeOf(v roster.Value) cell.Size {
	if r.Below != nil {
		return -cell.Size(v)
	}
	return cell.Size(v)
}

// placeOf returns the cell that has a position.
func (s Scale) placeOf(x int) int { return 1 + x*s.cells/cells }

// firstIn returns the first position of a cell along the levee, or the end for the one after the last.
func (s Scale) firstIn(place int) int { return ((place-1)*cells + s.cells - 1) / s.cells }

// allOpen reports whether the cells that have some positions are.
func (s Scale) allOpen(steps cell.Steps, first, last int) bool {
	for place := s.placeOf(first); place <= s.placeOf(last); place++ {
		if _, open := steps.At(place); !open {
			return false
		}
	}
	return true
}

// Opens returns the cells in which a window meets the rule, at their steps. The window must meet it. There is at least one.
func (r *Rule) Opens(scale Scale, t *Tally, beside Beside) cell.Steps {
	opens := cell.None(scale.cells)
	switch {
	case r.Rise != nil: // it is of the subregion's mean
	case r.span == 0:
		opens = r.crowded(scale, t)
	default:
		opens = r.centres(scale, t, beside)
	}
	if !opens.Any() {
		opens = opens.With(cell.Whole, 0)
	}
	return r.StepsOf(scale, t, opens)
}

// lesserPart is how many times fewer readings beyond the limit a cell may have than the worst, and still be part of a
// danger of the whole subregion. So a flood opens its cells together, and stray readings beside a boil open none.
const lesserPart = 3

// crowded returns the cells that have their part of the readings beyond the limit.
func (r *Rule) crowded(scale Scale, t *Tally) cell.Steps {
	var room [1 + roster.MaxCells]int32
	beyond := room[:1+scale.cells]
	beyond[cell.Whole] = t.unplaced.beyond
	for place := 1; place <= scale.cells; place++ {
		beyond[place] = t.between(scale.firstIn(place), scale.firstIn(place+1)).beyond
	}
	opens, most := cell.None(scale.cells), slices.Max(beyond)
	for place, n := range beyond {
		if r.crowdsCell(n, most) {
			opens = opens.With(place, 0)
		}
	}
	return opens
}

// crowdsCell reports whether so many readings beyond the limit open a cell, given the most that any has.
func (r *Rule) crowdsCell(n, most int32) bool {
	return n > 0 && (lesserPart*n >= most || int(n) >= r.Count)
}

// centres returns, for each length that meets the rule, the cell that has most of its readings beyond the limit.
func (r *Rule) centres(scale Scale, t *Tally, beside Beside) cell.Steps {
	var westOf [cells + 1]int32
	for x := range cells {
		westOf[x+1] = westOf[x] + t.placed[x].beyond
	}
	opens := cell.None(scale.cells)
	openCentre := func(first, last int) {
		centre, most := cell.Whole, int32(0)
		for place := scale.placeOf(first); place <= scale.placeOf(last); place++ {
			if n := westOf[min(last+1, scale.firstIn(place+1))] - westOf[max(first, scale.firstIn(place))]; n > most {
				centre, most = place, n
			}
		}
		if _, open := opens.At(centre); !open {
			opens = opens.With(centre, 0)
		}
	}
	tallies := []*Tally{t}
	if fewCarried(t) {
		tallies = append(tallies, t.logged())
	}
	for _, counted := range tallies {
		for last := range r.lengthsWhere(counted, func(here, _ count) bool { return r.enough(here.beyond, here.all()) }) {
			openCentre(last+1-r.cells, last)
		}
	}
	// In a flood the cells at a border are open already, and the other side need not be counted.
	if !scale.allOpen(opens, 0, r.cells-1) && r.across(t, beside, -1) {
		openCentre(0, r.cells-1)
	}
	if !scale.allOpen(opens, cells-r.cells, cells-1) && r.across(t, beside, +1) {
		openCentre(cells-r.cells, cells-1)
	}
	if r.mayCrowd(t) && !fewCarried(t) {
		opens = opens.With(cell.Whole, 0)
	}
	return opens
}

// AtBorder returns the cell that is next to a border: the west one for a side of -1, the east one for +1.
func (s Scale) AtBorder(side int) int { return s.placeOf(depthOf(0, side)) }

// StepAcross returns the step that the cell at a border has, with the readings that adjoin it on the other side.
func (r *Rule) StepAcross(scale Scale, own, beside []Reading, side int) cell.Step {
	var worst cell.Worst
	add := func(h *Reading) { worst.Add(h.Sensor, r.sizeOf(certain(h, r.Below != nil))) }
	for i := range own {
		if h := &own[i]; h.Placed && scale.placeOf(int(h.X)) == scale.AtBorder(side) {
			add(h)
		}
	}
	for i := range beside {
		if h := &beside[i]; r.adjoins(h, -side) {
			add(h)
		}
	}
	return worst.Step(scale.limit)
}

// StepsOf returns some open cells, each at least at the step that a window shows, whether or not that meets the rule. A rise has no steps.
func (r *Rule) StepsOf(scale Scale, t *Tally, open cell.Steps) cell.Steps {
	if r.Rise != nil {
		return open
	}
	var worst [1 + roster.MaxCells]cell.Worst
	low, counts := r.Below != nil, cell.FirstStep(scale.limit)
	for i := range t.readings {
		h := &t.readings[i]
		if size := r.sizeOf(certain(h, low)); size >= counts && h.Placed {
			worst[scale.placeOf(int(h.X))].Add(h.Sensor, size)
		} else if size >= counts {
			worst[cell.Whole].Add(h.Sensor, size)
		}
	}
	for place, step := range open.Open() {
		if found := worst[place].Step(scale.limit); found > step {
			open = open.With(place, found)
		}
	}
	return open
}
