package routing

import (
	"reflect"
	"testing"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

type recorder []transceiver.Frame

func (r *recorder) Transmit(f transceiver.Frame) { *r = append(*r, f) }
func (r *recorder) WakeAt(roster.Time)           {}

func TestGatewayBundlesReceiptsByHopAndDetoursAFewTimes(t *testing.T) {
	plan := testPlan(t, 3)
	now, self := plan.Start, transceiver.OfStorage(1)
	var port recorder
	g := NewGateway(plan, 1, &port, func(roster.Time, []byte) {})
	var receipts []report.Receipt
	for i, from := range []transceiver.Addr{201, 202, 201} {
		encoded := []byte{byte(i)}
		g.Hear(now, transceiver.Frame{From: from, To: self, Payload: Parcel{Encoded: encoded}.Frames(0)[0]})
		receipts = append(receipts, report.Receipt{Report: report.IDOf(encoded)})
	}
	for from, x := range map[transceiver.Addr]float64{202: 790, 203: 770, 204: 760} {
		g.Hear(now, transceiver.Frame{From: from, To: transceiver.Broadcast, Payload: (&Beacon{Fix: transceiver.Fix{X: x, Y: 30}}).Encode(plan)})
	}

	g.Acknowledge(now, append(receipts, report.Receipt{Report: report.IDOf([]byte("never heard"))}))
	for i := 1; i < len(port); i++ {
		g.Sent(now, port[i], false)
	}
	lone := []Stub{StubOf(receipts[1])}
	want := recorder{
		{From: self, To: 201, Payload: Receipts{Stubs: []Stub{StubOf(receipts[0]), StubOf(receipts[2])}}.Encode()},
		{From: self, To: 202, Payload: Receipts{Stubs: lone}.Encode()},
		{From: self, To: 203, Payload: Receipts{Detour: true, For: 202, Detours: 1, Stubs: lone}.Encode()},
		{From: self, To: 204, Payload: Receipts{Detour: true, For: 202, Detours: 2, Stubs: lone}.Encode()},
		{From: self, To: 203, Payload: Receipts{Detour: true, For: 202, Detours: 3, Stubs: lone}.Encode()},
	}
	if !reflect.DeepEqual(port, want) {
		t.Errorf("sent %v, want %v", port, want)
	}
}
