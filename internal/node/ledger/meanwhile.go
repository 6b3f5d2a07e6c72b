package ledger

import (
	"slices"

	"example.com/levee/internal/node/query"
	"example.com/levee/internal/proto/roster"
)

// The writer can run between the parts of an answer. One part may then list a slot as silent, and a later one count
// its reading. So each part names the slots that its subregion has gained since the answer began, and the totals count them once.

// Changes returns what a query's Meanwhile must be set to, before its first part is read. It may overlap any other call.
// Whoever holds the result keeps every later change in memory.
func (l *Ledger) Changes() *query.Changes { return l.changes.Load() }

func (l *Ledger) noteHeard(id roster.SensorID, s int, periods run) {
	l.unlinked = append(l.unlinked, query.Heard{Sensor: id, Subregion: int32(s), First: periods.First, Last: periods.Last})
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
			t.conflicted = append(t.conflicted, roster.Slot{Sensor: h.Sensor, Period: p})
		}
	}
}
