package cell

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Size is a value in tenths, in its rule's direction: negated for a rule about low values. So a larger one is worse.
type Size int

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

// Step counts the halves of a limit by which the third worst sensor is beyond that limit. Under a limit
// of 80 kPa, step 1 begins at 120 and step 2 at 160. It is 0 for a cell with fewer than three sensors.
func (w *Worst) Step(limit Size) Step {
	if w.count < len(w.marks) {
		return 0
	}
	return Step(max(0, w.marks[w.count-1].size-limit) / (FirstStep(limit) - limit))
}

// FirstStep returns the size at which step 1 begins.
func FirstStep(limit Size) Size { return limit + max(leastHalf, limit/2, -limit/2) }
