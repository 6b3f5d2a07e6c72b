package sensor_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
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

// Long reports cross poor links here, so calls to where a neighbour no longer is would leave the relays no room for a backlog.
func TestFastSensorsLeaveTheirRelaysRoomForTheBacklog(t *testing.T) {
	t.Parallel()
	s := storm(2)
	s.Length, s.Sensors, s.TopSpeed, s.Encoding, s.Witnesses = 500, []int{140, 140}, 5, roster.EncodingPlain, 12
	s.radio.Loss, s.radio.ReportLoss = 0.15, 0.12
	s.mobility.MinSpeed, s.mobility.MaxSpeed, s.mobility.Roam = 2, 5, 60
	for s.seed = 1; s.seed <= 3; s.seed++ {
		l := newLevee(t, s)
		l.run(14 * time.Minute)
		atLeast(t, "arrived in 4 minutes", l.share(5*time.Minute, 10*time.Minute, nil, arrivesWithin(4*time.Minute)), 0.997)
	}
}
