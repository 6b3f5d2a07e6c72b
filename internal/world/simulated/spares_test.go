package simulated

import (
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

// In an outage no control process can tell of the enrolment again.
func TestAnEnrolledSpareStaysOnWhenItsProcessRestarts(t *testing.T) {
	sc, err := scenario.Parse("spares", []byte("layout: {subregions: 2}"))
	if err != nil {
		t.Fatal(err)
	}
	plan, _ := sc.Plan(0)
	w, err := New(sc, plan, nil)
	if err != nil {
		t.Fatal(err)
	}
	spare, chips := roster.SensorID(plan.Enrolled()), ChipsInMemory()
	for start, want := range []bool{false, false, true, true} {
		air := new(diary)
		sensors := w.Sensors([]roster.SensorID{spare}, func(id roster.SensorID) keys.Sensor { return keys.Authority{}.Sensor(plan, id) }, chips, air)
		if sensors.Start(0); (air.station != nil) != want {
			t.Errorf("at start %d the spare is on: %v", start, !want)
		}
		if start == 1 {
			sensors.Install(0, spare)
		}
	}
}
