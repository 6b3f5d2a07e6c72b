package ledger

import (
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/proto/roster"
)

// AccountedFor returns how far, up to limit, the query's watermark can move forward in
// subregion s before AppendPart would list another gap.
//
// Soundness does not depend on it: whatever the watermark, AppendPart lists every gap up to
// it.
func (l *Ledger) AccountedFor(q query.Query, s int, limit roster.Time) roster.Time {
	// Slots before the window count too. Otherwise a window of a few seconds
	// could be complete up to its first slot while no sensor is heard at all.
	from, to := q.Watermark, min(limit, q.To)
	if from >= to {
		return limit
	}
	l.mu.RLock()
	defer l.mu.RUnlock()
	first := roster.Never
	window, unsettled := l.slotWindow(from, to), l.unsettled(s, q.Kind, from, to)
	for i := range unsettled {
		if id, silent := unsettled[i].sensor, window.cut(&unsettled[i]); !silent.empty() && q.Filter.Wants(id) {
			first = min(first, l.plan.TimeOf(roster.Slot{Sensor: id, Period: silent.First}))
		}
	}
	_, place := l.bandsOf(&q)
	for period := max(l.floor, l.plan.PeriodAt(from)); period <= l.plan.PeriodAt(to); period++ {
		if l.lacksNotes(s, period, place) {
			continue
		}
		notes := l.read(s, period).Notes
		for i := range notes {
			slot := roster.Slot{Sensor: notes[i].Key.sensor(), Period: period}
			if taken := l.plan.TimeOf(slot); from < taken && taken <= to && l.plan.Kind(slot.Sensor) == q.Kind && q.Filter.Wants(slot.Sensor) && (q.AllGaps || l.inRange(&q, &notes[i])) {
				first = min(first, taken)
			}
		}
	}
	return min(limit, first-1)
}

// unsettled returns the slots that silences gives, or may give once more is heard. It may add some outside the window.
func (l *Ledger) unsettled(s int, kind roster.Kind, from, to roster.Time) []silence {
	all := l.viewsOf(s, kind)
	return all.covering(&all.unsettled, l.mu.epoch, from, to, func(v *view) {
		v.silent = l.silencesWhere(nil, l.mayYetReach, s, kind, v.since, v.until)
	}).silent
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
	if n.missing() {
		return l.plan.Scales[q.Kind].Range(n.Band).Overlaps(q.Values)
	}
	return q.Values.Contains(n.Value)
}
