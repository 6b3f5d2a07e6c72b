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
	// hops is where the last departure's wagons went, and turnedAway whom it refused. deaf acknowledges nothing.
	hops, turnedAway []transceiver.Addr
	deaf             transceiver.Addr
	// unheard says that nobody answers its own readings.
	unheard bool
	inFlood bool
}

func (r *relay) Locate(roster.Time) transceiver.Fix                         { return transceiver.Fix{X: r.x, Y: 30} }
func (r *relay) Handed(roster.Time, *report.Header, transceiver.Addr, bool) {}
func (r *relay) Answered(roster.Time, Stub)                                 {}
func (r *relay) Unheard() bool                                              { return r.unheard }
func (r *relay) InFlood() bool                                              { return r.inFlood }
func (r *relay) Receipted() bool                                            { return true }

func (r *relay) Key() *keys.MAC { return authority.Sensor(r.plan, 0).MAC() }

func (r *relay) Overdue(roster.Time) bool { return r.unheard }

func (r *relay) Stamper() *keys.Stamper { return stamperOf(r.plan, 0) }

var authority = keys.Authority{Secret: keys.Secret{1}}

func stamperOf(plan *roster.Plan, id roster.SensorID) *keys.Stamper {
	return new(authority.Cached().Sensor(plan, id).Stamper(id))
}

func newRelay(t testing.TB) *relay {
	r := &relay{plan: testPlan(t, 50)}
	r.now, r.x = r.plan.PeriodStart(100), 40*r.plan.Length+10
	r.Router = NewRouter(r.plan, 0, &r.sent, r, rand.New(rand.NewPCG(1, 2)))
	r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}})
	r.train = TimetableOf(r.plan).Next(r.now.Add(time.Second), true, r.x)
	return r
}

// ticket returns a pressure sensor's, with its true stamp.
func (r *relay) ticket(sensor, subregion int, band roster.Band, period roster.Period, tag keys.Tag) Ticket {
	members := r.plan.Members(subregion)
	id := members[2*sensor%len(members)] | 1
	c := report.Digest{Claim: report.Claim{Slot: roster.Slot{Sensor: id, Period: period}, Band: band, Subregion: subregion}, Tag: tag}.Carried(r.plan)
	return Ticket{c, stamperOf(r.plan, id).Stamp(r.train.Stamped(c))}
}

func (r *relay) hear(from transceiver.Addr, w Wagon) {
	w.Train, w.Stop = r.train, 40
	r.Hear(r.now, transceiver.Frame{From: from, To: 0, Payload: w.Encode()})
}

// bring has a neighbour bring n digests of a subregion, band and period.
func (r *relay) bring(from transceiver.Addr, n, subregion int, band roster.Band, period roster.Period) {
	for i := range n {
		r.hear(from, Wagon{Load: []Ticket{r.ticket(i, subregion, band, period, keys.Tag(from)<<20|keys.Tag(period)<<32|keys.Tag(i))}})
	}
}

// depart returns what the train takes on, in order.
func (r *relay) depart() (passed []report.Digest) {
	r.now = max(r.now, TimetableOf(r.plan).Passes(r.train, r.x))
	r.Wake(r.now)
	r.hops, r.turnedAway = nil, nil
	for ; len(r.sent) > 0; r.sent = r.sent[1:] {
		if f := r.sent[0]; KindOf(f.Payload) == KindWagon {
			load := loadOf(f.Payload)
			for _, t := range load {
				d, _ := t.Digest(r.plan, r.now)
				passed = append(passed, d)
			}
			if load == nil {
				r.turnedAway = append(r.turnedAway, f.To)
			} else {
				r.hops = append(r.hops, f.To)
			}
			r.Sent(r.now, f, f.To != r.deaf)
		}
	}
	return passed
}

