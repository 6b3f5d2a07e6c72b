package ledger

import (
	"iter"
	"slices"
	"sort"
	"time"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// run is the periods First to Last inclusive.
type run struct{ First, Last roster.Period }

func (r run) empty() bool { return r.First > r.Last }

func (r run) within(o run) run { return run{max(r.First, o.First), min(r.Last, o.Last)} }

// silence is a run of one sensor's slots of which nothing is known.
type silence struct {
	sensor roster.SensorID
	// placed is set once km is where the sensor was last known to be, if anywhere.
	placed bool
	run
	km *float64
}

// slotsOf returns a sensor's slots in from < time <= to that have not expired.
func (l *Ledger) slotsOf(id roster.SensorID, from, to roster.Time) run {
	return run{max(l.floor, l.plan.LastDue(id, from)+1), l.plan.LastDue(id, to)}
}

// silences appends the silent slots of a kind, in from < time <= to, that may
// have been taken in subregion s and that no retirement excuses.
func (l *Ledger) silences(found []silence, s int, kind roster.Kind, from, to roster.Time) []silence {
	return l.silencesWhere(found, l.reachable, s, kind, from, to)
}

// HasSilence reports whether a query's part for subregion s would have a silent slot.
func (l *Ledger) HasSilence(q *query.Query, s int) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.ContainsFunc(l.silences(nil, s, q.Kind, q.From, min(q.To, q.Watermark)), func(found silence) bool { return q.Filter.Wants(found.sensor) })
}

// charge returns the periods of a sensor's silence that count in subregion s, within a window.
type charge func(id roster.SensorID, q silentRun, s int, window run) run

func (l *Ledger) silencesWhere(found []silence, where charge, s int, kind roster.Kind, from, to roster.Time) []silence {
	return l.silencesIn(found, where, allBeats, s, kind, from, to)
}

// silencesIn is silencesWhere for the sensors of some beats.
func (l *Ledger) silencesIn(found []silence, where charge, of beatSet, s int, kind roster.Kind, from, to roster.Time) []silence {
	for home := range l.plan.Around(s).All {
		sub := l.subregion(home)
		if sub.heard[kind].covers(from, to) {
			continue
		}
		for i := range sub.index[kind] {
			if w := &sub.index[kind][i]; !w.covers(from, to) && (of == allBeats || of.has(l.beatOf(w.id))) {
				found = l.silencesOf(found, where, sub, w, s, l.slotsOf(w.id, from, to))
			}
		}
	}
	return found
}

func (l *Ledger) silencesOf(found []silence, where charge, sub *subregionState, w *sensorIndex, s int, window run) []silence {
	book := sub.orders[w.id]
	for q := range l.placedSilences(w.id, sub.Tracks[w.member], window) {
		charged := where(w.id, q, s, window)
		if l.overrides.Excused != nil {
			book = l.overrides.book(l.plan, w.id, q, s)
		} else {
			charged = l.inService(book, w.id, q.run).within(charged)
		}
		book.owed(charged, func(r run) { found = append(found, silence{sensor: w.id, run: r}) })
	}
	return found
}

// excusedSilences appends those that silences would list, but for a retirement.
func (l *Ledger) excusedSilences(found []silence, s int, kind roster.Kind, from, to roster.Time) []silence {
	for home := range l.plan.Around(s).All {
		sub := l.subregion(home)
		for id, book := range sub.orders {
			if l.plan.Kind(id) != kind || len(book.excused) == 0 {
				continue
			}
			window := l.slotsOf(id, from, to)
			for q := range l.placedSilences(id, sub.Tracks[book.member], window) {
				charged := l.inService(book, id, q.run).within(l.reachable(id, q, s, window))
				for _, r := range book.excused {
					if r = r.within(charged); !r.empty() {
						found = append(found, silence{sensor: id, run: r})
					}
				}
			}
		}
	}
	return found
}

// silentRun is all the periods between two runs of a track. before is nil at the track's
// start, and after at its end.
type silentRun struct {
	run
	before, after *fix
	// earlier are the recorded places just before before, if that is one too.
	earlier []fix
}

// silentRunsIn yields the runs of silence that can reach into a window.
func (t track) silentRunsIn(window run) iter.Seq[silentRun] {
	return func(yield func(silentRun) bool) {
		// Silence i is the one before t[i].
		for i := sort.Search(len(t), func(i int) bool { return t[i].First.Period > window.First }); i <= len(t); i++ {
			q := silentRun{run: run{0, roster.MaxPeriods - 1}}
			if i > 0 {
				q.before, q.First = &t[i-1].Last, t[i-1].Last.Period+1
			}
			if i < len(t) {
				q.after, q.Last = &t[i].First, t[i].First.Period-1
			}
			if q.First > window.Last || !yield(q) {
				return
			}
		}
	}
}

// sighting says that a sensor was between west and east, in metres along the levee, at some
// time.
type sighting struct {
	west, east float64
	at         roster.Time
}

func (l *Ledger) wholeOf(s int, at roster.Time) sighting {
	return sighting{float64(s) * l.plan.Length, float64(s+1) * l.plan.Length, at}
}

func (l *Ledger) sightingOf(id roster.SensorID, f *fix) sighting {
	seen := l.wholeOf(int(f.Subregion), l.plan.TimeOf(roster.Slot{Sensor: id, Period: f.Period}))
	if step := l.plan.Length / 256; f.Exact {
		seen.west += float64(f.X) * step
		seen.east = seen.west + step
	}
	return seen
}

// travel returns the least time in which a sensor can get from one sighting's position to the
// other's.
func (l *Ledger) travel(a, b sighting) time.Duration {
	const (
		slack   = 2.0 // metres, for rounding
		forever = 1e9 // seconds
	)
	metres := max(a.west-b.east, b.west-a.east) - slack
	if metres <= 0 {
		return 0
	}
	return time.Duration(min(metres/l.plan.TopSpeed, forever) * float64(time.Second))
}

// reachable returns the periods of a silence, within a window, in which the sensor, at its top
// speed, can have been in subregion s.
func (l *Ledger) reachable(id roster.SensorID, q silentRun, s int, window run) run {
	if !l.plan.CanBeIn(id, s) && !l.overrides.AnyTerritory {
		return run{0, -1}
	}
	if l.disputed(id, q.before) {
		return q.within(window)
	}
	home, _ := l.plan.Home(id)
	left := l.wholeOf(home, l.plan.PeriodStart(l.plan.FirstPeriod(id)))
	if q.before != nil {
		left = l.sightingOf(id, q.before)
	}
	here := l.wholeOf(s, 0)
	since := func(seen sighting) run {
		return run{l.plan.LastDue(id, seen.at.Add(l.travel(seen, here))-1) + 1, roster.MaxPeriods - 1}
	}
	r, taken := since(left).within(q.run).within(window), append(make([]sighting, 0, 4), left)
	// Each further fix narrows things down, unless it and one that was taken cannot both be true. So every slot is charged somewhere.
	narrow := func(f *fix) {
		seen := l.sightingOf(id, f)
		if l.disputed(id, f) || slices.ContainsFunc(taken, func(o sighting) bool { return l.travel(o, seen) > seen.at.Sub(o.at).Abs() }) {
			return
		}
		if taken = append(taken, seen); f.Period < q.First {
			r = r.within(since(seen))
		} else {
			r.Last = min(r.Last, l.plan.LastDue(id, seen.at.Add(-l.travel(here, seen))))
		}
	}
	if q.after != nil {
		narrow(q.after)
	}
	for _, f := range append(l.beyond(id, q, r), q.earlier...) {
		narrow(&f)
	}
	return r
}
