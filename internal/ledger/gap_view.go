package ledger

import (
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
)

// An outage leaves a subregion hundreds of silent and carried slots, and there is news of one or another of its sensors ten times a second.
// What is known of a sensor's slots depends on no other sensor. So the period is divided into beats, news marks the beat of its sensor's
// phase, and a view is brought up to date by looking again at the sensors of the marked beats alone. See journal/gaps-once.md.
//
// Invariant: each of a view's beats is used only while nothing has changed that bears on a sensor of that beat.

const (
	// A period has so many beats. A sheet has the runs of beatsOfASheet.
	beats, beatsOfASheet = 64, 4
	// Every query goes through the whole of a view. So one whose window is longer than shortView has a view apart from the others'.
	shortView = 20 * time.Minute
)

// beatSet has a bit for each.
type beatSet uint64

const allBeats = ^beatSet(0)

func (set beatSet) has(beat uint8) bool { return set>>beat&1 != 0 }

// beatAt returns the beat of a phase, which is in milliseconds.
func (l *Ledger) beatAt(phase int64) uint8 {
	return uint8(phase * beats / l.plan.Period.Milliseconds())
}

func (l *Ledger) beatOf(id roster.SensorID) uint8 { return l.beatAt(l.plan.Phase(id).Milliseconds()) }

// firstPhaseOf returns a beat's, or the period's length for the beat after the last.
func (l *Ledger) firstPhaseOf(beat int) int32 {
	return int32((int64(beat)*l.plan.Period.Milliseconds() + beats - 1) / beats)
}

// phasesOf yields the first phase and the end of each run of beats in a set.
func (l *Ledger) phasesOf(set beatSet) func(yield func(first, end int32) bool) {
	return func(yield func(first, end int32) bool) {
		for left := uint64(set); left != 0; {
			first := bits.TrailingZeros64(left)
			length := bits.TrailingZeros64(^(left >> first))
			if !yield(l.firstPhaseOf(first), l.firstPhaseOf(first+length)) {
				return
			}
			left &^= (1<<length - 1) << first
		}
	}
}

// beatsBetween returns those in which a slot may be taken in from < time <= to.
func (l *Ledger) beatsBetween(from, to roster.Time) beatSet {
	switch {
	case to <= from:
		return 0
	case from < l.plan.Start || to.Sub(from) > l.plan.Period/2:
		return allBeats
	}
	beat := func(t roster.Time) int { return int(l.beatAt((t.Sub(l.plan.Start) % l.plan.Period).Milliseconds())) }
	first, last := beat(from), beat(to)
	return beatSet(bits.RotateLeft64(1<<((last-first+beats)%beats+1)-1, first))
}

// gapViews holds those of one subregion and kind. Readers make them under the read lock.
type gapViews struct {
	// news counts the changes to the sensors that can reach the subregion, and newsAt has that count as of each beat's last.
	news        uint32
	short, long atomic.Pointer[gapView]
	newsAt      [beats]uint32
}

func (all *gapViews) mark(beat uint8) {
	all.news++
	all.newsAt[beat] = all.news
}

// markedSince returns the beats of which there has been news since the count had some value.
func (all *gapViews) markedSince(news uint32) (marked beatSet) {
	for beat, at := range &all.newsAt {
		if at > news {
			marked |= 1 << beat
		}
	}
	return marked
}

// gapView has a subregion's silent and excused slots in since < time <= until, and its carried ones at any time after since. It never changes.
type gapView struct {
	epoch        uint64
	news         uint32
	since, until roster.Time
	excused      []silence
	disputes     []dispute
	*gapTable
}

// gapTable is a view's silent and carried slots. Views share one for as long as those stay the same, and with it all that has been made of them.
type gapTable struct {
	excerpt.Silences
	anyCarried bool
	cuttings   cuttings
	// sheets are nil until they are wanted. One with no run is the zero Sheet.
	sheets [beats / beatsOfASheet]atomic.Pointer[sheet.Sheet]
}

var emptyTable gapTable

// viewOf returns a view of the part that covers from < time <= to, or nil if that begins too long ago. The caller holds the read lock.
func (t *partBuilder) viewOf(from, to roster.Time) *gapView {
	if from < t.Watermark.Add(-Recent) {
		return nil
	}
	l, all := t.ledger, &t.ledger.viewsOf(t.part.Subregion, t.Kind).gaps
	from, to = min(from, t.Watermark), min(to, t.Watermark)
	place := &all.short
	old := place.Load()
	if old.stretchedTo(from, to) > shortView {
		place = &all.long
		old = place.Load()
	}
	if old != nil && old.epoch == l.mu.epoch && old.news == all.news && old.since <= from && to <= old.until {
		return old
	}
	v, stale := &gapView{epoch: l.mu.epoch, news: all.news, since: from, until: to.Add(viewAhead), gapTable: &emptyTable}, allBeats
	// Those who used the old one will soon ask again. A checkpoint forgets them.
	if old != nil && old.stretchedTo(from, to) <= 2*Recent {
		v.since, v.excused, v.disputes, v.gapTable = min(from, old.since), old.excused, old.disputes, old.gapTable
		if to <= old.until {
			v.until = old.until
		}
		if old.epoch == v.epoch && old.since == v.since {
			stale = all.markedSince(old.news) | l.beatsBetween(old.until, v.until)
		}
	}
	t.renew(v, stale)
	place.Store(v)
	return v
}

