package ledger

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// A sensor whose flash is full drops readings, and tells how many. That is its own word, and it excuses nothing: the slots
// stay gaps. Its count falls only if it has lost its flash and begun again, so the highest of each rising run add up.

// toldDrops is the count in a report of some period.
type toldDrops struct {
	Period roster.Period
	Count  uint32
}

// mostRunEnds bounds what a captured sensor can have kept. The newest stay.
const mostRunEnds = 128

func (l *Ledger) noteDropped(in roster.Slot, count uint32) {
	home, _ := l.plan.Home(in.Sensor)
	if !l.homes.Contains(home) {
		return
	}
	sub, told := l.subregion(home), toldDrops{in.Period, min(count, uint32(in.Period-l.plan.FirstPeriod(in.Sensor))+1)}
	if sub.Dropped == nil {
		sub.Dropped = map[roster.SensorID]uint32{}
	}
	if sub.DropRuns == nil {
		sub.DropRuns = map[roster.SensorID][]toldDrops{}
	}
	sub.Dropped[in.Sensor] = max(sub.Dropped[in.Sensor], told.Count)
	sub.DropRuns[in.Sensor], sub.dirty = runEnds(append(sub.DropRuns[in.Sensor], told)), true
}

// runEnds sorts some counts, and leaves out those in the middle of a rising run.
func runEnds(all []toldDrops) (ends []toldDrops) {
	slices.SortFunc(all, func(a, b toldDrops) int {
		return cmp.Or(cmp.Compare(a.Period, b.Period), cmp.Compare(a.Count, b.Count))
	})
	for i, told := range all {
		if i == 0 || endsRun(all, i-1) || endsRun(all, i) {
			ends = append(ends, told)
		}
	}
	return ends[max(0, len(ends)-mostRunEnds):]
}

func endsRun(all []toldDrops, i int) bool { return i == len(all)-1 || all[i+1].Count < all[i].Count }

func (sub *subregionState) droppedBy(id roster.SensorID) (sum int) {
	for i, told := range sub.DropRuns[id] {
		if endsRun(sub.DropRuns[id], i) {
			sum += int(told.Count)
		}
	}
	return max(sum, int(sub.Dropped[id])) // release 0.5.0 kept no runs
}

// Dropped returns how many readings the sensors of one home have dropped.
func (l *Ledger) Dropped(home int) (sum int) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	sub := l.subregion(home)
	for id := range sub.Dropped {
		sum += sub.droppedBy(id)
	}
	return sum
}
