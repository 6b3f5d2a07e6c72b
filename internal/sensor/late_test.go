package sensor_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// crossing is a bench that passes from subregion 0 into 1 just after a given time.
type crossing struct {
	bench
	after roster.Time
}

func (c *crossing) Locate(now roster.Time) transceiver.Fix {
	return transceiver.Fix{X: 499.9 + now.Sub(c.after).Seconds(), Y: 30}
}

func TestLateWakeKeepsTheSlotsSubregion(t *testing.T) {
	config := roster.DefaultConfig(start, 3)
	config.Range = 1000 // so that it needs no relay
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	slot := roster.Slot{Sensor: 4}
	c := &crossing{after: plan.TimeOf(slot)}
	s := sensor.New(plan, slot.Sensor, keys.Authority{}.Sensor(plan, slot.Sensor), c, c, flash.NewMemory(flash.Size), 1)
	s.Wake(start)
	s.Wake(c.after.Add(time.Second))
	for c.wake < c.after.Add(5*time.Second) {
		s.Wake(c.wake)
	}
	for _, f := range c.sent {
		if encoded, ok := routing.ReportStart(f.Payload); ok {
			if h, err := report.ParseHeader(plan, encoded); err != nil || h.Slot != slot || h.Subregion != 0 {
				t.Fatalf("sent %+v, %v; the reading was due in subregion 0", h, err)
			}
			return
		}
	}
	t.Error("the sensor never sent its reading")
}
