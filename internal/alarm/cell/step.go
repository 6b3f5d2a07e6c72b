package cell

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Size is a value in tenths, in its rule's direction: negated for a rule about low values. So a larger one is worse.
type Size int

// Step counts the halves of its limit by which a cell's third worst sensor is beyond that limit.
// Under a limit of 80 kPa, step 1 begins at 120 and step 2 at 160.
type Step int

// leastHalf keeps the steps apart under a limit near zero.
const leastHalf Size = 30

// Worst has the three worst sensors of a cell's window, each by its worst reading. Going by the third, two
// captured sensors cannot raise the step that a real flood must pass to ask. The zero Worst has none.
type Worst struct {
	marks [3]mark
	count int
}

type mark struct {
	sensor roster.SensorID
	size   Size
}

// Add takes one reading. For a band, the size is that of its near edge.
func (w *Worst) Add(sensor roster.SensorID, size Size) {
	at := slices.IndexFunc(w.marks[:w.count], func(m mark) bool { return m.sensor == sensor })
	switch {
	case at < 0 && w.count < len(w.marks):
		at = w.count
		w.count++
	case at < 0 && size > w.marks[w.count-1].size:
		at = w.count - 1
	case at < 0 || size <= w.marks[at].size:
		return
	}
	w.marks[at] = mark{sensor, size}
	slices.SortFunc(w.marks[:w.count], func(a, b mark) int { return cmp.Compare(b.size, a.size) })
}

// step is 0 for a cell with fewer than three sensors.
func (w *Worst) step(limit Size) Step {
	if w.count < len(w.marks) {
		return 0
	}
	half := max(leastHalf, limit/2, -limit/2)
	return Step(max(0, w.marks[w.count-1].size-limit) / half)
}
