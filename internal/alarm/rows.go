package alarm

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/proto/roster"
)

// Row is the cells of one of an episode's troubles.
//
// A danger has a row for each class and level, and a rule for action counts for both levels. So one that eases to
// a warning asks nobody, and one that then returns to action opens cells and asks. Other kinds have a row for each cause.
type Row struct {
	rowKey
	cell.Row
}

type rowKey struct {
	// Cause is a danger's class, or the cause of any other trouble. Level is 0 but for a danger.
	Cause string
	Level int
}

// name tells a row from all the others of a subregion, of any kind.
func (e *Episode) name(key rowKey) string {
	return strings.TrimSpace(strings.Join([]string{string(e.Kind), string(levels[key.Level]), key.Cause}, " "))
}

// Ask is a time at which cells asked for attention.
type Ask struct {
	At roster.Time
	// Cause and Level are those of the event that made it, and Cells are the ones that asked.
	Cause string
	Level int
	Cells cell.Steps
	Why   cell.Reason
}

// rows returns the keys of those that a finding holds open, the gravest last.
func (f *Finding) rows() (keys []rowKey) {
	if shownAs(f.Kind) != api.Danger {
		return []rowKey{{Cause: f.Cause}}
	}
	for level := range max(1, f.Level) {
		keys = append(keys, rowKey{f.Class, level + 1})
	}
	return keys
}

// steps returns what a finding says of the cells of a row that has some open already.
func (f *Finding) steps(open cell.Steps) cell.Steps {
	switch {
	case shownAs(f.Kind) != api.Danger:
		return f.Cells.With(cell.Whole, cell.Step(f.Level))
	case !f.Cells.Any():
		return f.Cells.With(cell.Whole, 0)
	case open.Join(f.Cells).Explains(): // readings with no place then tell of nothing new
		return f.Cells.Without(cell.Whole)
	}
	return f.Cells
}

// row returns one that the episode has had, or nil.
func (e *Episode) row(key rowKey) *Row {
	if i := slices.IndexFunc(e.Rows, func(r Row) bool { return r.rowKey == key }); i >= 0 {
		return &e.Rows[i]
	}
	return nil
}

// OpenCells returns the steps of a row that is open. That is a danger's class and level, or another trouble's cause and 0.
func (e *Episode) OpenCells(class string, level int) cell.Steps {
	if r := e.row(rowKey{class, level}); r != nil && r.Open() {
		return r.Standing()
	}
	return ""
}

// CellsOpenSince is OpenCells without those that have closed since some time, and opened again.
func (e *Episode) CellsOpenSince(class string, level int, t roster.Time) cell.Steps {
	if r := e.row(rowKey{class, level}); r != nil && r.Open() {
		return r.StandingSince(t)
	}
	return ""
}

// Calming returns the event that closes some cells of a danger's row, which were calm in the window that ends at judged.
func (e *Episode) Calming(now, judged roster.Time, class string, level int, cells cell.Steps) *Event {
	f := Finding{Kind: e.Kind, Class: class, Extent: Extent{Level: level}}
	return &Event{At: now, Step: Amend, Finding: f, Of: e.Opened, During: Span{From: judged, To: judged}, Calm: cells}
}

// Unshown returns those cells of a finding that have not been at its steps in any of the episodes. The finding is of the window that ends
// at some time, so a cell that was calm before then must have been so since. An earlier release's danger had no cells, and has shown all.
func (in Incident) Unshown(f *Finding, judged roster.Time) cell.Steps {
	keys, highest := f.rows(), cell.Steps("")
	for i := range in {
		if in[i].row(rowKey{"", f.Level}) != nil && f.Class != "" {
			return ""
		} else if r := in[i].row(keys[len(keys)-1]); r != nil {
			highest = highest.Join(r.ShownFor(judged))
		}
	}
	return f.steps(highest).Beyond(highest)
}

// WouldAsk reports whether a Raise of a finding would open a cell or raise a step.
func (e *Episode) WouldAsk(f *Finding) bool {
	return !f.Sequel && slices.ContainsFunc(f.rows(), func(key rowKey) bool {
		r := e.row(key)
		return r == nil || !r.Open() || f.steps(r.Standing()).Passes(r.Standing())
	})
}