// stretchedTo returns the length of a window together with the view's, if there is one.
func (v *gapView) stretchedTo(from, to roster.Time) time.Duration {
	if v == nil {
		return to.Sub(from)
	}
	return max(to, v.until).Sub(min(from, v.since))
}

// renew replaces what a view has of some beats. Nobody else has the view yet, but others may have its lists.
func (t *partBuilder) renew(v *gapView, stale beatSet) {
	l, s := t.ledger, t.part.Subregion
	v.excused = l.excusedSilences(nil, s, t.Kind, v.since, v.until)

	t.renewed = l.silencesIn(t.renewed[:0], l.reachable, stale, s, t.Kind, v.since, v.until)
	runs := t.tabulate(t.runs[:0], t.renewed)
	disputes := slices.DeleteFunc(slices.Clone(v.disputes), func(d dispute) bool { return stale.has(l.beatOf(d.Sensor)) })
	runs, v.disputes = t.appendCarriedNear(runs, disputes, stale, run{l.plan.PeriodAt(v.since), roster.MaxPeriods})
	t.placeAll(runs)
	slices.SortFunc(runs, excerpt.CompareSilences)
	t.runs, v.gapTable = runs, t.replaceRuns(v.gapTable, stale, runs)
}

// replaceRuns returns a table that has the runs of an old one, but for those of some beats. If the given runs are the same as those, that is the old one.
func (t *partBuilder) replaceRuns(old *gapTable, stale beatSet, runs []excerpt.Silence) *gapTable {
	l, length, changed := t.ledger, len(old.Runs)+len(runs), beatSet(0)
	for left := stale; left != 0 && length > 0; left &= left - 1 {
		beat := bits.TrailingZeros64(uint64(left))
		first, end := l.firstPhaseOf(beat), l.firstPhaseOf(beat+1)
		before := inPhases(old.Runs, first, end)
		if length -= len(before); !slices.Equal(before, inPhases(runs, first, end)) {
			changed |= 1 << beat
		}
	}
	switch {
	case length == 0:
		return &emptyTable
	case changed == 0:
		return old
	}
	table := &gapTable{Silences: excerpt.Silences{Subregion: t.part.Subregion, Bands: l.bands[t.Kind], Runs: make([]excerpt.Silence, 0, length)}}
	kept := int32(0)
	for first, end := range l.phasesOf(changed) {
		table.Runs, kept = append(append(table.Runs, inPhases(old.Runs, kept, first)...), inPhases(runs, first, end)...), end
	}
	table.Runs = append(table.Runs, inPhases(old.Runs, kept, l.firstPhaseOf(beats))...)
	table.anyCarried = slices.ContainsFunc(table.Runs, func(r excerpt.Silence) bool { return r.Carried })
	for i := range table.sheets {
		if changed>>(i*beatsOfASheet)&(1<<beatsOfASheet-1) == 0 {
			table.sheets[i].Store(old.sheets[i].Load())
		}
	}
	return table
}

// inPhases returns those of a table's runs with first <= phase < end.
func inPhases(runs []excerpt.Silence, first, end int32) []excerpt.Silence {
	runs = runs[sort.Search(len(runs), func(i int) bool { return runs[i].Phase >= first }):]
	return runs[:sort.Search(len(runs), func(i int) bool { return runs[i].Phase >= end })]
}

// appendSheets appends those that have the table's runs. It needs no lock.
func (l *Ledger) appendSheets(sheets []sheet.Sheet, table *gapTable) []sheet.Sheet {
	for i := range table.sheets {
		made := table.sheets[i].Load()
		if made == nil {
			made = new(sheet.Sheet)
			if runs := inPhases(table.Runs, l.firstPhaseOf(i*beatsOfASheet), l.firstPhaseOf((i+1)*beatsOfASheet)); len(runs) > 0 {
				*made = sheet.OfGaps(table.Subregion, i, runs)
			}
			table.sheets[i].Store(made)
		}
		if *made != (sheet.Sheet{}) {
			sheets = append(sheets, *made)
		}
	}
	return sheets
}
