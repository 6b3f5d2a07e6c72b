package query

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Stepping is how a series divides its window, and what it counts as over the limit.
type Stepping struct {
	// Periods is the length of a step. Steps count from the network's start, so
	// that a sealed period lies in one and its totals will do.
	Periods roster.Period
	// Ends, if set, has the last time of each step instead, and Periods is only about their length.
	// They reach the window's end, and ascend by a period or more. So at most one of them cuts any period in two.
	Ends   []roster.Time `json:",omitempty"`
	Normal roster.Range
	// LabelAs, if set, gives each trend the label that it would have with those steps.
	LabelAs *Stepping `json:",omitempty"`
}

// OneStep returns the stepping that divides no window.
func OneStep(normal roster.Range) Stepping {
	return Stepping{Periods: roster.MaxPeriods, Normal: normal}
}

// At returns the number of the step that holds a time.
func (st *Stepping) At(plan *roster.Plan, t roster.Time) int {
	if st.Ends == nil {
		return int(max(0, plan.PeriodAt(t)) / st.Periods)
	}
	step, _ := slices.BinarySearch(st.Ends, t)
	return step
}

// End returns the last time of a step. That of step -1 is before the window.
func (st *Stepping) End(plan *roster.Plan, step int) roster.Time {
	switch {
	case st.Ends == nil:
		return plan.PeriodStart(roster.Period(step+1) * st.Periods).Add(-time.Millisecond)
	case step < 0:
		return 0
	}
	return st.Ends[step]
}

// Span returns the numbers of the steps that have a share of from < time <= to.
func (st *Stepping) Span(plan *roster.Plan, from, to roster.Time) (first, last int) {
	return st.At(plan, from.Add(time.Millisecond)), st.At(plan, to)
}

// Count returns how many steps a window has.
func (st *Stepping) Count(plan *roster.Plan, from, to roster.Time) int {
	first, last := st.Span(plan, from, to)
	return last - first + 1
}

// Steps returns a window's steps, with nothing in them but their times.
func (st *Stepping) Steps(plan *roster.Plan, from, to roster.Time) []api.Step {
	first, last := st.Span(plan, from, to)
	steps := make([]api.Step, last-first+1)
	for i := range steps {
		steps[i].From, steps[i].To = st.End(plan, first+i-1).Stamp(), st.End(plan, first+i).Stamp()
	}
	steps[0].From, steps[len(steps)-1].To = from.Stamp(), to.Stamp()
	return steps
}

// Valid reports whether a stepping that another process has sent divides a window that ends at some time.
func (st *Stepping) Valid(to roster.Time) bool {
	reaches := st.Ends == nil || len(st.Ends) > 0 && st.Ends[len(st.Ends)-1] >= to
	return st.Periods >= 1 && reaches && (st.LabelAs == nil || st.LabelAs.Valid(to))
}
