package cell

import (
	"math"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// A cell is about cellLength metres, unless a subregion would then have more than mostCells.
const cellLength, mostCells = 100, 32

// Count returns how many cells lie along a subregion of some length in metres. Stored states depend on it.
func Count(length float64) int { return int(min(max(1, math.Round(length/cellLength)), mostCells)) }

// Row is one subregion's cells for one class of danger, in the order of Verdict.Places. The zero Row is all closed.
//
// Each level has cells of its own, and a rule for action counts for both. So a danger that eases to a warning asks
// nobody, and one that then returns to action opens a cell and asks.
type Row struct{ Warning, Action []Cell }

// Next returns the row after the window that ends at a given time. It needs a verdict from every rule of the class
// that is in force, or that opened a cell which is still open. A cell closes once it has been calm for calmFor.
func (r Row) Next(end roster.Time, verdicts []Verdict, calmFor time.Duration) Row {
	if len(verdicts) == 0 {
		return r
	}
	var forAction []Verdict
	for _, v := range verdicts {
		if v.Level == api.LevelAction {
			forAction = append(forAction, v)
		}
	}
	w := window{end: end, calmFor: calmFor, widest: widestOf(verdicts)}
	return Row{Warning: w.advance(r.Warning, verdicts), Action: w.advance(r.Action, forAction)}
}

// widestOf returns the verdict that sees the most: of those with the nearest limit, the one with the most readings.
func widestOf(verdicts []Verdict) *Verdict {
	heard := func(v *Verdict) (sum int) {
		for _, place := range v.Places {
			sum += place.Heard
		}
		return sum
	}
	widest := &verdicts[0]
	for i := range verdicts {
		v := &verdicts[i]
		if v.Limit < widest.Limit || v.Limit == widest.Limit && heard(v) > heard(widest) {
			widest = v
		}
	}
	return widest
}

// window is what both levels share.
type window struct {
	end     roster.Time
	calmFor time.Duration
	// widest gives the steps, and says which cells are heard.
	widest *Verdict
}

// advance returns the cells of one level, given that level's rules.
func (w window) advance(cells []Cell, verdicts []Verdict) []Cell {
	next := make([]Cell, len(w.widest.Places))
	copy(next, cells)
	for i, found := range w.findings(verdicts) {
		var step Step
		if w.widest.Extent != Mean {
			step = w.widest.Places[i].Worst.step(w.widest.Limit)
		}
		next[i] = next[i].next(w.end, found, step, w.calmFor)
	}
	return next
}

// findings calls a cell calm only if every rule has ceased, and the cell itself is heard. Its sensors may have drowned.
func (w window) findings(verdicts []Verdict) []finding {
	findings := make([]finding, len(w.widest.Places))
	ceased := len(verdicts) > 0
	for _, v := range verdicts {
		ceased = ceased && v.Ceased
		for i, opens := range v.opens() {
			if opens {
				findings[i] = met
			}
		}
	}
	if !ceased {
		return findings
	}
	unplaced := len(findings) - 1
	for i, place := range w.widest.Places {
		if place.Heard > 0 || i == unplaced {
			findings[i] = calm
		}
	}
	return findings
}
