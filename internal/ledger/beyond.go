package ledger

import (
	"iter"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// A digest places its sensor only within a subregion, so it can rule out less than a fix that is further
// from the silence. Where a silence ends in a digest, the fixes beyond that end therefore count too.
// Otherwise a late digest would charge the silence to a subregion that had been ruled out.

// beyondPeriods is how far past an end a verifier seeks them. At the default speed a sensor crosses all its reach in fewer.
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

// tooFewToCross reports whether a sensor can need more than some periods to cross its reach.
func (l *Ledger) tooFewToCross(periods roster.Period) bool {
	return l.plan.TopSpeed*float64(periods)*l.plan.Period.Seconds() < float64(2*l.plan.Reach)*l.plan.Length
}

// beyond returns the fixes past the ends of a silence, the earlier ones first.
func (l *Ledger) beyond(id roster.SensorID, q silentRun, window run) (fixes []fix) {
	for end, step := range l.vagueEnds(q, window) {
		fixes = l.appendPast(fixes, id, end, step)
	}
	return fixes
}

// vagueEnds yields the ends of a silence that are digests, each with the step that leads away from the silence.
// It yields none if what lies past them cannot bear on a window, since the sensor has had time to go anywhere.
func (l *Ledger) vagueEnds(q silentRun, window run) iter.Seq2[*fix, roster.Period] {
	return func(yield func(*fix, roster.Period) bool) {
		window := window.within(q.run)
		vague := func(end *fix) bool { return end != nil && !end.Exact }
		bears := vague(q.before) && l.tooFewToCross(window.First-q.before.Period) || vague(q.after) && l.tooFewToCross(q.after.Period-window.Last)
		if window.empty() || !bears || vague(q.before) && !yield(q.before, -1) {
			return
		}
		if vague(q.after) {
			yield(q.after, +1)
		}
	}
}

// appendPast steps away from an end, and appends the nearest digest in each other subregion, and then the nearest reading.
// Nothing further off can rule out more than that reading does.
func (l *Ledger) appendPast(fixes []fix, id roster.SensorID, end *fix, step roster.Period) []fix {
	fixes, seen := l.appendNear(fixes, id, end, step)
	if seen == nil {
		return fixes
	}
	return l.appendFar(fixes, seen, roster.Slot{Sensor: id, Period: end.Period}, step)
}

// appendNear is appendPast within beyondPeriods. Unless it finds a reading, it also returns the subregions of the digests.
func (l *Ledger) appendNear(fixes []fix, id roster.SensorID, end *fix, step roster.Period) (_ []fix, seen []uint16) {
	seen, slots := []uint16{end.Subregion}, new(slotReader)
	if n, found := slots.note(l, int(end.Subregion), roster.Slot{Sensor: id, Period: end.Period}); found && end.Period-beyondPeriods >= l.beyondFrom() {
		near := n.after
		if step < 0 {
			near = n.before
		}
		if near.periods > 0 && near.periods <= beyondPeriods {
			return append(fixes, fix{Period: end.Period + step*roster.Period(near.periods), Subregion: end.Subregion, X: near.x, Exact: true}), nil
		}
	}
	for i := range roster.Period(beyondPeriods) {
		for _, f := range l.fixesIn(slots, id, end.Period+(i+1)*step) {
			if f.Exact {
				return append(fixes, f), nil
			}
			if !slices.Contains(seen, f.Subregion) {
				fixes, seen = append(fixes, f), append(seen, f.Subregion)
			}
		}
	}
	return fixes, seen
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
