package ledger

import (
	"cmp"
	"sync/atomic"
	"time"

	"example.com/levee/internal/proto/roster"
)

// Finding a part's silences means looking at every sensor that can reach it, and working out where each silent one
// can have been. That hardly depends on the query. So the first to ask about the recent past leaves a view, from
// which later ones only cut their windows. The view that parts list their gaps from is in gap_view.go.
//
// Invariant: a view is used only while the ledger is as it was when the view was made.

// viewAhead is how far beyond its first query's window a view goes.
const viewAhead = 2 * time.Second

// views holds those of one subregion and kind. Readers make them under the read lock.
type views struct {
	// changes counts those to the sensors that can reach the subregion.
	changes uint64
	gaps    gapViews
	// obstacles is of what holds back a watermark. counted is of the silences that a series counts. They need no places, and go much further back.
	obstacles, counted atomic.Pointer[view]
}

// view is the silences or the obstacles in since < time <= until. It never changes.
type view struct {
	epoch, changes  uint64
	since, until    roster.Time
	obstacles       []obstacle
	silent, excused []silence
}

func (l *Ledger) viewsOf(s int, kind roster.Kind) *views { return &l.views[s-l.paged.First][kind] }

// endViews must follow each change to a sensor's track or orders.
func (l *Ledger) endViews(id roster.SensorID) {
	home, _ := l.plan.Home(id)
	kind, beat := l.plan.Kind(id), l.beatOf(id)
	for s := range l.plan.Around(home).All {
		all := l.viewsOf(s, kind)
		all.changes++
		all.gaps.mark(beat)
	}
}

// markBeat must follow the entry of a sensor's carried digest, which may dispute one next door.
func (l *Ledger) markBeat(id roster.SensorID) {
	home, _ := l.plan.Home(id)
	for s := range l.plan.Around(home).All {
		l.viewsOf(s, l.plan.Kind(id)).gaps.mark(l.beatOf(id))
	}
}

// covering returns the view in a place, if it is current and covers from < time <= to. Otherwise it has
// fill make one. The caller holds the read lock.
func (all *views) covering(place *atomic.Pointer[view], epoch uint64, from, to roster.Time, longest time.Duration, fill func(*view)) *view {
	old := place.Load()
	if old != nil && old.epoch == epoch && old.changes == all.changes && old.since <= from && to <= old.until {
		return old
	}
	v := &view{epoch: epoch, changes: all.changes, since: from, until: to.Add(viewAhead)}
	// Those who used the old one will soon ask again. A checkpoint forgets them.
	if old != nil && max(v.until, old.until).Sub(min(from, old.since)) <= longest {
		v.since, v.until = min(from, old.since), max(v.until, old.until)
	}
	fill(v)
	place.Store(v)
	return v
}

func bySensor(a, b silence) int { return cmp.Compare(a.sensor, b.sensor) }

// slotWindow is slotsOf for many sensors, with the divisions done once.
type slotWindow struct {
	plan *roster.Plan
	// The window begins after fromPhase in its first period, and ends with toPhase in its last.
	periods            run
	fromPhase, toPhase time.Duration
}

func (l *Ledger) slotWindow(from, to roster.Time) slotWindow {
	first, last := l.plan.PeriodAt(from), l.plan.PeriodAt(to)
	return slotWindow{l.plan, run{first, last}, from.Sub(l.plan.PeriodStart(first)), to.Sub(l.plan.PeriodStart(last))}
}

// cut returns the part of a silence that is in the window.
func (w *slotWindow) cut(s *silence) run {
	return s.within(w.at(int32(w.plan.Phase(s.sensor).Milliseconds())))
}

// at returns the window's slots of a sensor whose phase is so many milliseconds.
func (w *slotWindow) at(millis int32) run {
	slots, phase := w.periods, time.Duration(millis)*time.Millisecond
	if phase <= w.fromPhase {
		slots.First++
	}
	if phase > w.toPhase {
		slots.Last--
	}
	return slots
}

// appendCut appends the parts of some silences that are in from < time <= to.
func (l *Ledger) appendCut(found, all []silence, from, to roster.Time) []silence {
	if len(all) == 0 {
		return found
	}
	w := l.slotWindow(from, to)
	for _, s := range all {
		if s.run = w.cut(&s); !s.empty() {
			found = append(found, s)
		}
	}
	return found
}

// readSilences adds a part's silent and excused slots in from < time <= to.
func (t *partBuilder) readSilences(from, to roster.Time) {
	if max(from, t.Deleted-1) >= to {
		return
	}
	if t.view == nil {
		t.view = t.viewOf(from, to) // as for the carried slots, of which none is deleted
	}
	l, s, from, due := t.ledger, t.part.Subregion, max(from, t.Deleted-1), min(to, t.gapsUpTo())
	if t.view == nil {
		t.excused, t.silent = l.excusedSilences(t.excused, s, t.Kind, from, to), l.silencesWhere(t.silent, t.charge, s, t.Kind, from, due)
		return
	}
	if t.excused = l.appendCut(t.excused, t.view.excused, from, to); t.cutsView() {
		return
	}
	w := l.slotWindow(from, due)
	for i := range t.view.Runs {
		r := &t.view.Runs[i]
		if slots := w.at(r.Phase).within(run{r.First, r.Last}); !r.Carried && !slots.empty() {
			t.silent = append(t.silent, silence{sensor: roster.SensorID(r.Sensor), placed: true, run: slots, km: r.Place()})
		}
	}
}

// findSilences is readSilences for a series, which takes the silent slots of one chunk at a time.
func (t *partBuilder) findSilences(from, to roster.Time) {
	l, s, due := t.ledger, t.part.Subregion, min(to, t.gapsUpTo())
	if from < t.Watermark.Add(-Recent) || !t.Filter.IsZero() {
		t.excused, t.silent = l.excusedSilences(t.excused, s, t.Kind, from, to), l.silencesWhere(t.silent[:0], t.charge, s, t.Kind, from, due)
		return
	}
	all := l.viewsOf(s, t.Kind)
	v := all.covering(&all.counted, l.mu.epoch, from, to, Recent, func(v *view) {
		v.excused, v.silent = l.excusedSilences(nil, s, t.Kind, v.since, v.until), l.silences(nil, s, t.Kind, v.since, v.until)
	})
	t.excused, t.silent = l.appendCut(t.excused, v.excused, from, to), l.appendCut(t.silent[:0], v.silent, from, due)
}
