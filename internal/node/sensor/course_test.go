package sensor_test

import (
	"testing"
	"time"
)

// Each sensor turns every few seconds, so its last reading's beacon soon says little of where it is.
func TestFastSensorsKeepUpOnLongPoorPaths(t *testing.T) {
	t.Parallel()
	s := storm(2)
	s.Length, s.Sensors, s.TopSpeed, s.radio.Fringe = 500, []int{140, 140}, 5, 0.35
	s.mobility.MinSpeed, s.mobility.MaxSpeed, s.mobility.Roam = 2, 5, 10
	for s.seed = 1; s.seed <= 3; s.seed++ {
		l := newLevee(t, s)
		l.run(6 * time.Minute)
		atLeast(t, "arrived by the watermark", l.share(2*time.Minute, 5*time.Minute, nil, arrivesWithin(lag)), 0.99)
		atLeast(t, "arrived in 5 s", l.share(2*time.Minute, 5*time.Minute, nil, arrivesWithin(5*time.Second)), 0.96)
	}
}
