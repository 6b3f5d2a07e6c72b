package ledger

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// A digest places its sensor only within a subregion, so it can rule out less than a fix that is further
// from the silence. Where a silence ends in a digest, the fixes beyond that end therefore count too.
// Otherwise a late digest would charge the silence to a subregion that had been ruled out.

// beyondPeriods is how far past an end they are sought. At the default speed a sensor crosses all its reach in fewer.
const beyondPeriods = 32

// BeyondFrom returns the first period whose fixes are read from the pages. It leaves out those that
// will soon expire, since a proof could not show their reports. Earlier fixes count only if they were kept.
func (l *Ledger) BeyondFrom() roster.Period {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.beyondFrom()
}

func (l *Ledger) beyondFrom() roster.Period {
	switch {
	case l.overrides.BeyondFrom != nil:
		return *l.overrides.BeyondFrom
	default:
		return beyondFloor(l.floor)
	}
}

func beyondFloor(floor roster.Period) roster.Period {
	if floor == 0 {
		return 0
	}
	return floor + expiringPeriods
}

// beyond returns the fixes past the ends of a silence, the earlier ones first. It returns none if they
// cannot bear on a window, since the sensor has had time to go anywhere.
func (l *Ledger) beyond(id roster.SensorID, q silentRun, window run) (fixes []fix) {
	window = window.within(q.run)
	vague := func(end *fix) bool { return end != nil && !end.Exact }
	near := func(periods roster.Period) bool {
		return l.plan.TopSpeed*float64(periods)*l.plan.Period.Seconds() < float64(2*l.plan.Reach)*l.plan.Length
	}
	bears := vague(q.before) && near(window.First-q.before.Period) || vague(q.after) && near(q.after.Period-window.Last)
	if window.empty() || !bears {
		return nil
	}
	if vague(q.before) {
		fixes = l.appendPast(fixes, id, q.before, -1)
	}
	if vague(q.after) {
		fixes = l.appendPast(fixes, id, q.after, +1)
	}
	return fixes
}

// appendPast steps away from an end, and appends the nearest digest in each other subregion, and then the nearest reading.
// Nothing further off can rule out more than that reading does.
func (l *Ledger) appendPast(fixes []fix, id roster.SensorID, end *fix, step roster.Period) []fix {
	seen, slots := []uint16{end.Subregion}, new(slotReader)
	if n, found := slots.note(l, int(end.Subregion), roster.Slot{Sensor: id, Period: end.Period}); found && end.Period-beyondPeriods >= l.beyondFrom() {
		near := n.after
		if step < 0 {
			near = n.before
		}
		if near.periods > 0 && near.periods <= beyondPeriods {
			return append(fixes, fix{Period: end.Period + step*roster.Period(near.periods), Subregion: end.Subregion, X: near.x, Exact: true})
		}
	}
	for i := range roster.Period(beyondPeriods) {
		for _, f := range l.fixesIn(slots, id, end.Period+(i+1)*step) {
			if f.Exact {
				return append(fixes, f)
			}
			if !slices.Contains(seen, f.Subregion) {
				fixes, seen = append(fixes, f), append(seen, f.Subregion)
			}
		}
	}
	return fixes
}

// fixesIn returns the place of a sensor's reading of one period, or else those of its digests.
func (l *Ledger) fixesIn(slots *slotReader, id roster.SensorID, period roster.Period) (fixes []fix) {
	if period < l.beyondFrom() {
		return slices.DeleteFunc(slices.Clone(l.kept[id]), func(f fix) bool { return f.Period != period })
	}
	home, member := l.plan.Home(id)
	if !l.subregion(home).Tracks[member].heardIn(run{period, period}) {
		return nil
	}
	at := slotKeyOf(l.plan, id)
	for s := range l.plan.Around(home).All {
		p := slots.pageWith(l, s, roster.Slot{Sensor: id, Period: period})
		if p == nil {
			p = l.read(s, period)
		}
		disputed := slices.Contains(p.Conflicts, id)
		if rs := p.Rows[l.plan.Kind(id)].at(at); len(rs) > 0 {
			return []fix{{Period: period, Subregion: uint16(s), X: rs[0].x(), Exact: true, Disputed: disputed}}
		}
		if first, last := p.notesAt(at); first < last {
			fixes = append(fixes, fix{Period: period, Subregion: uint16(s), Disputed: disputed})
		}
	}
	return fixes
}
