package sensor

import (
	"testing"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/routing"
)

// The detector takes a run of alarming losses for an attack, so one failing relay must not get all of a period's.
func TestAPeriodsAlarmingReadingsAreSpreadOverTheLanes(t *testing.T) {
	inLane := map[uint8]int{}
	for id := roster.SensorID(1); id < 200; id += 2 {
		inLane[(&Sensor{id: id}).lane(&entry{alarming: true})]++
	}
	for lane := uint8(1); lane <= routing.Lanes; lane++ {
		if inLane[lane] < 30 {
			t.Errorf("100 readings took the lanes %v", inLane)
		}
	}
}