// spend uses up that share of the relay's budget.
func (r *relay) spend(share Need) {
	r.meter.charge(r.now, 1+int(float64(share)*r.plan.TransmitBudget*float64(budgetWindow/transceiver.ByteTime)))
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
	if len(passed) != 196 || countOf(passed, 37) != 66 || countOf(passed, 38) != 65 {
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
	r.fringe.opinion = 0
	for id := range transceiver.Addr(usualCrowd) {
		r.Learn(r.now, 10+id, &Beacon{Fix: transceiver.Fix{X: r.x - 30, Y: 30}})
	}
	for train := range 10 {
		r.bring(2, 100, 39, 30, 99)
		r.bring(10+transceiver.Addr(train), 1, 38, 17, 99)
		if passed := r.depart(); countOf(passed, 38) != 1 || train >= 4 && len(passed) != 1 {
			t.Errorf("train %d took %d", train, len(passed))
		}
		r.train.Number++
	}
}

func TestANeighbourThatBringsTwoTrainsAMinuteHasAllCarriedBesideAFlooder(t *testing.T) {
	r := newRelay(t)
	r.fringe.opinion = 0
	for end := r.now.Add(10 * time.Minute); r.now < end; {
		for id := range transceiver.Addr(usualCrowd) {
			r.Learn(r.now, 10+id, &Beacon{Fix: transceiver.Fix{X: r.x - 30, Y: 30}})
		}
		r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}})
		began, period := r.now, r.plan.PeriodAt(r.now)-1
		r.bring(2, 100, 39, 30, period)
		r.bring(3, 1, 38, 17, period)
		if passed := r.depart(); countOf(passed, 38) != 1 {
			t.Fatalf("train %d took %d, but not that neighbour's", r.train.Number, len(passed))
		}
		r.now = began.Add(30 * time.Second)
		r.train = TimetableOf(r.plan).Next(r.now.Add(time.Second), true, r.x)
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
	for _, deliveries := range []uint8{1, 0} {
		r.hear(2, Wagon{Itinerary: Itinerary{Deliveries: deliveries}, Load: []Ticket{r.ticket(0, 39, 20, 99, 0)}})
	}
	r.now = TimetableOf(r.plan).Passes(r.train, r.x)
	r.Wake(r.now)
	var deliveries []uint8
	for ; len(r.sent) > 0; r.sent = r.sent[1:] {
		if w, ok := r.timetable.parse(r.now, r.x, r.sent[0].Payload); KindOf(r.sent[0].Payload) == KindWagon && ok {
			deliveries = append(deliveries, w.Deliveries)
			r.Sent(r.now, r.sent[0], true)
		}
	}
	if slices.Sort(deliveries); !slices.Equal(deliveries, []uint8{0, 1}) {
		t.Errorf("it carried wagons with %v deliveries", deliveries)
	}
}

func TestATiredRelayCarriesOnToTheSecondNodeAllButStandbys(t *testing.T) {
	for standby, want := range map[bool]int{false: 1, true: 0} {
		r := newRelay(t)
		r.spend(secondDelivery)
		ticket := r.ticket(0, 39, 20, 99, 0)
		ticket.Carried = ticket.Marked(standby)
		ticket.Stamp = stamperOf(r.plan, ticket.Sensor()).Stamp(r.train.Stamped(ticket.Carried))
		r.hear(2, Wagon{Itinerary: Itinerary{Deliveries: 1}, Load: []Ticket{ticket}})
		if passed := r.depart(); len(passed) != want {
			t.Errorf("with standby %v, it carried %+v", standby, passed)
		}
	}
}

func TestAJourneyEndsAtTheSecondConnectedNode(t *testing.T) {
	for before, onward := range []bool{true, false} {
		r := newRelay(t)
		r.x, _ = r.plan.StorageAt(40)
		r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}})
		r.train = TimetableOf(r.plan).Next(r.now, true, r.x)
		r.hear(2, Wagon{Itinerary: Itinerary{Deliveries: uint8(before)}, Load: []Ticket{r.ticket(0, 39, 20, 99, 0)}})
		if hops := len(r.depart()); hops == 0 || hops == 2 != onward {
			t.Errorf("after %d deliveries it was sent %d times", before, hops)
		}
	}
}

func TestARelayDropsWhatHasItsBitOfTheStampWrong(t *testing.T) {
	r := newRelay(t)
	forged := r.ticket(0, 39, 20, 99, 0)
	forged.Stamp ^= 1
	r.hear(2, Wagon{Load: []Ticket{forged}})
	if passed := r.depart(); len(passed) != 0 {
		t.Errorf("it carried %+v", passed)
	}
	var overheard []Ticket
	for sensor := range 100 {
		overheard = append(overheard, r.ticket(sensor, 39, 20, 99, 0))
	}
	r.train.Number++
	for load := range slices.Chunk(overheard, WagonLoad) {
		r.hear(3, Wagon{Load: load})
	}
	if replayed := len(r.depart()); replayed > 65 {
		t.Errorf("it carried %d of 100 tickets for another train", replayed)
	}
}

