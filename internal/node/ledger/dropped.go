package ledger

import "example.com/levee/internal/proto/roster"

// A sensor whose flash is full drops readings, and tells how many it has dropped in its life. That is its own
// word, and it excuses nothing: the slots stay gaps. The highest count stands, so an old report changes nothing.

func (l *Ledger) noteDropped(in roster.Slot, count uint32) {
	home, _ := l.plan.Home(in.Sensor)
	if !l.homes.Contains(home) {
		return
	}
	sub := l.subregion(home)
	if count = min(count, uint32(in.Period-l.plan.FirstPeriod(in.Sensor))+1); count <= sub.Dropped[in.Sensor] {
		return
	}
	if sub.Dropped == nil {
		sub.Dropped = map[roster.SensorID]uint32{}
	}
	sub.Dropped[in.Sensor], sub.dirty = count, true
}

// Dropped returns how many readings the sensors of one home have dropped.
func (l *Ledger) Dropped(home int) (sum int) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, count := range l.subregion(home).Dropped {
		sum += int(count)
	}
	return sum
}
