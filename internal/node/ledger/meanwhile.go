package ledger

import (
	"slices"

	"example.com/levee/internal/node/query"
	"example.com/levee/internal/proto/roster"
)

// The writer can run between the parts of an answer. One part may then list a slot as silent, and a later one count
// its reading. So each part names the slots that its subregion has gained since the answer began, and the totals count them once.
// If one of those is a further version, the part with the first may have been read by then, and have seen no need to name it.

// Changes returns what a query's Meanwhile must be set to, before its first part is read. It may overlap any other call.
// Whoever holds the result keeps every later change in memory.
func (l *Ledger) Changes() *query.Changes { return l.changes.Load() }

func (l *Ledger) noteHeard(id roster.SensorID, s, before int, periods run) {
	l.unlinked = append(l.unlinked, query.Heard{Sensor: id, Subregion: int32(s), Before: int32(before), First: periods.First, Last: periods.Last})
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
			if t.conflicted = append(t.conflicted, slot); h.Before != query.Unheard && h.Before != h.Subregion && t.countedElsewhere(slot) {
				t.again = append(t.again, slot)
			}
		}
	}
}

// countedElsewhere reports whether another part of the query has had a version of a slot since before the answer began.
func (t *partBuilder) countedElsewhere(slot roster.Slot) bool {
	s := firstHolder(t.Meanwhile, slot)
	if s == t.part.Subregion || !slices.Contains(t.Subregions, s) {
		return false
	}
	plan, p := t.ledger.plan, t.ledger.read(s, slot.Period)
	at := slotKeyOf(plan, slot.Sensor)
	first, end := p.notesAt(at)
	return first < end || len(narrow(&t.Filter, plan, s, p.Rows[t.Kind]).at(at)) > 0
}

// firstHolder returns the Before of the first of some changes to a slot.
func firstHolder(changes *query.Changes, slot roster.Slot) int {
	for ; changes.Next != nil; changes = changes.Next {
		for _, h := range changes.Heard {
			if h.Sensor == slot.Sensor && h.First <= slot.Period && slot.Period <= h.Last {
				return int(h.Before)
			}
		}
	}
	return query.Unheard
}
