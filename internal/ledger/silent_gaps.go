package ledger

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

// A part lists its silent and carried slots in order of time, which depends on where its window cuts them. They are kept in
// order of phase, so dealing them out by period sorts them. See journal/answers-with-gaps.md.

// Fewer runs than fewestForSheets cost less as a list.
const fewestForSheets = 8

// silentGaps is a part's state for that.
type silentGaps struct {
	// view is that of the present chunk, once that has needed one.
	view *gapView
	// silent and carried have what all the chunks have found, unless the part cutsView.
	silent  []silence
	carried []excerpt.Silence
	cutRoom
}

// cutRoom is scratch space.
type cutRoom struct {
	renewed     []silence
	runs        []excerpt.Silence
	cuts, dealt []excerpt.Cut
	// begins has the period of each of cuts, counted from the window's first.
	begins, ends []int32
}

// cutsView reports whether all the part's silent and carried slots are those of one view.
func (t *partBuilder) cutsView() bool { return t.whole && t.view != nil }

// unplaced is the KM of a run whose sensor has yet to be looked for.
const unplaced = excerpt.Nowhere - 1

// tabulate appends some silences in order. It joins those that chunks cut in two.
func (t *partBuilder) tabulate(runs []excerpt.Silence, all []silence) []excerpt.Silence {
	runs = slices.Grow(runs, len(all))
	for i := range all {
		s := &all[i]
		runs = append(runs, excerpt.Silence{Sensor: int32(s.sensor), Phase: t.phaseOf(s.sensor), First: s.First, Last: s.Last, KM: unplaced})
		if s.placed {
			runs[len(runs)-1].KM = kmOrNowhere(s.km)
		}
	}
	slices.SortFunc(runs, excerpt.CompareSilences)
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

func kmOrNowhere(km *float64) float64 {
	if km == nil {
		return excerpt.Nowhere
	}
	return *km
}

// withCarried adds the part's carried slots to a table of its silences.
func (t *partBuilder) withCarried(runs []excerpt.Silence) []excerpt.Silence {
	if runs = append(runs, t.carried...); len(t.carried) > 0 {
		slices.SortFunc(runs, excerpt.CompareSilences)
	}
	return runs
}

func (t *partBuilder) phaseOf(id roster.SensorID) int32 {
	return int32(t.ledger.plan.Phase(id).Milliseconds())
}

// lockAndPlace is placeAll for a caller that holds no lock.
func (t *partBuilder) lockAndPlace(runs []excerpt.Silence) {
	t.ledger.mu.RLock()
	defer t.ledger.mu.RUnlock()
	t.places = locator{Ledger: t.ledger}
	t.placeAll(runs)
}

// placeAll and placeRun find where the sensors were last known to be. The caller holds the read lock.
func (t *partBuilder) placeAll(runs []excerpt.Silence) {
	for i := range runs {
		if runs[i].KM == unplaced {
			t.placeRun(&runs[i])
		}
	}
}

func (t *partBuilder) placeRun(r *excerpt.Silence) {
	r.KM = kmOrNowhere(t.places.lastKnown(slotOfRun(r)))
}

// stampOf is Stamp, but keeps a time just before the epoch from becoming the epoch.
func stampOf(t roster.Time) api.Time {
	if t < 0 {
		return -1
	}
	return t.Stamp()
}

// silentFrom returns the time after which a sensor may be called silent. It is not at a time whose history is still to be read. The part is then unavailable.
func (t *partBuilder) silentFrom() roster.Time {
	if t.Facts.Unlisted && t.Facts.UnreadIn(t.From, t.To) {
		return t.Facts.UnreadUntil
	}
	return t.From
}

// gapWindow returns the part's.
func (t *partBuilder) gapWindow() api.GapWindow {
	silentFrom, scale := max(t.From, t.Deleted-1, t.silentFrom()), &t.ledger.plan.Scales[t.Kind]
	to := min(t.To, t.gapsUpTo())
	return api.GapWindow{From: stampOf(t.From), SilentFrom: stampOf(min(silentFrom, max(t.From, to))), To: stampOf(to),
		LowestBand: int(scale.Band(t.Values.Min)), HighestBand: int(scale.Band(t.Values.Max))}
}

func (t *partBuilder) cutter(w *api.GapWindow) excerpt.Cutter {
	c := excerpt.NewCutter(t.ledger.plan, w)
	c.Sensors = t.Filter.Sensors
	return c
}

// listSilences makes gaps of the silent and carried slots, among the part's other gaps, which are in order of time from firstGap on.
func (t *partBuilder) listSilences(firstGap int) {
	switch {
	case !t.cutsView():
		t.listFound(firstGap)
	case len(t.view.Runs) == 0:
	case (t.Sheets || t.CountGaps) && len(t.Filter.Sensors) == 0 && len(t.view.Runs) >= fewestForSheets:
		t.giveSheets()
	case t.shared != nil && t.shared.TakesSilences:
		t.place(t.shared.AddSilences(t.cutView()), firstGap)
	default:
		source, cuts := t.cutView()
		t.cuts = append(t.cuts[:0], cuts...) // since others may have the same
		source.MergeInto(t.answer, t.place(t.cuts, firstGap))
	}
}

// listFound is listSilences for those that the chunks have found.
func (t *partBuilder) listFound(firstGap int) {
	if len(t.silent)+len(t.carried) == 0 {
		return
	}
	// The gaps point into the table, so it cannot be scratch space.
	all := excerpt.Silences{Subregion: t.part.Subregion, Bands: t.ledger.bands[t.Kind], Runs: t.tabulate(nil, t.silent)}
	t.lockAndPlace(all.Runs)
	all.Runs = t.withCarried(all.Runs)
	all.MergeInto(t.answer, t.place(t.cutInOrder(all.Runs, new(t.gapWindow())), firstGap))
}

// giveSheets is listSilences for an asker that needs no list.
func (t *partBuilder) giveSheets() {
	a, part := t.answer, api.SheetedPart{Subregion: t.part.Subregion, GapWindow: t.gapWindow()}
	cuts := t.cut(t.view.Runs, &part.GapWindow)
	if part.Gaps = len(cuts); part.Gaps == 0 {
		return
	}
	for i := range cuts {
		part.Carried, a.Unlisted.Newest = part.Carried+int(flag(cuts[i].Carried)), max(a.Unlisted.Newest, cuts[i].To)
	}
	a.Unlisted.Sheeted, a.GapSheets = append(a.Unlisted.Sheeted, part), t.ledger.appendSheets(a.GapSheets, t.view.gapTable)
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

// cut returns the gaps of some runs in a window, in the order of the runs. It counts the part's silent slots.
func (t *partBuilder) cut(runs []excerpt.Silence, w *api.GapWindow) []excerpt.Cut {
	cutter := t.cutter(w)
	t.cuts, t.part.Silent = cutter.Append(t.cuts[:0], runs)
	return t.cuts
}

// cutInOrder is cut, in order of time.
func (t *partBuilder) cutInOrder(runs []excerpt.Silence, w *api.GapWindow) []excerpt.Cut {
	plan, cuts := t.ledger.plan, t.cut(runs, w)
	start, period := plan.Start.Stamp(), api.Time(plan.Period.Milliseconds())
	began := start + max(0, w.From-start)/period*period
	periods := (w.To-began)/period + 1
	if len(cuts) < 2 || periods > 32*api.Time(len(cuts)) {
		slices.SortFunc(cuts, func(a, b excerpt.Cut) int { return cmp.Or(cmp.Compare(a.From, b.From), int(a.Run-b.Run)) })
		return cuts
	}
	begins, ends, dealt := t.begins[:0], append(t.ends[:0], make([]int32, periods+1)...), slices.Grow(t.dealt[:0], len(cuts))[:len(cuts)]
	for i := range cuts {
		begins = append(begins, int32((cuts[i].From-began)/period))
		ends[begins[i]+1]++
	}
	for p := range periods {
		ends[p+1] += ends[p]
	}
	for i, p := range begins {
		dealt[ends[p]] = cuts[i]
		ends[p]++
	}
	t.begins, t.ends, t.dealt = begins, ends, dealt
	return dealt
}

// cutCarried takes the carried slots out of silent, for a caller that lists no gaps.
func (t *partBuilder) cutCarried() {
	if len(t.carried) == 0 {
		return
	}
	plan := t.ledger.plan
	t.runs, t.silent = t.withCarried(t.tabulate(t.runs[:0], t.silent)), t.silent[:0]
	cutter := t.cutter(&api.GapWindow{From: stampOf(t.From), SilentFrom: stampOf(t.From), To: stampOf(t.To), HighestBand: roster.MaxBands})
	t.cuts, _ = cutter.Append(t.cuts[:0], t.runs)
	periodOf := func(at api.Time) roster.Period {
		return roster.Period(int64(at-plan.Start.Stamp()) / plan.Period.Milliseconds())
	}
	for _, c := range t.cuts {
		if !c.Carried {
			t.silent = append(t.silent, silence{sensor: roster.SensorID(c.Sensor), run: run{periodOf(c.From), periodOf(c.To)}})
		}
	}
}
