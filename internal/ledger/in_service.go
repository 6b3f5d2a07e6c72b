package ledger

import (
	"math"

	"example.com/levee/internal/proto/roster"
)

// Headcount is a subregion's sensors in service: neither retired nor revoked, and spares once they are enrolled or heard.
// Whatever goes by a subregion's number of sensors takes it from here, and never from the plan.
type Headcount struct {
	// Usual has, for each kind, how many its readings come from. They are its own, so that walking does not
	// change the number. Visitors count only as far as they make up for own ones that are out of service.
	Usual [roster.Kinds]int
	// Present is how many were last heard there.
	Present int
	// expected is Usual for a share of the readings that are taken there. Sensors are lost by place and not by home,
	// so it is less if more were lost there, visitors included, than the subregion has lost of its own.
	expected [roster.Kinds]int
	// present is Present for each kind.
	present [roster.Kinds]int
}

// All is Usual for every kind together.
func (h Headcount) All() (all int) {
	for _, n := range h.Usual {
		all += n
	}
	return all
}

// InService counts a subregion's sensors in a period. Of the homes that the ledger does not follow, it takes all to be in service and at home.
func (l *Ledger) InService(s int, p roster.Period) Headcount {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.headcount(s, p, nil)
}

// Expected returns how many sensors of each kind take readings in a subregion, if some are known to be dead.
func (l *Ledger) Expected(s int, p roster.Period, dead map[roster.SensorID]bool) [roster.Kinds]int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.headcount(s, p, dead).expected
}

// ExpectedIn is Expected in an outage. More walk out of a dense subregion than into it, so those that were there as it began
// count instead, if they differ by more than chance. A later count would be too low: those that walk out are heard, and those that walk in are not.
// One that has filled up counts no more than the densest nearby, since sensors that walk into an earlier outage stay last heard there.
func (l *Ledger) ExpectedIn(o Outage, s int, p roster.Period) [roster.Kinds]int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	expected, visitors := l.headcount(s, p, o.Dead).expected, l.plan.Around(s)
	if o.Began <= l.plan.StartOf(s) || !l.homes.Contains(visitors.First) || !l.homes.Contains(visitors.Last) {
		return expected
	}
	for kind, then := range l.headcount(s, l.plan.PeriodAt(o.Began), o.Dead).present {
		densest := 0
		for home := range visitors.All {
			densest = max(densest, l.plan.SensorsOf(home, roster.Kind(kind)))
		}
		usual := expected[kind]
		chance, filled := 2*math.Sqrt(float64(usual)), min(then, densest) > l.plan.SensorsOf(s, roster.Kind(kind))
		if float64(usual-then) > chance {
			expected[kind] = then
		} else if filled && float64(then-usual) > chance {
			expected[kind] = max(usual, min(then, densest))
		}
	}
	return expected
}

// headcount is InService without the sensors that are known to be dead. The caller holds a lock.
func (l *Ledger) headcount(s int, p roster.Period, dead map[roster.SensorID]bool) (h Headcount) {
	for kind := range roster.Kind(roster.Kinds) {
		own, present, planned := 0, 0, l.plan.SensorsOf(s, kind)
		lostOwn, lostHere := 0, 0
		if !l.homes.Contains(s) {
			own, present = planned, planned
		}
		for home := range l.plan.Around(s).All {
			if !l.homes.Contains(home) {
				continue
			}
			sub := l.subregion(home)
			for _, w := range sub.index[kind] {
				isOwn, isHere := int(flag(home == s)), int(flag(sub.Tracks[w.member].subregionNear(p, home) == s))
				if dead[w.id] || !l.serves(sub, roster.Slot{Sensor: w.id, Period: p}) {
					lostOwn, lostHere = lostOwn+isOwn, lostHere+isHere
				} else {
					own, present = own+isOwn, present+isHere
				}
			}
		}
		h.Usual[kind], h.Present = max(own, min(present, planned)), h.Present+present
		h.expected[kind], h.present[kind] = max(own-max(0, lostHere-lostOwn), min(present, planned)), present
	}
	return h
}

// serves reports whether a sensor, whose home is given, is in service in a slot.
func (l *Ledger) serves(home *subregionState, slot roster.Slot) bool {
	if 0 <= slot.Period && slot.Period < l.floor { // only its orders tell of an expired time
		book := home.orders[slot.Sensor]
		return !l.inService(book, slot.Sensor, run{0, slot.Period}).empty() && !book.retiredIn(slot.Period) && !l.lockedOut(slot)
	}
	if l.plan.Spare(slot.Sensor) {
		return l.Owes(slot)
	}
	return home.orders[slot.Sensor] == nil || !l.Retired(slot) && !l.lockedOut(slot)
}

// subregionNear returns where a sensor was last heard by a period, or its home. Inside a run, only the ends are known, and the nearer counts.
func (t track) subregionNear(p roster.Period, home int) int {
	switch i := t.from(p); {
	case i < len(t) && t[i].First.Period <= p && p-t[i].First.Period < t[i].Last.Period-p:
		return int(t[i].First.Subregion)
	case i < len(t) && t[i].First.Period <= p:
		return int(t[i].Last.Subregion)
	case i > 0:
		return int(t[i-1].Last.Subregion)
	}
	return home
}
