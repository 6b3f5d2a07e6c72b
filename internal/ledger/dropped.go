package ledger

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// A sensor whose flash is full drops readings, and tells how many. That is its own word, and it excuses nothing: the slots
// stay gaps. Its count falls if it has lost its flash and begun again, and then the highest of each flash add up. It also
// falls if the sensor goes on from an earlier copy, as in a move.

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

// beginsAfresh reports whether a count is a new flash's. That cannot have dropped more readings than were taken since the last count.
func (t toldDrops) beginsAfresh(last toldDrops) bool {
	return t.Count < last.Count && roster.Period(t.Count) <= t.Period-last.Period
}

func (sub *subregionState) droppedBy(id roster.SensorID) (sum int) {
	all, highest := sub.DropRuns[id], uint32(0)
	for i, told := range all {
		if highest = max(highest, told.Count); i == len(all)-1 || all[i+1].beginsAfresh(told) {
			sum, highest = sum+int(highest), 0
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
