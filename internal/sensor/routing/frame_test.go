package routing

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

func testPlan(t testing.TB, subregions int) *roster.Plan {
	t.Helper()
	plan, err := roster.NewPlan(roster.DefaultConfig(roster.Time(time.Hour), subregions))
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestBeaconSurvivesTheAirAnywhereOnTheLevee(t *testing.T) {
	plan := testPlan(t, 5000)
	now := plan.PeriodStart(1001)
	for _, home := range []int{1, 63, 64, 4998} {
		for _, step := range []int{-1, 0, 1} {
			id := plan.Members(home)[3]
			sent := Beacon{
				Fix: transceiver.Fix{X: float64(home+step)*plan.Length + 499.9, Y: 41, VX: -1.2, VY: 0.3}, Load: 17, Fringe: 130,
				HasDigest: true, Plea: true, Window: plan.Period / 4,
				Digest: report.Digest{Claim: report.Claim{Slot: roster.Slot{Sensor: id, Period: 999}, Band: 17, Subregion: home}, Tag: 1<<63 + 5},
			}
			got, err := ParseBeacon(plan, now, transceiver.Frame{From: transceiver.OfSensor(id), Payload: sent.Encode(plan)})
			if a, b := got.Fix, sent.Fix; math.Hypot(a.X-b.X, a.Y-b.Y) > 0.5 || math.Hypot(a.VX-b.VX, a.VY-b.VY) > 0.01 {
				t.Errorf("fix %+v came out as %+v", b, a)
			}
			if got.Fix = sent.Fix; err != nil || !reflect.DeepEqual(got, sent) {
				t.Errorf("%+v came out as %+v, %v", sent, got, err)
			}
		}
	}
}

func TestDigestKeepsItsPeriodAtBothEndsOfItsAge(t *testing.T) {
	plan := testPlan(t, 3)
	sent := Beacon{HasDigest: true, Digest: report.Digest{Claim: report.Claim{Slot: roster.Slot{Period: 20}}}}
	for _, heard := range []roster.Time{plan.PeriodStart(20) - 1, plan.PeriodStart(20 + MaxDigestAge + 1)} {
		if got, err := ParseBeacon(plan, heard, transceiver.Frame{Payload: sent.Encode(plan)}); err != nil || got.Digest != sent.Digest {
			t.Errorf("heard at %v: %+v, %v", heard, got.Digest, err)
		}
	}
}

func TestParcelsOfEverySizeReassembleBetweenAnothersFragments(t *testing.T) {
	var a Assembler
	for size := 1; size <= report.MaxSize; size++ {
		sent := Parcel{Holder: 2, Lane: 3, Missed: true, Encoded: bytes.Repeat([]byte{byte(size), 1, 2}, size)[:size]}
		noise := Parcel{Encoded: make([]byte, report.MaxSize)}.Frames(byte(size))
		frames := sent.Frames(byte(size))
		for i, payload := range frames {
			a.Add(0, transceiver.Frame{From: 2, Payload: noise[i]})
			got, whole := a.Add(0, transceiver.Frame{From: 1, Payload: payload})
			if len(payload) > transceiver.MaxPayload || whole != (i == len(frames)-1) || whole && !reflect.DeepEqual(got, sent) {
				t.Fatalf("size %d, frame %d of %d bytes: got %+v, %v", size, i, len(payload), got, whole)
			}
		}
	}
}

func TestAParcelWithAFragmentMissingIsNeverWhole(t *testing.T) {
	frames := Parcel{Encoded: make([]byte, 300)}.Frames(1)
	for lost := range frames {
		var a Assembler
		for _, payload := range slices.Delete(slices.Clone(frames), lost, lost+1) {
			if _, whole := a.Add(0, transceiver.Frame{Payload: payload}); whole {
				t.Errorf("whole without fragment %d", lost)
			}
		}
	}
}

func FuzzParseBeacon(f *testing.F) {
	plan := testPlan(f, 3)
	f.Add(uint32(1), (&Beacon{HasDigest: true}).Encode(plan))
	f.Fuzz(func(t *testing.T, from uint32, payload []byte) {
		b, err := ParseBeacon(plan, plan.PeriodStart(9), transceiver.Frame{From: transceiver.Addr(from), Payload: payload})
		if err == nil && b.HasDigest && (!b.Digest.Possible(plan) || b.Window > plan.Period) {
			t.Errorf("accepted %+v", b)
		}
	})
}

func FuzzAssembler(f *testing.F) {
	frames := Parcel{Encoded: make([]byte, 200)}.Frames(1)
	f.Add(frames[0], frames[1])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var a Assembler
		for from := range transceiver.Addr(2 * maxPartials) {
			for _, payload := range [][]byte{first, second} {
				payload = payload[:min(len(payload), transceiver.MaxPayload)]
				Identify(payload)
				if p, _ := a.Add(0, transceiver.Frame{From: from, Payload: payload}); len(p.Encoded) > report.MaxSize || len(a.partials) > maxPartials {
					t.Fatalf("%d bytes assembled, %d partials held", len(p.Encoded), len(a.partials))
				}
			}
		}
	})
}

func FuzzParseReceipts(f *testing.F) {
	f.Add(Receipts{Detour: true, For: 77, Stubs: slices.Repeat([]Stub{{Ref: 1<<23 - 1, Custody: true, Tag: 9}}, MaxStubs)}.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		r, err := ParseReceipts(payload, nil)
		if err != nil {
			return
		}
		if again, err := ParseReceipts(r.Encode(), nil); err != nil || !reflect.DeepEqual(again, r) || len(r.Stubs) > MaxStubs {
			t.Errorf("%+v came back as %+v, %v", r, again, err)
		}
	})
}
