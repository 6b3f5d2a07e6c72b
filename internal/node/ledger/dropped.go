package ledger

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A sensor whose flash is full drops readings, and tells how many. That is its own word, and it excuses nothing: the slots
// stay gaps. It begins a new count if it loses its flash, and those add up. Of each the highest stands, so an old report changes nothing.

// mostCounts bounds what a captured sensor can have kept. The newest stay.
const mostCounts = 64

func (l *Ledger) noteDropped(in roster.Slot, told report.Drops) {
	home, _ := l.plan.Home(in.Sensor)
	if !l.homes.Contains(home) {
		return
	}
	sub := l.subregion(home)
	told.Count = min(told.Count, uint32(in.Period-l.plan.FirstPeriod(in.Sensor))+1)
	if told.Since != 0 {
		sub.noteNamedDrops(in.Sensor, told)
	} else if told.Count > sub.Dropped[in.Sensor] {
		if sub.Dropped == nil {
			sub.Dropped = map[roster.SensorID]uint32{}
		}
		sub.Dropped[in.Sensor], sub.dirty = told.Count, true
	}
}

func (sub *subregionState) noteNamedDrops(id roster.SensorID, told report.Drops) {
	counts := sub.NamedDrops[id]
	switch i, known := slices.BinarySearchFunc(counts, told, func(a, b report.Drops) int { return cmp.Compare(a.Since, b.Since) }); {
	case !known:
		counts = slices.Insert(counts, i, told)
	case told.Count > counts[i].Count:
		counts[i] = told
	default:
		return
	}
	if sub.NamedDrops == nil {
		sub.NamedDrops = map[roster.SensorID][]report.Drops{}
	}
	sub.NamedDrops[id], sub.dirty = counts[max(0, len(counts)-mostCounts):], true
}

func (sub *subregionState) droppedBy(id roster.SensorID) int {
	return int(sub.Dropped[id]) + sumOfDrops(sub.NamedDrops[id])
}

func sumOfDrops(counts []report.Drops) (sum int) {
	for _, c := range counts {
		sum += int(c.Count)
	}
	return sum
}

// Dropped returns how many readings the sensors of one home have dropped.
func (l *Ledger) Dropped(home int) (sum int) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	sub := l.subregion(home)
	for _, count := range sub.Dropped {
		sum += int(count)
	}
	for _, counts := range sub.NamedDrops {
		sum += sumOfDrops(counts)
	}
	return sum
}
