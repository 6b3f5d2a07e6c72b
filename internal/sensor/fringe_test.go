package sensor_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

// A third of the pressures are alarming from the third minute on.
func TestLinksInAFringeCarryAFlood(t *testing.T) {
	t.Parallel()
	s := storm(3)
	s.radio.Fringe = 0.5
	isAlarming, flood := alarmingEvery(&s, 3), s.value
	s.value = func(slot roster.Slot) roster.Value {
		if slot.Period < 4 {
			return ordinary
		}
		return flood(slot)
	}
	l := newLevee(t, s)
	l.run(6 * time.Minute)
	atLeast(t, "arrived by the watermark", l.share(0, 5*time.Minute, nil, arrivesWithin(lag)), 0.99)
	atLeast(t, "alarming readings known in 2 s", l.share(2*time.Minute, 5*time.Minute, isAlarming, knownWithin(2*time.Second)), 0.99)
	atLeast(t, "two witnesses", l.share(0, 5*time.Minute, nil, twiceWitnessed), 0.98)
	atMost(t, "transmit share", l.air.Figures().Busiest.TransmitShare, 0.007)
}
