package ledger

import (
	"cmp"
	"iter"
	"slices"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// Where a sensor was last heard decides where its silence is charged. A ledger that is filled anew lacks that
// report while its segment is unread, and for good once it has expired. So the place goes on record before either can happen.
//
// Invariant: a recorded place accounts for no slot, not even its own. It only narrows the silence after it.

// UnrecordedPlaces returns the last places of a home's sensors that have been silent from before a period into it.
// It leaves out those that are on record, and those that narrow nothing.
func (l *Ledger) UnrecordedPlaces(home int, edge roster.Period) (all []Sighting) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for member, id := range l.plan.Members(home) {
		for q := range l.subregion(home).Tracks[member].silentRunsIn(run{edge, edge}) {
			if q.before == nil || l.onRecord(id, *q.before) || !l.narrowedByItsStart(id, q) {
				continue
			}
			all = append(all, Sighting{id, *q.before})
			if !q.before.Exact {
				for _, f := range l.appendPast(nil, id, q.before, -1) {
					all = append(all, Sighting{id, f})
				}
			}
		}
	}
	return all
}

// onRecord reports whether a place has been recorded, or a later one that has expired, after which it bears on no window.
func (l *Ledger) onRecord(id roster.SensorID, place fix) bool {
	return slices.ContainsFunc(l.recorded[id], func(f fix) bool { return f == place || place.Period < f.Period && f.Period < l.floor })
}

// narrowedByItsStart reports whether a silence would be charged otherwise if the fix before it were unknown.
func (l *Ledger) narrowedByItsStart(id roster.SensorID, q silentRun) bool {
	blind, window := silentRun{run: q.run, after: q.after}, q.run
	// Single slots are often lost, and records are kept for good. No window has the first slot after an expired report, and only a
	// segment's first slot can be read before the report.
	if q.First%l.plan.IntervalPeriods() != 0 {
		window.First++
	}
	for s := range l.plan.Territory(id).All {
		if known, unknown := l.reachable(id, q, s, window), l.reachable(id, blind, s, window); known != unknown && (!known.empty() || !unknown.empty()) {
			return true
		}
	}
	return false
}

// RecallPlaces takes what any control process has had from UnrecordedPlaces, in any order.
func (l *Ledger) RecallPlaces(all []Sighting) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range all {
		if !l.plan.Exists(s.Sensor) || slices.Contains(l.recorded[s.Sensor], s.Fix) {
			continue
		}
		fixes := append(l.recorded[s.Sensor], s.Fix)
		slices.SortStableFunc(fixes, func(a, b fix) int { return cmp.Compare(a.Period, b.Period) })
		// Of those that have expired, only the last and some before it can still count.
		if expired := fixesUpTo(fixes, l.floor-1); expired > 0 {
			fixes = fixes[l.firstThatCounts(fixes[:expired]):]
		}
		l.recorded[s.Sensor] = fixes
	}
}

// firstThatCounts returns the first of some places, which are in order, that can narrow the silence after the last.
func (l *Ledger) firstThatCounts(places []fix) int {
	last := places[len(places)-1].Period
	first := fixesUpTo(places, last-beyondPeriods-1)
	if slices.ContainsFunc(places[first:], func(f fix) bool { return f.Exact }) {
		return first
	}
	for first > 0 && !places[first].Exact && l.tooFewToCross(last-places[first-1].Period) {
		first--
	}
	return first
}

// fixesUpTo returns how many of some fixes, which are in order, are of a period or earlier.
func fixesUpTo(fixes []fix, p roster.Period) int {
	n, _ := slices.BinarySearchFunc(fixes, p+1, func(f fix, p roster.Period) int { return cmp.Compare(f.Period, p) })
	return n
}

// recordedIn returns a sensor's recorded places within a silence that can bear on a window.
func (l *Ledger) recordedIn(id roster.SensorID, silence, window run) []fix {
	fixes := l.recorded[id]
	fixes = fixes[:fixesUpTo(fixes, min(silence.Last, window.Last)-1)]
	return fixes[fixesUpTo(fixes, silence.First-1):]
}

// recordedBefore returns the recorded places that can narrow the silence after one of them, and nothing for any other fix.
// It does not go by the track, since a verifier's also has the digests that came too late for the answer's.
func (l *Ledger) recordedBefore(id roster.SensorID, place fix) []fix {
	places := l.recorded[id]
	i := slices.Index(places, place)
	if i < 0 {
		return nil
	}
	return places[l.firstThatCounts(places[:i+1]):i]
}

// placedSilences is a track's silentRunsIn, with each cut in two after every recorded place in it.
func (l *Ledger) placedSilences(id roster.SensorID, t track, window run) iter.Seq[silentRun] {
	return func(yield func(silentRun) bool) {
		for q := range t.silentRunsIn(window) {
			// Kept fixes come from the reports themselves, and so may know of a later second version.
			if q.before != nil && q.before.Period < l.beyondFrom() && len(l.kept[id]) == 0 {
				q.earlier = l.recordedBefore(id, *q.before)
			}
			places := l.recordedIn(id, q.run, window)
			for i := range places {
				head := q
				if head.Last = places[i].Period; !head.within(window).empty() && !yield(head) {
					return
				}
				q.First, q.before, q.earlier = head.Last+1, &places[i], l.recordedBefore(id, places[i])
			}
			if !yield(q) {
				return
			}
		}
	}
}

// provedPeriods returns those of a query that its proof must account for.
func (l *Ledger) provedPeriods(q query.Query) run {
	return run{max(l.floor, l.plan.PeriodAt(q.From)), l.lastPeriod(&q)}
}

// silencesNear yields placedSilences for each sensor of a kind that can reach a span.
func (l *Ledger) silencesNear(span roster.Span, kind roster.Kind, window run) iter.Seq2[roster.SensorID, iter.Seq[silentRun]] {
	return func(yield func(roster.SensorID, iter.Seq[silentRun]) bool) {
		for home := range l.plan.Widen(span, l.plan.Reach).All {
			for member, id := range l.plan.Members(home) {
				if l.plan.Kind(id) == kind && !yield(id, l.placedSilences(id, l.subregion(home).Tracks[member], window)) {
					return
				}
			}
		}
	}
}

// PlacesFor returns, for a proof, the recorded places that bear on where a query's silences are charged.
func (l *Ledger) PlacesFor(q query.Query, span roster.Span) (all []Sighting) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for id, silences := range l.silencesNear(span, q.Kind, l.provedPeriods(q)) {
		var bearing []fix
		for silent := range silences {
			if silent.before != nil {
				bearing = append(append(bearing, *silent.before), silent.earlier...)
			}
		}
		for _, f := range l.recorded[id] {
			if slices.Contains(bearing, f) {
				all = append(all, Sighting{id, f})
			}
		}
	}
	return all
}
