package ledger

import (
	"slices"

	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// Reported returns the time of the newest slot that most of the roster has
// reported, or 0 if most have reported none. Sensors know the time, so it is in
// the past whatever any clock says, and no minority of them can make it later.
// It sorts the roster, and may be called only where the ledger may be changed.
func (l *Ledger) Reported() roster.Time {
	var newest []roster.Time
	for sub, w := range l.owing {
		newest = append(newest, l.lastReported(w.id, sub.Tracks[w.member]))
	}
	if len(newest) == 0 {
		return 0
	}
	slices.Sort(newest)
	return newest[(len(newest)-1)/2]
}

// NewestReported is Reported for any one of the roster. Dead sensors cannot hold it back, but one that is captured can make it later.
func (l *Ledger) NewestReported() (newest roster.Time) {
	for sub, w := range l.owing {
		newest = max(newest, l.lastReported(w.id, sub.Tracks[w.member]))
	}
	return newest
}

// lastReported returns the time of a sensor's newest slot that was heard, or 0.
func (l *Ledger) lastReported(id roster.SensorID, t track) roster.Time {
	if last := t.last(); last != nil {
		return l.plan.TimeOf(roster.Slot{Sensor: id, Period: last.Period})
	}
	return 0
}

// Roster counts the sensors that Reported consults.
func (l *Ledger) Roster() (count int) {
	for range l.owing {
		count++
	}
	return count
}

// owing yields the sensors of the owned homes that are neither retired nor spare. Those that were added to a
// running shard count once they have been heard, or a large addition would leave it with no majority.
func (l *Ledger) owing(yield func(*subregionState, *sensorIndex) bool) {
	for home := range l.owned.All {
		sub, added := l.subregion(home), l.plan.StartOf(home) > l.plan.StartOf(l.owned.First)
		for _, watches := range sub.index {
			for i := range watches {
				if added && len(sub.Tracks[watches[i].member]) == 0 {
					continue
				}
				if watches[i].nextDue != roster.Never && !yield(sub, &watches[i]) {
					return
				}
			}
		}
	}
}

// Beyond reports whether a sensor that has not been revoked has reported for a time after t.
// It may be called only where the ledger may be changed.
func (l *Ledger) Beyond(id roster.SensorID, t roster.Time) bool {
	home, member := l.plan.Home(id)
	return l.homes.Contains(home) && !l.Revoked(id) && l.lastReported(id, l.subregion(home).Tracks[member]) > t
}

// WithoutBeyond returns a copy of some readings, without those of the sensors that are Beyond a time. It may overlap anything.
func (l *Ledger) WithoutBeyond(readings []observed.Reading, t roster.Time) []observed.Reading {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(readings), func(h observed.Reading) bool { return l.Beyond(h.Sensor, t) })
}

// MostBeyond is Beyond for most of an owned subregion's own sensors in service.
func (l *Ledger) MostBeyond(home int, t roster.Time) bool {
	lead := 0
	for _, watches := range l.subregion(home).index {
		for _, w := range watches {
			if l.Beyond(w.id, t) {
				lead++
			} else if w.nextDue != roster.Never {
				lead--
			}
		}
	}
	return lead > 0
}
