package routing

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// The kinds of sending.
var (
	ordinaryFirst  = report.Header{HasReading: true, Value: 400}
	alarmingFirst  = report.Header{HasReading: true, Value: 900}
	alarmingResend = report.Header{HasReading: true, Value: 900, Attempt: 3}
	couriersFirst  = report.Header{}
)

// amongMany returns a relay with twelve more neighbours nearer to storage.
func amongMany(t *testing.T) *relay {
	r := newRelay(t)
	r.now = r.plan.TimeOf(roster.Slot{Sensor: r.plan.Members(40)[0] | 1, Period: 100})
	for id := range transceiver.Addr(12) {
		r.Learn(r.now, 2+id, &Beacon{Fix: transceiver.Fix{X: r.x + 20 + float64(id), Y: 30}})
	}
	return r
}

// take has a neighbour bring a fresh sending of the given kind.
func (r *relay) take(from transceiver.Addr, kind report.Header, lane uint8) {
	id := r.plan.Members(40)[0] | 1
	kind.Slot, kind.Subregion = roster.Slot{Sensor: id, Period: r.plan.LastDue(id, r.now)}, 40
	encoded := (&report.Report{Header: kind}).Encode(r.plan, keys.Authority{}.Sensor(r.plan, id).MAC())
	r.Hear(r.now, transceiver.Frame{From: from, To: 0, Payload: Parcel{Lane: lane, Encoded: encoded}.Frames(0)[0]})
}

// finishHops gives every report that the relay sends the same outcome, and returns the frames.
func (r *relay) finishHops(acknowledged bool, airtime time.Duration) (hops []transceiver.Frame) {
	for ; len(r.sent) > 0; r.sent = r.sent[1:] {
		if f := r.sent[0]; KindOf(f.Payload) == KindReport {
			f.Airtime, hops = airtime, append(hops, f)
			r.Sent(r.now, f, acknowledged)
		}
	}
	return hops
}

func TestAnAlarmingFirstSendingGetsEveryTryThatAnOrdinaryOneGets(t *testing.T) {
	for air, airtime := range map[string]time.Duration{"fading": time.Millisecond, "jammed": 0} {
		patientTries := func(kind report.Header) (tries int) {
			r := amongMany(t)
			r.take(100, kind, 0)
			for _, f := range r.finishHops(false, airtime) {
				if !f.Brief {
					tries++
				}
			}
			return tries
		}
		if ordinary, alarming := patientTries(ordinaryFirst), patientTries(alarmingFirst); ordinary == 0 || alarming < ordinary {
			t.Errorf("in %s air an ordinary reading gets %d hops with full retries, and an alarming one %d", air, ordinary, alarming)
		}
	}
}

func TestAnAlarmingFirstSendingLeavesALoopOnce(t *testing.T) {
	r := amongMany(t)
	hopsFrom := func(from transceiver.Addr, lane uint8) []transceiver.Frame {
		r.take(from, alarmingFirst, lane)
		return r.finishHops(true, time.Millisecond)
	}
	into := hopsFrom(100, 1)
	if repeat := hopsFrom(100, 1); len(into) != 1 || len(repeat) != 0 {
		t.Fatalf("%d hops, and %d more when the same neighbour repeats itself", len(into), len(repeat))
	}
	out := hopsFrom(101, 1)
	if len(out) != 1 || out[0].To == into[0].To {
		t.Fatalf("it went to %d, came back, and went on as %+v", into[0].To, out)
	}
	parcel, _ := new(Assembler).Add(r.now, out[0])
	if again := hopsFrom(102, parcel.Lane); len(again) != 0 {
		t.Errorf("it went round a second loop: %+v", again)
	}
}

func TestWhateverItsBudgetARelayCarriesAlarmingFirstSendingsAndOwnsUpToTheRest(t *testing.T) {
	refusals := 0
	for percent := 0; percent <= 100; percent += 4 {
		carries := func(kind report.Header) bool {
			r := amongMany(t)
			spent := time.Duration(float64(budgetWindow)*r.plan.TransmitBudget) * time.Duration(percent) / 100
			r.Sent(r.now, transceiver.Frame{To: 1, Payload: new(Beacon).Encode(r.plan), Airtime: spent}, true)
			r.take(100, kind, 0)
			carried := len(r.finishHops(true, time.Millisecond)) > 0
			if r.Shedding(r.now.Add(r.plan.Period)) == carried || r.Shedding(r.now.Add(2*r.plan.Period)) {
				t.Errorf("with %d%% spent, %+v is carried: %v. Shedding should tell of a refusal for two periods", percent, kind, carried)
			}
			if !carried {
				refusals++
			}
			return carried
		}
		carries(alarmingResend)
		carries(couriersFirst)
		if ordinary, alarming := carries(ordinaryFirst), carries(alarmingFirst); ordinary && !alarming {
			t.Errorf("with %d%% spent, only the ordinary first sending is carried", percent)
		}
	}
	if refusals == 0 {
		t.Error("nothing was refused, so this shows nothing")
	}
}

func TestAFirstSendingIsHeldUpByADeadlineThatGrowsWithTheWayItHasCome(t *testing.T) {
	r := newRelay(t)
	x, _ := r.plan.StorageAt(40)
	heldUp := func(kind report.Header, from, here float64, age time.Duration) bool {
		kind.Slot, kind.Subregion, kind.X = roster.Slot{Sensor: 1, Period: 100}, 40, uint8(128-256*from/r.plan.Length)
		r.x = x - here
		return r.HeldUp(r.plan.TimeOf(kind.Slot).Add(age), &kind)
	}
	const ms = time.Millisecond
	if !heldUp(alarmingFirst, 240, 240, 900*ms) || !heldUp(alarmingFirst, 240, 20, 1500*ms) {
		t.Error("a late first sending would be noted")
	}
	if heldUp(alarmingFirst, 240, 240, 300*ms) || heldUp(alarmingFirst, 240, 20, 900*ms) {
		t.Error("a first sending that is in time would not be noted")
	}
	if heldUp(alarmingResend, 240, 20, 5*time.Second) || heldUp(couriersFirst, 240, 20, 5*time.Second) {
		t.Error("a sending that does not set out at its slot is timed from it")
	}
}

// If the lane's one other relay there could not reach storage either, the two would lose a run of alarming readings and few ordinary ones.
func TestAFirstSendingThatStorageMissesGoesOnThroughAnyLane(t *testing.T) {
	helpers := map[uint8]bool{}
	for period := range roster.Period(20) {
		r := newRelay(t) // one with a record of strikes would leave the lane for that reason
		x, _ := r.plan.StorageAt(40)
		r.x, r.now = x-30, r.plan.TimeOf(roster.Slot{Sensor: r.plan.Members(40)[0] | 1, Period: 101 + period})
		for id := range transceiver.Addr(Lanes) {
			r.Learn(r.now, 2+id, &Beacon{Fix: transceiver.Fix{X: x - 10, Y: 30}})
		}
		r.take(100, alarmingFirst, 1)
		for ; len(r.sent) > 0; r.sent = r.sent[1:] {
			f := r.sent[0]
			if KindOf(f.Payload) != KindReport {
				continue
			}
			_, toRelay := f.To.Sensor()
			if toRelay {
				helpers[LaneOf(f.To)] = true
			}
			f.Airtime = time.Millisecond
			r.Sent(r.now, f, toRelay)
		}
	}
	if len(helpers) != Lanes {
		t.Errorf("it went on only through the lanes %v", helpers)
	}
}
