package cell

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// Cell is the state of one place at one level. The zero Cell is closed.
type Cell struct {
	// Generation is the end of the window in which it opened.
	Generation roster.Time
	Step       Step
	// calmSince is when every rule of its level began to be known to have ceased, or 0.
	calmSince roster.Time
}

// Open reports whether the danger stands.
func (c Cell) Open() bool { return c.Generation != 0 }

// Shown is what an acknowledgement says of one cell. The zero Shown covers nothing.
type Shown struct {
	Generation roster.Time
	Step       Step
	// At is the end of the last window that had been judged.
	At roster.Time
}

// Show returns what an operator who sees the cell at a given time acknowledges.
func (c Cell) Show(at roster.Time) Shown { return Shown{c.Generation, c.Step, at} }

// Reason is why a cell asks.
type Reason int

// The reasons.
const (
	DoesNotAsk Reason = iota
	Opened
	Rose
	Reminder
)

// Asks says whether the cell wants an acknowledgement, given its latest.
//
// Reminders fall due at the multiples of remind, so that a flood of a thousand cells reminds once and not a thousand times.
func (c Cell) Asks(shown Shown, now roster.Time, remind time.Duration) Reason {
	switch {
	case !c.Open():
		return DoesNotAsk
	case c.Generation != shown.Generation:
		return Opened
	case c.Step > shown.Step:
		return Rose
	case now/roster.Time(remind) > shown.At/roster.Time(remind):
		return Reminder
	}
	return DoesNotAsk
}

// finding is what one window says of one cell.
type finding int

const (
	unknown finding = iota
	met
	calm
)

// next returns the cell after the window that ends at a given time. It closes once it has been calm for calmFor.
func (c Cell) next(end roster.Time, found finding, step Step, calmFor time.Duration) Cell {
	switch {
	case !c.Open() && found == met:
		return Cell{Generation: end, Step: step}
	case !c.Open():
		return c
	}
	// Readings that are known raise the step even while no rule is met.
	c.Step = max(c.Step, step)
	switch {
	case found != calm:
		c.calmSince = 0
	case c.calmSince == 0:
		c.calmSince = end
	case end.Sub(c.calmSince) >= calmFor:
		return Cell{}
	}
	return c
}
