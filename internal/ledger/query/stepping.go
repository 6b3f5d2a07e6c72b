package query

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Stepping is how a series divides its window, and what it counts as over the limit.
type Stepping struct {
	// Periods is the length of a step. Steps count from the network's start, so
	// that a sealed period lies in one and its totals will do.
	Periods roster.Period
	Normal  roster.Range
	// LabelAs, unless it is 0, gives each trend the label that it would have with steps of that length.
	LabelAs roster.Period `json:",omitzero"`
}

// Span returns the numbers of the steps that have a share of from < time <= to.
func (st Stepping) Span(plan *roster.Plan, from, to roster.Time) (first, last int) {
	at := func(t roster.Time) int { return int(max(0, plan.PeriodAt(t)) / st.Periods) }
	return at(from.Add(time.Millisecond)), at(to)
}

// Count returns how many steps a window has.
func (st Stepping) Count(plan *roster.Plan, from, to roster.Time) int {
	first, last := st.Span(plan, from, to)
	return last - first + 1
}

// Steps returns a window's steps, with nothing in them but their times.
func (st Stepping) Steps(plan *roster.Plan, from, to roster.Time) []api.Step {
	first, last := st.Span(plan, from, to)
	steps := make([]api.Step, last-first+1)
	for i := range steps {
		steps[i].From = plan.PeriodStart(roster.Period(first+i)*st.Periods).Stamp() - 1
		steps[i].To = plan.PeriodStart(roster.Period(first+i+1)*st.Periods).Stamp() - 1
	}
	steps[0].From, steps[len(steps)-1].To = from.Stamp(), to.Stamp()
	return steps
}