// hasEased reports whether a silence that has been acknowledged is now at most half as large as it has been, and at lower steps.
func (e *Episode) hasEased(f *Finding) bool {
	return f.Kind == api.Silence && 2*f.Size <= e.sum.largest && e.Answered() && e.OpenCells(f.Cause, 0).Passes(f.steps(""))
}

// raiseCells takes those of a Raise, and reports whether any asks.
func (e *Episode) raiseCells(ev *Event) (asks bool) {
	if ev.Sequel {
		return false
	}
	anew := e.askedAgainEarlier(ev)
	ask := Ask{At: ev.At, Cause: ev.Cause, Level: ev.Level}
	for _, key := range ev.rows() {
		if e.row(key) == nil {
			e.Rows = append(e.Rows, Row{rowKey: key})
		}
		r := e.row(key)
		if r.Closed = r.Closed || anew; ev.Eased && r.Open() && !r.Asks() {
			r.Ease(ev.At, ev.steps(""))
		}
		found := ev.steps(e.OpenCells(key.Cause, key.Level))
		if ev.Renewal && r.Open() {
			found = r.WithoutCalm(found.Within(ev.Cells))
		}
		if ask.add(r.Raise(ev.At, found)); ev.Reminder != 0 && r.Remind(ev.Reminder) {
			ask.add(r.Standing(), cell.Reminder)
		}
	}
	return e.noteAsk(ask)
}

// amendCells takes the steps, the reminder or the calm of an Amend. Only open rows take any.
func (e *Episode) amendCells(ev *Event) {
	ask := Ask{At: ev.At, Level: ev.Level}
	for i := range e.Rows {
		switch r := &e.Rows[i]; {
		case !r.Open() || !e.Open():
		case ev.Reminder != 0 && r.Remind(ev.Reminder):
			ask.add(r.Standing(), cell.Reminder)
		case ev.Calm != "" && r.rowKey == rowKey{ev.Class, ev.Level}:
			r.Calm(ev.Judged(), ev.Calm)
		case ev.Cells != "" && slices.Contains(ev.rows(), r.rowKey):
			ask.add(r.Raise(ev.At, ev.steps(r.Standing())))
		}
	}
	e.noteAsk(ask)
}

func (a *Ask) add(news cell.Steps, why cell.Reason) {
	if why != cell.DoesNotAsk {
		a.Cells, a.Why = a.Cells.Join(news), max(a.Why, why)
	}
}

func (e *Episode) noteAsk(a Ask) (asks bool) {
	if asks = a.Why != cell.DoesNotAsk; asks {
		e.Asks = append(e.Asks, a)
	}
	return asks
}

// closeRows closes those that no finding holds open. A late danger is over already, so its rows stay as they were found.
func (e *Episode) closeRows() {
	for i := range e.Rows {
		r := &e.Rows[i]
		held := slices.ContainsFunc(e.Standing, func(f Finding) bool { return slices.Contains(f.rows(), r.rowKey) })
		r.Closed = r.Closed || !held && e.Kind != LateDanger
	}
}

func (e *Episode) acknowledgeCells(ev *Event) {
	for i := range e.Rows {
		r := &e.Rows[i]
		if ev.coversEarlier(r) {
			r.Acknowledge(r.Show())
		}
		for _, shown := range ev.Shown {
			if shown.Cause == e.name(r.rowKey) {
				r.Acknowledge(cell.Shown{Generation: shown.At, Steps: shown.Cells, Reminded: shown.Reminded})
			}
		}
	}
}

// Answered reports whether operators have acknowledged or cleared all that the episode has asked.
func (e *Episode) Answered() bool {
	return !slices.ContainsFunc(e.Rows, func(r Row) bool { return r.Asks() })
}

// lastAsk returns the latest. Every episode has at least its first.
func (e *Episode) lastAsk() Ask { return e.Asks[len(e.Asks)-1] }

// AskedAt returns when the episode last asked for attention.
func (e *Episode) AskedAt() roster.Time { return e.lastAsk().At }

