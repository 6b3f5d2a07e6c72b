package ledger

import (
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// A track outlives its reports, and where a sensor was last heard decides where its silence is
// charged. So a proof carries the places whose reports have expired.

// Sighting is where a silent sensor was last heard. It is a stored format.
type Sighting struct {
	Sensor roster.SensorID
	Fix    fix
}

// expiringPeriods allows for a replica whose horizon is ahead of this ledger's floor.
const expiringPeriods = 2

// ExpiredSightings returns those before the query's window that Basis refers to, and that have expired or soon will.
func (l *Ledger) ExpiredSightings(q query.Query, span roster.Span) (all []Sighting) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.floor == 0 {
		return nil
	}
	window := run{max(l.floor, l.plan.PeriodAt(q.From)), l.lastPeriod(&q)}
	for home := range l.plan.Widen(span, l.plan.Reach).All {
		for member, id := range l.plan.Members(home) {
			for _, f := range l.subregion(home).Tracks[member].nearest(window) {
				if l.plan.Kind(id) == q.Kind && f.Period < min(window.First, l.floor+expiringPeriods) {
					all = append(all, Sighting{id, f})
				}
			}
		}
	}
	return all
}

// Recall adds a sighting to its sensor's track. It refuses one that is not from before a window,
// since that would account for a slot with no report.
func (l *Ledger) Recall(s Sighting, from roster.Time) (taken bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	slot := roster.Slot{Sensor: s.Sensor, Period: s.Fix.Period}
	if !l.plan.Exists(s.Sensor) || !l.concerns(slot) || slot.Period >= l.plan.PeriodAt(from) {
		return false
	}
	l.hear(s.Sensor, s.Fix)
	return true
}
