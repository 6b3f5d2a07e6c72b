package ledger

import (
	"slices"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// The writer can run between the parts of an answer. One part may then list a slot as silent, and a later one count
// its reading. So each part names the slots that its subregion has gained since the answer began, and the totals count them once.
// If one of those is a further version, the part with the first may have been read by then, and have seen no need to name it.

// Changes returns what a query's Meanwhile must be set to, before its first part is read. It may overlap any other call.
// Whoever holds the result keeps every later change in memory.
func (l *Ledger) Changes() *query.Changes { return l.changes.Load() }

func (l *Ledger) noteHeard(id roster.SensorID, s int, before query.Version, periods run) {
	l.unlinked = append(l.unlinked, query.Heard{Sensor: id, Subregion: int32(s), Before: before, First: periods.First, Last: periods.Last})
}

// versionBefore returns one that subregion s had of a slot before a claim was added, with the given fix. There must have been one.
func (l *Ledger) versionBefore(c report.Claim, added fix, s int) query.Version {
	skipsAdded := s == c.Subregion && added.Exact
	for _, r := range l.lookUp(s, c.Period).Rows[l.plan.Kind(c.Sensor)].at(slotKeyOf(l.plan, c.Sensor)) {
		if !skipsAdded || r.x() != added.X {
			return query.Version{Subregion: int32(s), X: r.x(), Exists: true, IsReading: true}
		}
		skipsAdded = false
	}
	return query.Version{Subregion: int32(s), Exists: true}
}

// linkHeard must follow noteHeard, under the same hold of the lock.
func (l *Ledger) linkHeard() {
	if len(l.unlinked) > 0 {
		last := l.changes.Load()
		last.Heard, last.Next, l.unlinked = slices.Clone(l.unlinked), new(query.Changes), l.unlinked[:0]
		l.changes.Store(last.Next)
	}
}

// addGained has a part name the slots of some periods that it has gained meanwhile.
func (t *partBuilder) addGained(periods run) {
	for ; t.unseen != nil && t.unseen.Next != nil; t.unseen = t.unseen.Next {
		for _, h := range t.unseen.Heard {
			if int(h.Subregion) == t.part.Subregion && t.ledger.plan.Kind(h.Sensor) == t.Kind {
				t.gained = append(t.gained, h)
			}
		}
	}
	for _, h := range t.gained {
		for p := max(h.First, periods.First); p <= min(h.Last, periods.Last); p++ {
			slot := roster.Slot{Sensor: h.Sensor, Period: p}
			if t.conflicted = append(t.conflicted, slot); h.Before.Exists && h.Before.Subregion != h.Subregion && t.countedElsewhere(slot) {
				t.again = append(t.again, slot)
			}
		}
	}
}

// countedElsewhere reports whether another part of the query counts a slot whenever it is read, by a version from before the answer began.
func (t *partBuilder) countedElsewhere(slot roster.Slot) bool {
	v := firstVersion(t.Meanwhile, slot)
	s := int(v.Subregion)
	if !v.Exists || s == t.part.Subregion || !slices.Contains(t.Subregions, s) {
		return false
	}
	if t.Filter.KM != nil {
		return v.IsReading && t.Filter.KM.Contains(t.ledger.plan.KM(s, v.X))
	}
	return t.ledger.read(s, slot.Period).versions(t.Kind, slotKeyOf(t.ledger.plan, slot.Sensor)) > 0
}

// namesEveryDigest reports whether a slot that the part has counted by its digest may meanwhile give way to a reading that does not count.
// No other part could then tell whether this one has counted it.
func (t *partBuilder) namesEveryDigest() bool { return t.Filter.KM != nil && t.Meanwhile != nil }

// firstVersion returns the Before of the first of some changes to a slot.
func firstVersion(changes *query.Changes, slot roster.Slot) query.Version {
	for ; changes.Next != nil; changes = changes.Next {
		for _, h := range changes.Heard {
			if h.Sensor == slot.Sensor && h.First <= slot.Period && slot.Period <= h.Last {
				return h.Before
			}
		}
	}
	return query.Version{}
}
