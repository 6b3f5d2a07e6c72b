package sensor_test

import (
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// The sensor hears seven ordinary digests and an alarming one before each reading, and gets no receipt.
func TestPlainRecordsOfOrdinaryReadingsGiveWayOnceAReadingIsUnanswered(t *testing.T) {
	config := roster.DefaultConfig(start, 4)
	config.Encoding = roster.EncodingPlain
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	const id = roster.SensorID(5)
	b := &bench{}
	s := sensor.New(plan, id, keys.Authority{}.Sensor(plan, id), b, b, flash.NewMemory(flash.Size), 1)
	s.Wake(start)
	for p, want := range []int{8, 3} {
		period := roster.Period(p)
		taken := plan.TimeOf(roster.Slot{Sensor: id, Period: period})
		for b.wake < taken {
			s.Wake(b.wake)
		}
		value := alarming
		for other, left := id+1, 8; left > 0; other++ {
			if plan.Kind(other) != roster.Pressure {
				continue
			}
			claim := report.Claim{Slot: roster.Slot{Sensor: other, Period: period}, Band: plan.Scale(other).Band(value)}
			beacon := routing.Beacon{Fix: transceiver.Fix{X: 230}, HasDigest: true, Digest: report.Digest{Claim: claim}, Window: plan.Period}
			s.Hear(taken-1, transceiver.Frame{From: transceiver.OfSensor(other), To: transceiver.Broadcast, Payload: beacon.Encode(plan)})
			value, left = ordinary, left-1
		}
		s.Wake(taken)
		var parts routing.Assembler
		var last routing.Parcel
		for _, f := range b.sent {
			if whole, ok := parts.Add(taken, f); ok {
				last = whole
			}
		}
		r, err := report.Parse(plan, report.Unpack(plan, last.Encoded)[0])
		if err != nil || r.Period != period || len(r.Block.Plain) != want {
			t.Fatalf("period %d should have %d records: %+v, %v", period, want, r, err)
		}
	}
}
