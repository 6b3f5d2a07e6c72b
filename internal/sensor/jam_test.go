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

// sendings counts how often a sensor that gets no receipt sends one period's reading,
// after three of its frames have failed with the given time on the air.
func sendings(t *testing.T, value roster.Value, airtime time.Duration) int {
	plan, err := roster.NewPlan(roster.DefaultConfig(start, 4))
	if err != nil {
		t.Fatal(err)
	}
	const id = roster.SensorID(5)
	b := &bench{}
	s := sensor.New(plan, id, keys.Authority{}.Sensor(plan, id), b, measuring{b, value}, flash.NewMemory(flash.Size), 1)
	s.Wake(start)
	taken := plan.TimeOf(roster.Slot{Sensor: id})
	for range 3 {
		s.Sent(taken, transceiver.Frame{Airtime: airtime, Payload: new(routing.Beacon).Encode(plan)}, false)
	}
	for b.wake <= taken.Add(plan.Lag) {
		s.Wake(b.wake)
	}
	attempts := map[uint8]bool{}
	for _, f := range b.sent {
		if encoded, ok := routing.ReportStart(f.Payload); ok {
			h, _ := report.ParseHeader(plan, encoded)
			attempts[h.Attempt] = true
		}
	}
	return len(attempts)
}

// measuring always reads one value.
type measuring struct {
	transceiver.Instruments
	value roster.Value
}

func (m measuring) Measure(roster.Period) (roster.Value, bool) { return m.value, true }

func TestInAJamOnlyAlarmingReadingsAreSentAgainAndAgain(t *testing.T) {
	faded, jammed := sendings(t, ordinary, time.Millisecond), sendings(t, ordinary, 0)
	if jammed != 2 || faded <= jammed {
		t.Errorf("an ordinary reading goes %d times in a jam, and %d times over a fading link", jammed, faded)
	}
	if faded, jammed := sendings(t, alarming, time.Millisecond), sendings(t, alarming, 0); jammed != faded || jammed <= 2 {
		t.Errorf("an alarming reading goes %d times in a jam, and %d times over a fading link", jammed, faded)
	}
}
