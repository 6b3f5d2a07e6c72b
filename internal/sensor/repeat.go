package sensor

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// Nothing tells a sensor that a carried digest has come out. The chain of sensors may have been broken, or every link down.
// So while nobody answers it, it has its older alarming readings carried again, with budget that nothing else needs.

const (
	// Most breaks in the chain are short, so a reading goes again soonTimes, once in each soonEvery.
	soonEvery, soonTimes = time.Minute, 4
	// Older ones go in laps, from the newest to the oldest. A lap begins at most every lapEvery.
	lapEvery = 5 * time.Minute
)

// lap is a round of those.
type lap struct {
	began roster.Time
	// before is the period of the last reading that went, or 0 once the lap is over.
	before roster.Period
}

// repeatCarried must be called once a period, before its reading is taken.
func (s *Sensor) repeatCarried(now roster.Time, period roster.Period) {
	if s.unheard == 0 || s.primaryAlone || s.crowded || s.plan.Witnesses == 0 || !s.router.Affords(now, routing.Repeat) {
		return
	}
	every := roster.Period((soonEvery + s.plan.Period - 1) / s.plan.Period)
	var again []flash.Reading
	for i := range roster.Period(soonTimes) {
		p := period - (i+1)*every
		again = append(again, s.stranded(p, p+1, 1)...)
	}
	if s.lap.before == 0 && now.Sub(s.lap.began) >= lapEvery {
		s.lap = lap{now, max(0, period-soonTimes*every)}
	}
	seats := routing.RepeatSeats - len(again)
	older := s.stranded(period-report.MaxCarriedAge, s.lap.before, seats)
	if s.lap.before = 0; len(older) == seats {
		s.lap.before = older[seats-1].Period
	}
	for _, r := range append(again, older...) {
		h := s.headerOf(r)
		s.router.Carry(now, h.Claim(s.plan).Digest(s.own), routing.BothWays, true)
	}
}

// stranded returns the newest n alarming readings of the periods from <= p < before that no connected node is known to hold.
func (s *Sensor) stranded(from, before roster.Period, n int) (newest []flash.Reading) {
	for q := range s.flash.Queues() {
		if !q.Alarming() || q.Standing != flash.Unlogged && q.Standing != flash.WithPrimary {
			continue
		}
		enough := len(newest) + n
		for r := range q.Before(before) {
			if r.Period < from || len(newest) == enough {
				break
			}
			newest = append(newest, r)
		}
	}
	slices.SortFunc(newest, func(a, b flash.Reading) int { return cmp.Compare(b.Period, a.Period) })
	return newest[:min(n, len(newest))]
}