// LastReminder returns when one last fell due. That is at the multiples of remind since the network began
// or was restored, so that a flood of a thousand cells reminds once and not a thousand times.
func LastReminder(now, began roster.Time, remind time.Duration) roster.Time {
	return now.Add(-now.Sub(began) % remind)
}

// Reminder returns the event by which an open episode asks again for the one that fell due at some time, or nil if it need not.
func (e *Episode) Reminder(now, due roster.Time) *Event {
	if !slices.ContainsFunc(e.Rows, func(r Row) bool { return r.Open() && r.Opened < due && r.Reminded != due }) {
		return nil
	}
	return &Event{At: now, Step: Amend, Finding: Finding{Kind: e.Kind}, Of: e.Opened, Reminder: due}
}

// cellRuns returns the cells of a danger or a silence that are open or ask, from the west.
func (in Incident) cellRuns(closed bool) []api.CellRun {
	var all []api.CellRun
	for i := range in {
		all = append(all, in[i].cells(closed)...)
	}
	return JoinCells(all)
}

// JoinCells sorts single cells from the west, keeps the worse of each, and joins like ones that lie side by side.
func JoinCells(all []api.CellRun) (runs []api.CellRun) {
	slices.SortStableFunc(all, func(a, b api.CellRun) int {
		if a.Unplaced != b.Unplaced { // those come last
			return map[bool]int{true: 1, false: -1}[a.Unplaced]
		}
		return cmp.Or(cmp.Compare(a.KM.From, b.KM.From), cmp.Compare(a.KM.To, b.KM.To))
	})
	for _, c := range all {
		if n := len(runs); n > 0 && runs[n-1].KM == c.KM && runs[n-1].Unplaced == c.Unplaced {
			runs[n-1] = worseOf(runs[n-1], c)
		} else {
			runs = append(runs, c)
		}
	}
	joined := runs[:0]
	for _, c := range runs {
		if n := len(joined) - 1; n >= 0 && joined[n].KM.To == c.KM.From && (api.CellRun{KM: c.KM, Level: joined[n].Level, Step: joined[n].Step, Asks: joined[n].Asks, Unplaced: joined[n].Unplaced}) == c {
			joined[n].KM.To = c.KM.To
		} else {
			joined = append(joined, c)
		}
	}
	return joined
}

func worseOf(a, b api.CellRun) api.CellRun {
	a.Level = levels[max(slices.Index(levels, a.Level), slices.Index(levels, b.Level))]
	a.Step, a.Asks = max(a.Step, b.Step), a.Asks || b.Asks
	return a
}

// cells returns a run for each cell of each row that is open or asks, or for all once the alarm has closed.
func (e *Episode) cells(ever bool) (all []api.CellRun) {
	if e.sum.along == (api.KMRange{}) {
		return nil
	}
	for i := range e.Rows {
		r := &e.Rows[i]
		asking, standing := r.Asking(), r.Standing()
		for place, step := range r.Steps.Open() {
			_, stands := standing.At(place)
			stands = ever || stands && r.Open() && e.Open()
			c := api.CellRun{KM: e.lengthOf(place, r.Steps), Step: int(step), Unplaced: place == cell.Whole}
			if _, c.Asks = asking.At(place); stands {
				c.Level = levels[r.Level]
			}
			// Once a row has places, its whole subregion is news only while it asks. That of a silence has no share for a step.
			if c.Unplaced && (ever && r.Steps[1:].Any() || standing[1:].Any()) && (!c.Asks || e.Kind == api.Silence) {
				continue
			} else if c.Unplaced && e.Kind == api.Silence {
				c.Step = 0
			}
			if stands || c.Asks {
				all = append(all, c)
			}
		}
	}
	return all
}

// lengthOf returns that of one place in a row, to the metre.
func (e *Episode) lengthOf(place int, row cell.Steps) api.KMRange {
	along := e.sum.along
	if place == cell.Whole {
		return along
	}
	border := func(n int) float64 {
		return metres(along.From + (along.To-along.From)*float64(n)/float64(len(row)-1))
	}
	return api.KMRange{From: border(place - 1), To: border(place)}
}
