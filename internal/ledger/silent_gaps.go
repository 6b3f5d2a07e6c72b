package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

// A part lists its silences in order of their first slots, which depend on where its window cuts them. They are kept in
// order of phase, so dealing them out by period sorts them. See journal/answers-with-gaps.md.

// silentGaps is a part's state for that.
type silentGaps struct {
	// viewed is set if all the part's silences are those of one view, in viewedFrom < time <= viewedTo. Otherwise silent has them.
	viewed               *view
	viewedFrom, viewedTo roster.Time
	silent               []silence
	cutRoom
}

// cutRoom is scratch space.
type cutRoom struct {
	runs, ordered []excerpt.Silence
	cuts, dealt   []excerpt.Cut
	// begins has the period of each of cuts, counted from the window's first.
	begins []roster.Period
	ends   []int32
}

// tabulate appends some silences in order of phase. It joins those that chunks cut in two.
func (t *partBuilder) tabulate(runs []excerpt.Silence, all []silence) []excerpt.Silence {
	runs = slices.Grow(runs, len(all))
	for i := range all {
		s := &all[i]
		runs = append(runs, excerpt.Silence{Sensor: int32(s.sensor), Phase: t.phaseOf(s.sensor), First: s.First, Last: s.Last, KM: s.km})
		if !s.placed {
			runs[len(runs)-1].KM = unplaced
		}
	}
	slices.SortFunc(runs, compareSilences)
	joined := runs[:0]
	for _, r := range runs {
		if last := len(joined) - 1; last >= 0 && joined[last].Sensor == r.Sensor && joined[last].Last+1 == r.First {
			joined[last].Last = r.Last
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// unplaced is the KM of a run whose sensor has yet to be looked for.
var unplaced = new(float64)

func (t *partBuilder) phaseOf(id roster.SensorID) int32 {
	return int32(t.ledger.plan.Phase(id).Milliseconds())
}

func compareSilences(a, b excerpt.Silence) int {
	switch {
	case a.Phase != b.Phase:
		return int(a.Phase - b.Phase)
	case a.Sensor != b.Sensor:
		return int(a.Sensor - b.Sensor)
	}
	return cmp.Compare(a.First, b.First)
}

// listSilences makes one gap of each run, among the part's other gaps, which are in order of time from firstGap on.
func (t *partBuilder) listSilences(firstGap int) {
	switch from := t.silentFrom(); {
	case from > t.To:
	case t.viewed != nil && len(t.viewed.listed.Runs) > 0:
		source, cuts := t.cutView(t.ledger.slotWindow(min(max(from, t.viewedFrom), t.viewedTo), t.viewedTo))
		if t.shared != nil && t.shared.TakesSilences {
			t.place(t.shared.AddSilences(source, cuts), firstGap)
		} else {
			t.cuts = append(t.cuts[:0], cuts...) // since others may have the same
			source.MergeInto(t.answer, t.place(t.cuts, firstGap))
		}
	case len(t.silent) > 0:
		t.runs = t.tabulate(t.runs[:0], t.silent)
		t.placeAll(t.runs)
		all := excerpt.Silences{Subregion: t.part.Subregion, Runs: t.runs}
		var cuts []excerpt.Cut
		cuts, t.part.Silent = t.cut(t.runs, t.ledger.slotWindow(from, t.To))
		all.MergeInto(t.answer, t.place(cuts, firstGap))
	}
}

// silentFrom returns the time after which a sensor may be called silent. It is not at a time whose history is still to be read. The part is then unavailable.
func (t *partBuilder) silentFrom() roster.Time {
	if t.Facts.Unlisted && t.Facts.UnreadIn(t.From, t.To) {
		return t.Facts.UnreadUntil
	}
	return t.From
}

func (t *partBuilder) placeAll(runs []excerpt.Silence) {
	t.ledger.mu.RLock()
	defer t.ledger.mu.RUnlock()
	t.places = locator{Ledger: t.ledger}
	for i := range runs {
		if r := &runs[i]; r.KM == unplaced {
			r.KM = t.places.lastKnown(roster.Slot{Sensor: roster.SensorID(r.Sensor), Period: r.First})
		}
	}
}

// place gives each cut its place among the answer's gaps.
func (t *partBuilder) place(cuts []excerpt.Cut, firstGap int) []excerpt.Cut {
	others, after := t.answer.Gaps, firstGap
	for i := range cuts {
		for after < len(others) && others[after].From <= cuts[i].From {
			after++
		}
		cuts[i].After = int32(after)
	}
	return cuts
}

// cut returns, in order of time, the wanted sensors' slots of some runs in a window, less the carried.
func (t *partBuilder) cut(runs []excerpt.Silence, w slotWindow) (_ []excerpt.Cut, slots int) {
	plan, carried, filtered := t.ledger.plan, t.carriedInOrder(), !t.Filter.IsZero()
	start, period := plan.Start.Stamp(), api.Time(plan.Period.Milliseconds())
	cuts, begins := t.cuts[:0], t.begins[:0]
	for i := range runs {
		r := &runs[i]
		if filtered && !t.Filter.Wants(roster.SensorID(r.Sensor)) {
			continue
		}
		for left := w.at(r.Phase).within(run{r.First, r.Last}); !left.empty(); {
			piece := left
			for len(carried) > 0 && compareSilences(carried[0], excerpt.Silence{Sensor: r.Sensor, Phase: r.Phase, First: left.First}) < 0 {
				carried = carried[1:]
			}
			if len(carried) > 0 && carried[0].Sensor == r.Sensor {
				piece.Last = min(piece.Last, carried[0].First-1)
			}
			if left.First = piece.Last + 2; !piece.empty() {
				first := start + api.Time(r.Phase)
				cuts = append(cuts, excerpt.Cut{From: first + api.Time(piece.First)*period, To: first + api.Time(piece.Last)*period, Sensor: r.Sensor, Run: int32(i)})
				begins, slots = append(begins, piece.First-w.periods.First), slots+int(piece.Last-piece.First)+1
			}
		}
	}
	t.cuts, t.begins = cuts, begins
	return t.deal(w.periods.Last - w.periods.First + 1), slots
}

// deal returns the cuts in order of time. The window has so many periods.
func (r *cutRoom) deal(periods roster.Period) []excerpt.Cut {
	if len(r.cuts) < 2 || periods > 32*roster.Period(len(r.cuts)) {
		slices.SortFunc(r.cuts, func(a, b excerpt.Cut) int { return cmp.Or(cmp.Compare(a.From, b.From), int(a.Run-b.Run)) })
		return r.cuts
	}
	ends, dealt := append(r.ends[:0], make([]int32, periods+1)...), slices.Grow(r.dealt[:0], len(r.cuts))[:len(r.cuts)]
	for _, p := range r.begins {
		ends[p+1]++
	}
	for p := range periods {
		ends[p+1] += ends[p]
	}
	for i, p := range r.begins {
		dealt[ends[p]] = r.cuts[i]
		ends[p]++
	}
	r.ends, r.dealt = ends, dealt
	return dealt
}

// carriedInOrder returns the slots that are listed as carried, in the order of a table.
func (t *partBuilder) carriedInOrder() []excerpt.Silence {
	if len(t.carried) == 0 {
		return nil
	}
	t.ordered = slices.Grow(t.ordered[:0], len(t.carried))
	slots := t.ordered[:len(t.carried)]
	// Phases are spread evenly, and each sensor's slots are in order already. So dealing them out by phase leaves little to sort.
	buckets := 1 << bits.Len(uint(len(slots)))
	shift := max(0, bits.Len64(uint64(t.ledger.plan.Period.Milliseconds()))-bits.Len(uint(len(slots))))
	t.ends = append(t.ends[:0], make([]int32, buckets+1)...)
	for _, slot := range t.carried {
		t.ends[t.phaseOf(slot.Sensor)>>shift+1]++
	}
	for i := range buckets {
		t.ends[i+1] += t.ends[i]
	}
	for _, slot := range t.carried {
		phase := t.phaseOf(slot.Sensor)
		end := &t.ends[phase>>shift]
		slots[*end] = excerpt.Silence{Sensor: int32(slot.Sensor), Phase: phase, First: slot.Period}
		*end++
	}
	var first int32
	for _, end := range t.ends {
		if end > first+1 {
			slices.SortFunc(slots[first:end], compareSilences)
		}
		first = end
	}
	return slots
}

// cutCarried takes the carried slots out of silent, for a caller that lists no gaps.
func (t *partBuilder) cutCarried() {
	if len(t.carried) == 0 {
		return
	}
	plan := t.ledger.plan
	t.runs, t.silent = t.tabulate(t.runs[:0], t.silent), t.silent[:0]
	cuts, _ := t.cut(t.runs, t.ledger.slotWindow(t.From, t.To))
	periodOf := func(at api.Time) roster.Period {
		return roster.Period(int64(at-plan.Start.Stamp()) / plan.Period.Milliseconds())
	}
	for _, c := range cuts {
		t.silent = append(t.silent, silence{sensor: roster.SensorID(c.Sensor), run: run{periodOf(c.From), periodOf(c.To)}})
	}
}
