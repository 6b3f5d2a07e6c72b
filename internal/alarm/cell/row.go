package cell

import "example.com/levee/internal/proto/roster"

// Row is the cells of one trouble in one subregion. The zero Row has never opened.
type Row struct {
	// Opened is when it last did. Generation is the same, or when a cell that had closed by itself last opened again.
	Opened, Generation roster.Time
	// Steps are those of each cell's latest generation. They stay once it has closed, since it asks until somebody has seen them.
	Steps  Steps
	Closed bool
	// Reminded is when its latest reminder fell due, or 0.
	Reminded roster.Time
	// Highest has each cell's worst step in any generation, and sinceLull that since it last closed by itself.
	Highest, sinceLull Steps
	// lulls has one for each place, or is shorter.
	lulls []lull
	// acknowledged sums up the acknowledgements of this generation.
	acknowledged Shown
}

// Shown is what an acknowledgement says of a row. The zero Shown covers nothing.
type Shown struct {
	Generation roster.Time
	Steps      Steps
	Reminded   roster.Time
}

// Reason is why a row asks.
type Reason int

// The reasons. Opened and Spread both open cells: the first of the row, and further ones.
const (
	DoesNotAsk Reason = iota
	Reminder
	Rose
	Spread
	Opened
)

// Open reports whether the trouble stands.
func (r *Row) Open() bool { return r.Steps != "" && !r.Closed }

// Raise takes the steps that were found at some time. It returns the cells that ask for that, and why.
func (r *Row) Raise(at roster.Time, found Steps) (news Steps, why Reason) {
	r.Highest, r.sinceLull = r.Highest.Join(found), r.sinceLull.Join(found)
	r.endLulls(at, found)
	if !r.Open() {
		*r = Row{Opened: at, Generation: at, Steps: found, Highest: r.Highest, sinceLull: r.sinceLull, lulls: r.lulls}
		return found, Opened
	}
	news = found.Beyond(r.Steps)
	for place := range news.Open() {
		if _, was := r.Steps.At(place); was {
			why = max(why, Rose)
		} else {
			why = Spread
		}
	}
	r.Steps = r.Steps.Join(found)
	return news, why
}

// Ease begins a generation with the lower steps that were found at some time, and asks nobody. The row must not be asking.
// It is for a trouble that is known to have left some of its cells, so that its return there asks.
func (r *Row) Ease(at roster.Time, found Steps) {
	r.Opened, r.Generation, r.Steps = at, at, found.Within(r.Steps)
	r.acknowledged.Steps = r.Steps
}

// Remind takes a reminder, and reports whether the row asks for it. Each replica may give the same one.
func (r *Row) Remind(due roster.Time) (asks bool) {
	if asks = r.Open() && r.Reminded != due; asks {
		r.Reminded = due
	}
	return asks
}

// Show returns what an operator who sees the row now acknowledges: the cells that stand or ask.
func (r *Row) Show() Shown { return Shown{r.Generation, r.Standing().Join(r.Asking()), r.Reminded} }

// Acknowledge takes what an operator was shown. A replica that found the same trouble a moment later shows a later
// generation, until it has the other's record. One from before the row, or a cell, last opened covers nothing of that.
func (r *Row) Acknowledge(shown Shown) {
	if shown.Generation < r.Opened {
		return
	}
	covered := r.without(shown.Steps, func(l lull) bool { return shown.Generation < l.generation })
	r.acknowledged.Steps = r.acknowledged.Steps.Join(covered)
	if shown.Reminded == r.Reminded {
		r.acknowledged.Reminded = r.Reminded
	}
}

// Asking returns the cells that want an acknowledgement.
func (r *Row) Asking() Steps {
	asking := r.Steps.Beyond(r.acknowledged.Steps)
	if r.Reminded != r.acknowledged.Reminded {
		return asking.Join(r.Standing())
	}
	return asking
}

// Asks reports whether any does.
func (r *Row) Asks() bool {
	return r.Reminded != r.acknowledged.Reminded || r.Steps.Passes(r.acknowledged.Steps)
}
