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

// bench is one sensor's radio and instruments, with nobody else on the air.
type bench struct {
	sent []transceiver.Frame
	wake roster.Time
}

func (b *bench) Transmit(f transceiver.Frame)               { b.sent = append(b.sent, f) }
func (b *bench) WakeAt(t roster.Time)                       { b.wake = t }
func (b *bench) Locate(roster.Time) transceiver.Fix         { return transceiver.Fix{X: 240, Y: 30} }
func (b *bench) Measure(roster.Period) (roster.Value, bool) { return ordinary, true }

// FuzzHear plays frames to a sensor. Whatever they are, it must send its own
// report, well formed and authentic.
func FuzzHear(f *testing.F) {
	config := roster.DefaultConfig(start, 3)
	config.Encoding = roster.EncodingBitmap
	plan, err := roster.NewPlan(config)
	if err != nil {
		f.Fatal(err)
	}
	authority := keys.Authority{}
	const id = roster.SensorID(5)
	k := authority.Sensor(plan, id)
	digest := report.Digest{Claim: report.Claim{Slot: roster.Slot{Sensor: 9}}}
	beacon := routing.Beacon{Fix: transceiver.Fix{X: 250}, Solicit: true, HasDigest: true, Digest: digest, Window: plan.Period}
	other := report.Report{Header: report.Header{Slot: digest.Slot, HasReading: true}}
	f.Add(uint32(9), beacon.Encode(plan), routing.Parcel{Holder: 3, Encoded: other.Encode(plan, keys.NewMAC(k.Own))}.Frames(0)[0])
	f.Add(uint32(9), routing.Receipts{Detour: true, Stubs: []routing.Stub{{}}}.Encode(), routing.Receipts{Stubs: []routing.Stub{{}}}.Encode())

	f.Fuzz(func(t *testing.T, from uint32, first, second []byte) {
		b := &bench{}
		s := sensor.New(plan, id, k, b, b, flash.NewMemory(flash.Size), 1)
		s.Wake(start)
		for i := range 60 {
			payload := [][]byte{first, second}[i%2]
			s.Hear(start, transceiver.Frame{From: transceiver.Addr(from) + transceiver.Addr(i/2), To: transceiver.OfSensor(id), Payload: payload[:min(len(payload), transceiver.MaxPayload)]})
		}
		for b.wake < at(plan.Period+time.Second) {
			s.Wake(b.wake)
		}
		var parts routing.Assembler
		for _, frame := range b.sent {
			if len(frame.Payload) > transceiver.MaxPayload {
				t.Fatalf("sent %d bytes in one frame", len(frame.Payload))
			}
			if p, ok := parts.Add(start, frame); ok {
				if r, err := report.Parse(plan, p.Encoded); err == nil && r.Sensor == id && r.HasReading && report.Authentic(p.Encoded, keys.NewMAC(k.Own)) {
					return
				}
			}
		}
		t.Error("the sensor never sent its reading")
	})
}

// carried is the reports in a frame, and what its receipt must name and cover.
type carried struct {
	reports []*report.Report
	ref     routing.Ref
	report.Members
}

// opened returns nothing unless the frame is a whole report or pack.
func opened(plan *roster.Plan, f transceiver.Frame) carried {
	p, _ := new(routing.Assembler).Add(0, f)
	return unpacked(plan, p)
}

func unpacked(plan *roster.Plan, p routing.Parcel) (c carried) {
	for _, encoded := range report.Unpack(plan, p.Encoded) {
		if r, err := report.Parse(plan, encoded); err == nil {
			c.reports, c.Members = append(c.reports, r), append(c.Members, report.IDOf(encoded))
		}
	}
	c.ref = routing.RefOf(report.IDOf(p.Encoded))
	return c
}
