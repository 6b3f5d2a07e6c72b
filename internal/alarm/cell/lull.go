package cell

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// lull is the last time that a cell closed by itself, while its row stayed open. The zero lull is none.
type lull struct {
	// began is the end of the window that showed the cell to be calm.
	began roster.Time
	// lasts says that it has not opened since.
	lasts bool
	// generation is when the cell last opened after a lull, whether this one or an earlier, or 0.
	generation roster.Time
}

func (r *Row) lullAt(place int) lull {
	if place < len(r.lulls) {
		return r.lulls[place]
	}
	return lull{}
}

// setLull changes a copy of the list, which copies of the row share.
func (r *Row) setLull(place int, l lull) {
	lulls := slices.Concat(r.lulls, make([]lull, max(0, place+1-len(r.lulls))))
	lulls[place] = l
	r.lulls = lulls
}

// without returns some steps, with those cells closed whose lull passes a test.
func (r *Row) without(steps Steps, test func(lull) bool) Steps {
	for place, l := range r.lulls {
		if test(l) {
			steps = steps.Without(place)
		}
	}
	return steps
}

// WithoutCalm returns some steps, less the cells that have closed by themselves and not opened again.
func (r *Row) WithoutCalm(steps Steps) Steps {
	return r.without(steps, func(l lull) bool { return l.lasts })
}

// Standing returns the cells that are open, or were when the row closed.
func (r *Row) Standing() Steps { return r.WithoutCalm(r.Steps) }

// StandingSince returns those of them that have not closed since some time.
func (r *Row) StandingSince(t roster.Time) Steps {
	return r.without(r.Standing(), func(l lull) bool { return l.began != 0 && l.began >= t })
}

// Calm closes some cells, which the window that ends at some time has shown to be calm. One that asks goes on asking.
func (r *Row) Calm(judged roster.Time, cells Steps) {
	for place := range cells.Within(r.Standing()).Open() {
		r.setLull(place, lull{began: judged, lasts: true, generation: r.lullAt(place).generation})
		r.sinceLull = r.sinceLull.Without(place)
	}
}

// endLulls begins a generation for each calm cell that is found again. Nothing of its last one counts for it.
func (r *Row) endLulls(at roster.Time, found Steps) {
	for place := range found.Open() {
		if l := r.lullAt(place); l.lasts {
			r.setLull(place, lull{began: l.began, generation: at})
			r.Generation, r.Steps, r.acknowledged.Steps = at, r.Steps.Without(place), r.acknowledged.Steps.Without(place)
		}
	}
}

// ShownFor returns the steps that have asked, for readings that come late and are of the window that ends at some time.
// What a cell had before it last closed does not count for a window after that.
func (r *Row) ShownFor(t roster.Time) Steps {
	return r.without(r.Highest, func(l lull) bool { return l.began != 0 && l.began < t }).Join(r.sinceLull)
}
