package routing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// relay is a sensor at the start of subregion 40, with one neighbour ahead of it to the east.
type relay struct {
	*Router
	plan  *roster.Plan
	now   roster.Time
	x     float64
	train Train
	sent  recorder
}

func (r *relay) Locate(roster.Time) transceiver.Fix                         { return transceiver.Fix{X: r.x, Y: 30} }
func (r *relay) Handed(roster.Time, *report.Header, transceiver.Addr, bool) {}
func (r *relay) Answered(roster.Time, Stub)                                 {}
func (r *relay) Unheard() bool                                              { return false }
func (r *relay) Receipted() bool                                            { return true }

func newRelay(t testing.TB) *relay {
	r := &relay{plan: testPlan(t, 50)}
	r.now, r.x = r.plan.PeriodStart(100), 40*r.plan.Length+10
	r.Router = NewRouter(r.plan, 0, &r.sent, r, rand.New(rand.NewPCG(1, 2)))
	r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}})
	r.train = TimetableOf(r.plan).Next(r.now.Add(time.Second), true, r.x)
	return r
}

// bring has a neighbour bring n digests of a subregion, band and period.
func (r *relay) bring(from transceiver.Addr, n, subregion int, band roster.Band, period roster.Period) {
	for i := range n {
		id := r.plan.Members(subregion)[0] | 1
		d := report.Digest{Claim: report.Claim{Slot: roster.Slot{Sensor: id, Period: period}, Band: band, Subregion: subregion}, Tag: keys.Tag(from)<<20 | keys.Tag(period)<<32 | keys.Tag(i)}
		w := Wagon{Train: r.train, Itinerary: Itinerary{Stop: 40}, Load: []report.Carried{d.Carried(r.plan)}}
		r.Hear(r.now, transceiver.Frame{From: from, To: 0, Payload: w.Encode()})
	}
}

// depart returns what the train takes on, in order.
func (r *relay) depart() (passed []report.Digest) {
	r.now = max(r.now, TimetableOf(r.plan).Passes(r.train, r.x))
	r.Wake(r.now)
	for ; len(r.sent) > 0; r.sent = r.sent[1:] {
		if f := r.sent[0]; KindOf(f.Payload) == KindWagon {
			for c := range slices.Chunk(f.Payload[3:], report.CarriedSize) {
				d, _ := report.Carried(c).Digest(r.plan, r.now)
				passed = append(passed, d)
			}
			r.Sent(r.now, f, true)
		}
	}
	return passed
}

func countOf(all []report.Digest, subregion int) int {
	return len(slices.DeleteFunc(slices.Clone(all), func(d report.Digest) bool { return d.Subregion != subregion }))
}

func TestAFullTrainGivesEachSubregionAShareHighestAndNewestFirst(t *testing.T) {
	r := newRelay(t)
	r.bring(2, 140, 39, 30, 99)
	r.bring(2, 140, 38, 30, 99)
	r.bring(2, 80, 37, 17, 98)
	r.bring(3, 1, 37, 17, 99)
	r.bring(4, 1, 37, 18, 98)
	passed := r.depart()
	if len(passed) != 192 || countOf(passed, 37) != 64 || countOf(passed, 38) != 64 {
		t.Fatalf("of %d, subregion 37 has %d and 38 has %d", len(passed), countOf(passed, 37), countOf(passed, 38))
	}
	low := slices.DeleteFunc(passed, func(d report.Digest) bool { return d.Subregion != 37 })
	if low[0].Band != 18 || low[1].Period != 99 {
		t.Errorf("subregion 37 began with %+v", low[:10])
	}
}

func TestJunkOfTheHighestBandGoesAfterWhatOthersBring(t *testing.T) {
	r := newRelay(t)
	r.bring(2, 1000, 39, 30, 99)
	r.bring(3, 90, 39, 17, 99)
	if honest := slices.DeleteFunc(r.depart(), func(d report.Digest) bool { return d.Band != 17 }); len(honest) != 90 {
		t.Errorf("%d of 90 went", len(honest))
	}
}

func TestANeighbourThatKeepsOnHasNothingCarried(t *testing.T) {
	r := newRelay(t)
	for id := range transceiver.Addr(usualCrowd) {
		r.Learn(r.now, 10+id, &Beacon{Fix: transceiver.Fix{X: r.x - 30, Y: 30}})
	}
	for train := range 10 {
		r.bring(2, 100, 39, 30, 99)
		r.bring(3, 1, 38, 17, 99)
		if passed := r.depart(); countOf(passed, 38) != 1 || train >= 4 && len(passed) != 1 {
			t.Errorf("train %d took %d", train, len(passed))
		}
		r.train.Number++
	}
}

func TestWhatARelayDoesNotCarry(t *testing.T) {
	r := newRelay(t)
	r.bring(2, 1, 10, 20, 99)
	r.bring(2, 1, 10, 20, 99) // a copy
	r.bring(2, 1, 9, 20, 99)  // over 30 subregions from the next node
	r.bring(2, 1, 45, 20, 99) // from ahead
	r.bring(2, 1, 39, 16, 99) // not alarming
	r.bring(2, 1, 39, 20, 10) // stale
	if passed := r.depart(); len(passed) != 1 || passed[0].Subregion != 10 {
		t.Errorf("it carried %+v", passed)
	}
}

func TestACopyMarkedAsDeliveredCannotStopItsOriginal(t *testing.T) {
	r := newRelay(t)
	d := report.Digest{Claim: report.Claim{Slot: roster.Slot{Sensor: r.plan.Members(39)[0] | 1, Period: 99}, Band: 20, Subregion: 39}}
	for _, deliveries := range []uint8{enoughDeliveries, 0} {
		w := Wagon{Train: r.train, Itinerary: Itinerary{Stop: 40, Deliveries: deliveries}, Load: []report.Carried{d.Carried(r.plan)}}
		r.Hear(r.now, transceiver.Frame{From: 2, To: 0, Payload: w.Encode()})
	}
	if passed := r.depart(); len(passed) != 1 {
		t.Errorf("it carried %+v", passed)
	}
}

func TestAJourneyEndsAtTheSecondConnectedNode(t *testing.T) {
	for before, onward := range []bool{true, false} {
		r := newRelay(t)
		r.x, _ = r.plan.StorageAt(40)
		r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}})
		r.train = TimetableOf(r.plan).Next(r.now, true, r.x)
		d := report.Digest{Claim: report.Claim{Slot: roster.Slot{Sensor: r.plan.Members(39)[0] | 1, Period: 99}, Band: 20, Subregion: 39}}
		w := Wagon{Train: r.train, Itinerary: Itinerary{Stop: 40, Deliveries: uint8(before)}, Load: []report.Carried{d.Carried(r.plan)}}
		r.Hear(r.now, transceiver.Frame{From: 2, To: 0, Payload: w.Encode()})
		if hops := len(r.depart()); hops == 0 || hops == 2 != onward {
			t.Errorf("after %d deliveries it was sent %d times", before, hops)
		}
	}
}

func FuzzWagon(f *testing.F) {
	f.Add((&Wagon{Load: make([]report.Carried, 2)}).Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		r := newRelay(t)
		r.Hear(r.now, transceiver.Frame{From: 2, To: 0, Payload: payload})
		if passed := r.depart(); len(passed) > 2*WagonLoad {
			t.Errorf("one frame became %d digests", len(passed))
		}
	})
}