func TestATrainOfGuessedStampsIsCutShort(t *testing.T) {
	r := newRelay(t)
	for sensor := range 2 * trainLoad {
		forged := r.ticket(sensor, 39, 30, 99, keys.Tag(sensor))
		forged.Stamp = 0
		r.hear(2, Wagon{Load: []Ticket{forged}})
	}
	if passed := r.depart(); len(passed) > trainLoad/4 {
		t.Errorf("it carried %d", len(passed))
	}
}

func TestACapturedSensorCannotFillATrainInItsOwnName(t *testing.T) {
	r := newRelay(t)
	for tag := range keys.Tag(100) {
		r.hear(2, Wagon{Load: []Ticket{r.ticket(0, 39, 20, 99, tag)}})
	}
	if passed := r.depart(); len(passed) != boardings {
		t.Errorf("it carried %d", len(passed))
	}
}

func TestATiredRelayTurnsATrainAwayUnlessTheSenderInsists(t *testing.T) {
	r := newRelay(t)
	r.spend(wholeTrain)
	r.bring(2, 20, 39, 20, 99)
	r.hear(3, Wagon{Insists: true, Load: []Ticket{r.ticket(0, 38, 20, 99, 0)}})
	if passed := r.depart(); len(passed) != 1 || !slices.Equal(r.turnedAway, []transceiver.Addr{2}) {
		t.Errorf("it carried %d, and turned away %v", len(passed), r.turnedAway)
	}
}

func TestATrainThatIsTurnedAwayOrComesBackTakesAnotherRelay(t *testing.T) {
	for name, digests := range map[string]int{"turned away": 0, "comes back": 1} {
		r := newRelay(t)
		r.Learn(r.now, 5, &Beacon{Fix: transceiver.Fix{X: r.x + 35, Y: 30}})
		load := []Ticket{r.ticket(0, 39, 20, 99, 0)}
		r.hear(2, Wagon{Load: load})
		r.depart()
		first := r.hops[0]
		r.hear(first, Wagon{Load: load[:digests]})
		if passed := r.depart(); len(passed) != 1 || r.hops[0] == first {
			t.Errorf("%s: after %v, %d digests went to %v", name, first, len(passed), r.hops)
		}
	}
}

func TestATrainDoesNotPassAStopForOneLostFrame(t *testing.T) {
	r := newRelay(t)
	x, _ := r.plan.StorageAt(40)
	r.x, r.deaf = x+20, transceiver.OfStorage(40)
	r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 40, Y: 30}})
	r.train = TimetableOf(r.plan).Next(r.now, true, r.x)
	r.bring(2, 1, 39, 20, 99)
	var hops []transceiver.Addr
	for range 10 {
		r.depart()
		hops, r.now = append(hops, r.hops...), r.now.Add(stuckWait)
	}
	if want := append(slices.Repeat([]transceiver.Addr{r.deaf}, offAfter), 1); !slices.Equal(hops, want) {
		t.Errorf("it went to %v", hops)
	}
}

func TestATrainPassesANodeThatKeepsSayingItIsCutOff(t *testing.T) {
	for notes, first := range []transceiver.Addr{transceiver.OfStorage(40), transceiver.OfStorage(40), 1} {
		r := newRelay(t)
		r.x, _ = r.plan.StorageAt(40)
		r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}})
		r.train = TimetableOf(r.plan).Next(r.now, true, r.x)
		for ago := notes - 1; ago >= 0; ago-- {
			r.ToldCutOff(r.now.Add(-time.Duration(ago)*r.plan.Period), 40)
		}
		r.bring(2, 1, 39, 20, 99)
		if r.depart(); r.hops[0] != first {
			t.Errorf("after %d notes it went to %v", notes, r.hops)
		}
	}
}

