package ledger

import (
	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Sensors describes the sensors of one home. One is silent if it owes a slot
// at or before the watermark and has not been heard since.
func (l *Ledger) Sensors(home int, watermark roster.Time) []api.Sensor {
	l.mu.RLock()
	defer l.mu.RUnlock()
	sub := l.subregion(home)
	var all []api.Sensor
	carried := trailFinder{Ledger: l, to: watermark.Add(l.plan.Lag)}
	for _, id := range l.plan.Members(home) {
		s := l.describe(sub, id, watermark)
		if c, _ := carried.newest(id); c != nil {
			if taken := l.plan.TimeOf(roster.Slot{Sensor: id, Period: c.Last}).Stamp(); s.LastHeard == nil || taken > *s.LastHeard {
				s.LastHeard = &taken
			}
		}
		all = append(all, s)
	}
	return all
}

func (l *Ledger) describe(sub *subregionState, id roster.SensorID, watermark roster.Time) api.Sensor {
	home, member := l.plan.Home(id)
	kind := l.plan.Kind(id)
	s := api.Sensor{Sensor: int(id), Kind: kind.String(), State: api.SensorReporting, Home: home, Subregion: home, Dropped: sub.droppedBy(id)}
	seen, across := l.wholeOf(home, 0), 0.5
	last := sub.Tracks[member].last()
	if last != nil {
		seen, s.Subregion = l.sightingOf(id, last), int(last.Subregion)
		s.LastHeard = new(seen.at.Stamp())
		if s.Placed = last.Exact; s.Placed {
			across = (float64(last.Y) + 0.5) / 256
		}
	}
	s.X, s.Y = (seen.west+seen.east)/2, across*l.plan.Width
	switch due := sub.index[kind][sub.indexOf[member]].nextDue; {
	case l.Revoked(id):
		s.State = api.SensorRevoked
	case due == roster.Never && last == nil && sub.orders[id] == nil:
		s.State = api.SensorSpare
	case due == roster.Never:
		s.State = api.SensorRetired
	case due <= watermark:
		s.State = api.SensorSilent
	}
	return s
}

// SilentIn returns the sensors last heard in subregion s that have owed a slot
// since a given time or longer. Outside the owned subregions, it knows only those that can walk into one.
func (l *Ledger) SilentIn(s int, since roster.Time) (silent []api.Sensor) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for home := range l.plan.Around(s).All {
		if !l.homes.Contains(home) {
			continue
		}
		sub := l.subregion(home)
		for _, watches := range sub.index {
			for _, w := range watches {
				if w.nextDue > since {
					continue
				}
				if last := sub.Tracks[w.member].last(); last == nil && home == s || last != nil && int(last.Subregion) == s {
					silent = append(silent, l.describe(sub, w.id, since))
				}
			}
		}
	}
	return silent
}
