package ledger

import (
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
)

// Two windows cut a view's silences alike unless a silent sensor has a slot between their beginnings, or between their ends.
// A crowd's windows mostly have one length and end about now. So a view that is much used keeps one result, with its text.
// See journal/answers-with-gaps.md.

// A view keeps the result of its fourth cut, and then of every 64th. So windows that all differ pay for few.
const firstKept, keptEvery = 4, 64

// Fewer runs than fewestKept are cut in less time than a kept result takes to come from memory.
const fewestKept = 3

// cuttings is a table's state for that.
type cuttings struct {
	kept atomic.Pointer[cutting]
	made atomic.Uint32
}

// cutting is what cutInOrder returns for some windows, with no filter. It never changes.
type cutting struct {
	periods  run
	from, to phases
	bands    [2]int
	cuts     []excerpt.Cut
	slots    int
	text     excerpt.Cutting
}

// phases is first <= phase < end.
type phases struct{ first, end time.Duration }

func (p phases) contains(phase time.Duration) bool { return p.first <= phase && phase < p.end }

// phasesLike returns those at which the same runs' slots have been taken as at one.
func phasesLike(runs []excerpt.Silence, phase time.Duration) phases {
	of := func(i int) time.Duration { return time.Duration(runs[i].Phase) * time.Millisecond }
	like, taken := phases{math.MinInt64, math.MaxInt64}, sort.Search(len(runs), func(i int) bool { return of(i) > phase })
	if taken > 0 {
		like.first = of(taken - 1)
	}
	if taken < len(runs) {
		like.end = of(taken)
	}
	return like
}

func (c *cutting) serves(w *slotWindow, bands [2]int) bool {
	return c != nil && c.periods == w.periods && c.from.contains(w.fromPhase) && c.to.contains(w.toPhase) && c.bands == bands
}

// cutView is cutInOrder for the part's view. The caller must not change the cuts.
func (t *partBuilder) cutView() (source excerpt.Source, cuts []excerpt.Cut) {
	all, runs, window := &t.view.cuttings, t.view.Runs, t.gapWindow()
	source.Silences = &t.view.Silences
	if len(runs) < fewestKept || !t.Filter.IsZero() || window.SilentFrom != window.From {
		return source, t.cutInOrder(runs, &window)
	}
	w, bands := t.ledger.slotWindow(query.Instant(window.From), query.Instant(window.To)), [2]int{}
	if t.view.anyCarried {
		bands = [2]int{window.LowestBand, window.HighestBand}
	}
	if c := all.kept.Load(); c.serves(&w, bands) {
		source.Cutting, t.part.Silent = &c.text, c.slots
		return source, c.cuts
	}
	if cuts = t.cutInOrder(runs, &window); all.made.Add(1)%keptEvery == firstKept {
		all.kept.Store(&cutting{periods: w.periods, from: phasesLike(runs, w.fromPhase), to: phasesLike(runs, w.toPhase), bands: bands, cuts: slices.Clone(cuts), slots: t.part.Silent})
	}
	return source, cuts
}
