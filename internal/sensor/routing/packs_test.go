package routing

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// packOf returns an ordinary first try of a slot, with so many of the readings before it.
func packOf(plan *roster.Plan, slot roster.Slot, subregion, riders int) ([]byte, report.Members) {
	head := report.Report{Header: ordinaryFirst}
	head.Slot, head.Subregion = slot, subregion
	older := slices.Repeat([]report.Header{head.Header}, riders)
	for i := range older {
		older[i].Period -= roster.Period(i + 1)
	}
	return head.Pack(plan, keys.Authority{}.Sensor(plan, slot.Sensor).MAC(), older)
}

func TestAGatewayAnswersAPackOnceStorageHasAnsweredAllOfIt(t *testing.T) {
	plan := testPlan(t, 3)
	var port recorder
	var delivered report.Members
	g := NewGateway(plan, 1, &port, func(_ roster.Time, encoded []byte) { delivered = append(delivered, report.IDOf(encoded)) })
	pack, members := packOf(plan, roster.Slot{Sensor: plan.Members(1)[0], Period: 9}, 1, 2)
	g.Hear(plan.Start, transceiver.Frame{From: 201, To: transceiver.OfStorage(1), Payload: Parcel{Encoded: pack}.Frames(0)[0]})
	if !slices.Equal(delivered, members) {
		t.Fatalf("storage was given %x, not %x", delivered, members)
	}
	id := report.IDOf(pack)
	for i, step := range []struct {
		receipt report.Receipt
		want    []Stub
	}{
		{report.Receipt{Report: members[0], Tag: 1, Custody: true}, nil},
		{report.Receipt{Report: members[2], Tag: 8}, nil},
		{report.Receipt{Report: members[1], Tag: 2, Custody: true}, nil},
		{report.Receipt{Report: id, Tag: 99}, nil},
		{report.Receipt{Report: members[2], Tag: 4, Custody: true}, []Stub{{Ref: RefOf(id), Custody: true, Tag: 7}}},
		{report.Receipt{Report: members[0], Tag: 16}, nil},
		{report.Receipt{Report: members[1], Tag: 32}, []Stub{{Ref: RefOf(id), Tag: 56}}},
		// A repeat is answered afresh, with the other backup's shares.
		{report.Receipt{Report: members[0], Tag: 64}, nil},
		{report.Receipt{Report: members[1], Tag: 128}, nil},
		{report.Receipt{Report: members[2], Tag: 256}, []Stub{{Ref: RefOf(id), Tag: 448}}},
	} {
		port = nil
		g.Acknowledge(plan.Start, []report.Receipt{step.receipt})
		var sent Receipts
		for _, f := range port {
			sent, _ = ParseReceipts(f.Payload, sent.Stubs)
		}
		if !slices.Equal(sent.Stubs, step.want) {
			t.Errorf("after answer %d it sent %v, want %v", i, sent.Stubs, step.want)
		}
	}
}

// passesOn has a neighbour bring a pack, and reports whether the relay passed it on.
func (r *relay) passesOn(from transceiver.Addr, pack []byte) bool {
	r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}})
	r.Hear(r.now, transceiver.Frame{From: from, To: 0, Payload: Parcel{Encoded: pack}.Frames(0)[0]})
	return len(r.finishHops(true, time.Millisecond)) > 0
}

// freshPack returns one whose head has just been taken, by a relay that has just spent a share of its budget.
func (r *relay) freshPack(spent float64, riders int) []byte {
	slot := roster.Slot{Sensor: r.plan.Members(40)[0], Period: 100}
	r.now = r.plan.TimeOf(slot)
	r.meter.charge(r.now, int(spent*r.plan.TransmitBudget*float64(budgetWindow/transceiver.ByteTime)))
	pack, _ := packOf(r.plan, slot, 40, riders)
	return pack
}

func TestARelayThatOutrunsItsBudgetRefusesPacksLast(t *testing.T) {
	for _, c := range []struct {
		spent  float64
		riders int
		passes bool
	}{{0.4, 0, true}, {0.5, 0, false}, {0.5, 1, true}, {0.92, 1, false}} {
		if r := newRelay(t); r.passesOn(100, r.freshPack(c.spent, c.riders)) != c.passes {
			t.Errorf("%+v went the other way", c)
		}
	}
}

func TestOnlyARelayWithBudgetToSpareTakesBothForksOfAReport(t *testing.T) {
	for spent, twice := range map[float64]bool{0: true, 0.2: false} {
		r := newRelay(t)
		pack := r.freshPack(spent, 0)
		first := r.passesOn(100, pack)
		if r.now = r.now.Add(2 * repeatWithin); !first || r.passesOn(101, pack) != twice {
			t.Errorf("with %v of its budget spent, the second fork went the other way", spent)
		}
	}
}

func TestATiredRelaySaysSoInTheReceiptsThatItPassesBack(t *testing.T) {
	for spent, tired := range map[float64]bool{0.2: false, 0.3: true} {
		r := newRelay(t)
		pack := r.freshPack(spent, 1)
		r.passesOn(100, pack)
		r.Hear(r.now, transceiver.Frame{From: 1, To: 0, Payload: Receipts{Stubs: []Stub{{Ref: RefOf(report.IDOf(pack))}}}.Encode()})
		if back, err := ParseReceipts(r.sent[len(r.sent)-1].Payload, nil); err != nil || back.Stubs[0].Tired != tired {
			t.Errorf("with %v of its budget spent it sent %+v, %v", spent, back, err)
		}
	}
}
