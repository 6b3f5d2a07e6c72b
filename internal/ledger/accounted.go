package ledger

import (
	"cmp"
	"slices"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// AccountedFor returns how far, up to limit, the query's watermark can move forward in
// some subregions before AppendPart would list another gap.
//
// Soundness does not depend on it: whatever the watermark, AppendPart lists every gap up to
// it.
func (l *Ledger) AccountedFor(q *query.Query, limit roster.Time, subregions ...int) roster.Time {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range subregions {
		if l.mu.wanted.Load() {
			l.mu.RUnlock()
			l.mu.RLock()
		}
		limit = l.accountedFor(q, s, limit)
	}
	return limit
}

func (l *Ledger) accountedFor(q *query.Query, s int, limit roster.Time) roster.Time {
	// Slots before the window count too. Otherwise a window of a few seconds
	// could be complete up to its first slot while no sensor is heard at all.
	from, to := q.Watermark, min(limit, q.To)
	if from >= to {
		return limit
	}
	first, period := to+1, roster.Time(l.plan.Period)
	for _, o := range l.obstacles(s, q.Kind, from, to) {
		if o.first >= first {
			break
		}
		if o.last > from && (o.silent || q.AllGaps || o.values.Overlaps(q.Values)) && q.Filter.Wants(o.sensor) {
			if o.first <= from {
				o.first += ((from-o.first)/period + 1) * period
			}
			first = min(first, o.first)
		}
	}
	if first > to {
		return limit
	}
	return first - 1
}

// obstacle is a sensor's slots from first to last, which may be gaps. Unless they are silent, their values are known to be in a range.
type obstacle struct {
	first, last roster.Time
	sensor      roster.SensorID
	values      roster.Range
	silent      bool
}

// obstacles is findObstacles, and may add some that are outside the window.
func (l *Ledger) obstacles(s int, kind roster.Kind, from, to roster.Time) []obstacle {
	all := l.viewsOf(s, kind)
	return all.covering(&all.obstacles, l.mu.epoch, from, to, l.plan.Lag+2*viewAhead, func(v *view) {
		v.obstacles = l.findObstacles(s, kind, v.since, v.until)
	}).obstacles
}

// findObstacles returns the notes in from < time <= to, and the slots that silences gives or may yet give, earliest first.
func (l *Ledger) findObstacles(s int, kind roster.Kind, from, to roster.Time) (found []obstacle) {
	for _, silent := range l.silencesWhere(nil, l.mayYetReach, s, kind, from, to) {
		at := func(p roster.Period) roster.Time { return l.plan.TimeOf(roster.Slot{Sensor: silent.sensor, Period: p}) }
		found = append(found, obstacle{first: at(silent.First), last: at(silent.Last), sensor: silent.sensor, silent: true})
	}
	for period := max(l.floor, l.plan.PeriodAt(from)); period <= l.plan.PeriodAt(to); period++ {
		notes := l.read(s, period).Notes
		for i := range notes {
			id, taken := notes[i].Key.sensor(), notes[i].Key.taken(l.plan.PeriodStart(period))
			if from < taken && taken <= to && l.plan.Kind(id) == kind {
				found = append(found, obstacle{first: taken, last: taken, sensor: id, values: l.valuesOf(kind, &notes[i])})
			}
		}
	}
	slices.SortFunc(found, func(a, b obstacle) int { return cmp.Compare(a.first, b.first) })
	return found
}

// mayYetReach returns the periods of a silence that reachable gives, or may give once more is
// heard. A digest places its sensor only within a subregion, so it can rule out less than
// a reading that is too far beyond it to count. Only a slot with no silent one beside it is settled.
func (l *Ledger) mayYetReach(id roster.SensorID, q silentRun, s int, window run) run {
	if q.after != nil && q.First < q.Last {
		return q.within(window)
	}
	r := l.reachable(id, q, s, window)
	if q.after == nil {
		r = run{min(r.First, q.First+1), q.Last}
	}
	return r.within(window)
}

// inRange reports whether a missing or withheld reading may have a value that the query wants.
func (l *Ledger) inRange(q *query.Query, n *note) bool {
	return l.valuesOf(q.Kind, n).Overlaps(q.Values)
}

func (l *Ledger) valuesOf(kind roster.Kind, n *note) roster.Range {
	if n.missing() {
		return l.plan.Scales[kind].Range(n.Band)
	}
	return roster.Range{Min: n.Value, Max: n.Value}
}
