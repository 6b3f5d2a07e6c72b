package ledger

import (
	"cmp"
	"sync/atomic"
	"time"

	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

// Finding a part's silences means looking at every sensor that can reach it, and working out where each silent one
// can have been. That hardly depends on the query. So the first to ask about the recent past leaves a view, from
// which later ones only cut their windows.
//
// Invariant: a view is used only while the ledger is as it was when the view was made.

// viewAhead is how far beyond its first query's window a view goes.
const viewAhead = 2 * time.Second

// views holds those of one subregion and kind. Readers make them under the read lock.
type views struct {
	// changes counts those to the sensors that can reach the subregion.
	changes uint64
	// silent is of the silences that a part lists, and obstacles of what holds back a watermark.
	// counted is of those that a series counts. They need no places, and go much further back.
	silent, obstacles, counted atomic.Pointer[view]
}

// view is the silences or the obstacles in since < time <= until. It never changes, but for its cuttings.
type view struct {
	epoch, changes  uint64
	since, until    roster.Time
	obstacles       []obstacle
	silent, excused []silence
	// listed is silent again, as parts list it.
	listed   excerpt.Silences
	cuttings cuttings
}

func (l *Ledger) viewsOf(s int, kind roster.Kind) *views { return &l.views[s-l.paged.First][kind] }

// endViews must follow each change to a sensor's track or orders.
func (l *Ledger) endViews(id roster.SensorID) {
	home, _ := l.plan.Home(id)
	for s := range l.plan.Around(home).All {
		l.viewsOf(s, l.plan.Kind(id)).changes++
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
	l, s, due := t.ledger, t.part.Subregion, min(to, t.gapsUpTo())
	if from < t.Watermark.Add(-Recent) {
		t.excused, t.silent = l.excusedSilences(t.excused, s, t.Kind, from, to), l.silencesWhere(t.silent, t.charge, s, t.Kind, from, due)
		return
	}
	all := l.viewsOf(s, t.Kind)
	v := all.covering(&all.silent, l.mu.epoch, from, to, 2*Recent, func(v *view) {
		v.excused, v.silent = l.excusedSilences(nil, s, t.Kind, v.since, v.until), l.silences(nil, s, t.Kind, v.since, v.until)
		for i := range v.silent {
			t.places.place(&v.silent[i])
		}
		v.listed.Subregion, v.listed.Runs = s, t.tabulate(nil, v.silent)
	})
	if t.excused = l.appendCut(t.excused, v.excused, from, to); t.whole {
		t.viewed, t.viewedFrom, t.viewedTo = v, from, due
	} else {
		t.silent = l.appendCut(t.silent, v.silent, from, due)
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

// notePlaces has where the sensor of each of an excerpt's notes was last known to be. Each takes a search of
// several pages, so it is kept for as long as a view would be.
type notePlaces struct {
	epoch, changes uint64
	kept           []keptKM
}

// keptKM is nil until the search has been made.
type keptKM = atomic.Pointer[float64]

// nowhere is the keptKM of a search that found nothing.
var nowhere = new(float64)

func (t *partBuilder) keptPlaces(e *blockExcerpt) []keptKM {
	p, epoch, changes := e.places.Load(), t.ledger.mu.epoch, t.ledger.viewsOf(t.part.Subregion, t.Kind).changes
	if p == nil || p.epoch != epoch || p.changes != changes {
		p = &notePlaces{epoch, changes, make([]keptKM, e.notes)}
		e.places.Store(p)
	}
	return p.kept
}

// recall is lastKnown. It keeps the result in the first of some places, if there are any.
func (l *locator) recall(slot roster.Slot, kept []keptKM) *float64 {
	if len(kept) == 0 {
		return l.lastKnown(slot)
	}
	if kept[0].Load() == nil {
		kept[0].Store(cmp.Or(l.lastKnown(slot), nowhere))
	}
	if km := kept[0].Load(); km != nowhere {
		return km
	}
	return nil
}
