package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Anyone can put a spoofed report on the air, so leaving one out withholds nothing.
func TestLeavingOutASpoofedRowIsNoCheating(t *testing.T) {
	b := running(t)
	b.lie(2, hideAlarming)
	r := b.skip(21)
	b.hearBytes(2, r.Encode(b.plan, b.ring.For(22)))
	b.run(2 * b.plan.Lag)
	b.expect(b.ask(2), api.GapsExplained, 0, 1)
	b.expectNoMisbehaviour()
}

func TestARowOfNoSensorIsProofOfCheatingToo(t *testing.T) {
	b := running(t)
	b.lie(2, func(s *signedlog.Statement) {
		s.Rows = append(s.Rows, signedlog.Row{Slot: roster.Slot{Sensor: roster.MaxSensors - 1}})
	})
	b.run(10 * time.Second)
	b.expect(b.ask(2), api.Suspect, 0, 0)
}
