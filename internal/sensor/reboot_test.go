package sensor_test

import (
	"testing"
	"time"
)

// These relays need most of their budget. The radio's count of it outlasts their reboot.
func TestBusyRelaysKeepWithinTheirBudgetAfterAReboot(t *testing.T) {
	t.Parallel()
	s := storm(2)
	s.Length, s.Sensors, s.TopSpeed, s.TransmitBudget, s.radio.Fringe = 500, []int{140, 140}, 5, 0.004, 0.35
	s.mobility.MinSpeed, s.mobility.MaxSpeed, s.mobility.Roam = 2, 5, 60
	l := newLevee(t, s)
	l.run(3 * time.Minute)
	l.boot()
	l.run(7 * time.Minute)
	if air := l.air.Figures(); air.OverBudget > air.Unicasts/1000 {
		t.Errorf("radios refused %d frames for their budget, beside %d unicasts", air.OverBudget, air.Unicasts)
	}
}
