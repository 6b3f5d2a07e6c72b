package sensor_test

import (
	"testing"
	"time"

	"example.com/levee/internal/air"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/mesh"
	"example.com/levee/internal/network"
	"example.com/levee/internal/report"
	"example.com/levee/internal/sensor"
)

// bench is one sensor's radio and instruments, with nobody else on the air.
type bench struct {
	sent []air.Frame
	wake network.Time
}

func (b *bench) Transmit(f air.Frame)                         { b.sent = append(b.sent, f) }
func (b *bench) WakeAt(t network.Time)                        { b.wake = t }
func (b *bench) Locate(network.Time) air.Fix                  { return air.Fix{X: 240, Y: 30} }
func (b *bench) Measure(network.Period) (network.Value, bool) { return ordinary, true }

// FuzzHear plays frames to a sensor. Whatever they are, it must send its own
// report, well formed and authentic.
func FuzzHear(f *testing.F) {
	config := network.DefaultConfig(start, 3)
	config.Encoding = network.EncodingBitmap
	plan, err := network.NewPlan(config)
	if err != nil {
		f.Fatal(err)
	}
	authority := keys.Authority{}
	const id = network.SensorID(5)
	k := authority.Sensor(plan, id)
	digest := report.Digest{Claim: report.Claim{Slot: network.Slot{Sensor: 9}}}
	beacon := mesh.Beacon{Fix: air.Fix{X: 250}, Solicit: true, HasDigest: true, Digest: digest, Window: plan.Period}
	other := report.Report{Header: report.Header{Slot: digest.Slot, HasReading: true}}
	f.Add(uint32(9), beacon.Encode(plan), mesh.Parcel{Holder: 3, Sealed: other.Seal(plan, keys.NewMAC(k.Own))}.Frames(0)[0])
	f.Add(uint32(9), mesh.Receipts{Detour: true, Stubs: []mesh.Stub{{}}}.Encode(), mesh.Receipts{Stubs: []mesh.Stub{{}}}.Encode())

	f.Fuzz(func(t *testing.T, from uint32, first, second []byte) {
		b := &bench{}
		s := sensor.New(plan, id, k, b, b, 1)
		s.Wake(start)
		for i := range 60 {
			payload := [][]byte{first, second}[i%2]
			s.Hear(start, air.Frame{From: air.Addr(from) + air.Addr(i/2), To: air.OfSensor(id), Payload: payload[:min(len(payload), air.MaxPayload)]})
		}
		for b.wake < at(plan.Period+time.Second) {
			s.Wake(b.wake)
		}
		var parts mesh.Assembler
		for _, frame := range b.sent {
			if len(frame.Payload) > air.MaxPayload {
				t.Fatalf("sent %d bytes in one frame", len(frame.Payload))
			}
			if p, ok := parts.Add(start, frame); ok {
				if r, err := report.Parse(plan, p.Sealed); err == nil && r.Sensor == id && r.HasReading && report.Authentic(p.Sealed, keys.NewMAC(k.Own)) {
					return
				}
			}
		}
		t.Error("the sensor never sent its reading")
	})
}