func TestASensorThatNobodyHearsDoesNotSpendItsBudgetOnTrains(t *testing.T) {
	r := newRelay(t)
	for id := range transceiver.Addr(usualCrowd) {
		r.Learn(r.now, 10+id, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}})
	}
	r.bring(2, 1, 39, 20, 99)
	tries := 0
	for end := r.now.Add(mostLate); r.now < end; r.now = r.now.Add(stuckWait) {
		for r.Wake(r.now); len(r.sent) > 0; r.sent = r.sent[1:] {
			if f := r.sent[0]; KindOf(f.Payload) == KindWagon {
				tries, f.Airtime = tries+1, time.Millisecond
				r.Sent(r.now, f, false)
			}
		}
	}
	if tries <= aloneAfter || tries > aloneAfter+3 {
		t.Errorf("it tried %d times", tries)
	}
}

func TestTrainsKeepWithinTheLearnedReach(t *testing.T) {
	r := newRelay(t)
	r.fringe.opinion = 0.5
	r.Learn(r.now, 5, &Beacon{Fix: transceiver.Fix{X: r.x + 44, Y: 30}})
	for range 4 {
		r.bring(2, 1, 39, 20, 99)
		if r.depart(); !slices.Equal(r.hops, []transceiver.Addr{1}) {
			t.Errorf("it went to %v", r.hops)
		}
		r.train.Number++
	}
}

func TestNoSensorIsStrandedWhileABackupAnswers(t *testing.T) {
	for holder, stranded := range []bool{true, false} {
		r := newRelay(t)
		r.bring(2, 1, 39, 20, 99)
		id := report.ID{1}
		r.Send(r.now, &report.Header{Subregion: 40, HasReading: true}, id, Parcel{Holder: uint8(holder), Encoded: []byte{1}})
		r.Hear(r.now, transceiver.Frame{From: 1, To: 0, Payload: Receipts{Stubs: []Stub{{Ref: RefOf(id), Custody: true}}}.Encode()})
		if r.TrainsRun(r.now) != stranded {
			t.Errorf("after a custody note from holder %d, trains run: %v", holder, !stranded)
		}
	}
}

func FuzzWagon(f *testing.F) {
	f.Add((&Wagon{Load: make([]Ticket, 2)}).Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		r := newRelay(t)
		r.Hear(r.now, transceiver.Frame{From: 2, To: 0, Payload: payload})
		if passed := r.depart(); len(passed) > 2*WagonLoad {
			t.Errorf("one frame became %d digests", len(passed))
		}
	})
}

func TestRepeatsGoLastAndAreShedFirst(t *testing.T) {
	for spent, want := range map[Need][]roster.Period{0: {99, 10}, relayedRepeat: {99}} {
		r := newRelay(t)
		r.meter.charge(r.now.Add(-budgetWindow+budgetSlice), int(float64(spent)*r.plan.TransmitBudget*float64(budgetWindow/transceiver.ByteTime)))
		for _, period := range []roster.Period{10, 99} {
			standby := r.ticket(int(period), 39, 30, period, 1)
			standby.Carried = standby.Marked(true)
			standby.Stamp = stamperOf(r.plan, standby.Sensor()).Stamp(r.train.Stamped(standby.Carried))
			r.hear(2, Wagon{Load: []Ticket{standby}})
		}
		var got []roster.Period
		for _, d := range r.depart() {
			got = append(got, d.Period)
		}
		if !slices.Equal(got, want) {
			t.Errorf("with %v of its budget spent, a relay passes on the periods %v", spent, got)
		}
	}
}

// Stale positions can send a train backwards just after it has been given its next stop. In short subregions that is then two ahead.
func TestATrainThatStepsBackOverABorderGoesOn(t *testing.T) {
	for _, c := range []struct {
		length     float64
		stop, want int
	}{{100, 42, 1}, {100, 43, 0}, {500, 41, 1}, {500, 42, 0}} {
		r := newRelay(t)
		r.plan.Length, r.x = c.length, 41*c.length-10
		r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}})
		r.train = TimetableOf(r.plan).Next(r.now.Add(time.Second), true, r.x)
		w := Wagon{Train: r.train, Itinerary: Itinerary{Stop: c.stop}, Load: []Ticket{r.ticket(0, 39, 17, 99, 1)}}
		r.Hear(r.now, transceiver.Frame{From: 2, To: 0, Payload: w.Encode()})
		if got := len(r.depart()); got != c.want {
			t.Errorf("with subregions of %v m and stop %d, %d digests went on, not %d", c.length, c.stop, got, c.want)
		}
	}
}
