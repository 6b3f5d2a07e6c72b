package sensor_test

import (
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

type congestible struct {
	*bench
	congested bool
}

func (c congestible) Congested() bool { return c.congested }

func TestOnACongestedRadioAnOrdinaryReadingWaitsToRideWithTheNext(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(start, 4))
	if err != nil {
		t.Fatal(err)
	}
	// Nobody answers. This counts the reports that the first reading heads, and those in which it rides.
	goes := func(value roster.Value, congested bool) (heads, rides int) {
		const id = roster.SensorID(5)
		b := &bench{}
		s := sensor.New(plan, id, keys.Authority{}.Sensor(plan, id), congestible{b, congested}, measuring{b, value}, flash.NewMemory(flash.Size), 1)
		for s.Wake(start); b.wake <= plan.TimeOf(roster.Slot{Sensor: id, Period: 1}); {
			s.Wake(b.wake)
		}
		for _, f := range b.sent {
			encoded, _ := routing.ReportStart(f.Payload)
			for i, one := range report.Unpack(plan, encoded) {
				if h, err := report.ParseHeader(plan, one); err == nil && h.Period == 0 {
					heads, rides = heads+1-min(i, 1), rides+min(i, 1)
				}
			}
		}
		return heads, rides
	}
	if heads, rides := goes(ordinary, true); heads != 1 || rides != 1 {
		t.Errorf("an ordinary reading goes %d times, and rides %d times", heads, rides)
	}
	usually, _ := goes(alarming, false)
	if heads, _ := goes(alarming, true); heads != usually || heads < 3 {
		t.Errorf("an alarming reading goes %d times, and usually %d", heads, usually)
	}
}
