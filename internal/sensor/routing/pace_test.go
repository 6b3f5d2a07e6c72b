package routing

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// sending is a reading as a neighbour offers it to the relay.
type sending struct {
	value   roster.Value
	attempt uint8
	// age is in periods.
	age roster.Period
}

// offer brings the sending from some sensor that has just taken a reading. It returns the hops that follow, each of which costs 5 ms.
func (r *relay) offer(s sending) []transceiver.Frame {
	hops, stub := r.offerUnanswered(s)
	r.Hear(r.now, transceiver.Frame{From: 1, To: 0, Payload: Receipts{Stubs: []Stub{stub}}.Encode()})
	return hops
}

// offerUnanswered is offer, but it returns the receipt too, which never comes.
func (r *relay) offerUnanswered(s sending) ([]transceiver.Frame, Stub) {
	var slot roster.Slot
	for _, id := range r.plan.Members(40) {
		if due := (roster.Slot{Sensor: id, Period: r.plan.LastDue(id, r.now)}); id&1 == 1 && r.plan.TimeOf(due) > r.plan.TimeOf(slot) {
			slot = due
		}
	}
	slot.Period -= s.age
	reading := report.Report{Header: report.Header{Slot: slot, Subregion: 40, HasReading: true, Value: s.value, Attempt: s.attempt}}
	encoded := reading.Encode(r.plan, keys.Authority{}.Sensor(r.plan, slot.Sensor).MAC())
	r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}})
	r.Hear(r.now, transceiver.Frame{From: transceiver.Addr(100 + r.random.IntN(20)), To: 0, Payload: Parcel{Encoded: encoded}.Frames(0)[0]})
	return r.finishHops(true, 5*time.Millisecond), Stub{Ref: RefOf(report.IDOf(encoded))}
}

// First tries take a fifth of the budget, and the repeats would take twice all of it.
func TestRepeatsLeaveRoomForEveryFirstTry(t *testing.T) {
	for name, repeat := range map[string]sending{
		"alarming resends": {value: alarmingFirst.Value, attempt: 3},
		"ordinary resends": {value: ordinaryFirst.Value, attempt: 1},
		"old alarms":       {value: alarmingFirst.Value, attempt: 3, age: 4},
		"backlog":          {value: ordinaryFirst.Value, attempt: 1, age: 4},
	} {
		r, repeats, refused := newRelay(t), 0, 0
		for i := range 12 * 60 * 3 {
			r.now = r.now.Add(time.Second / 3)
			if i%10 > 0 {
				repeats += len(r.offer(repeat))
			} else if len(r.offer(sending{value: ordinaryFirst.Value})) == 0 {
				refused++
			}
		}
		if refused > 0 || repeats < 200 {
			t.Errorf("%s: %d passed, and %d first tries were refused", name, repeats, refused)
		}
	}
}

func TestARepeatIsNotOfferedToARelayThatRefusesIt(t *testing.T) {
	r := newRelay(t)
	r.fringe.opinion = 0
	r.now = r.now.Add(time.Second)
	// This one is better placed than the other.
	pressed := Beacon{Fix: transceiver.Fix{X: r.x + 45, Y: 30}, Pressure: 1}
	heard, err := ParseBeacon(r.plan, r.now, transceiver.Frame{From: 8001, Payload: pressed.Encode(r.plan)})
	if err != nil {
		t.Fatal(err)
	}
	r.Learn(r.now, 2, &heard)
	if hops := r.offer(sending{value: ordinaryFirst.Value}); len(hops) != 1 || hops[0].To != 2 {
		t.Errorf("a first try went as %+v", hops)
	}
	for attempt := range uint8(4) {
		if hops := r.offer(sending{value: ordinaryFirst.Value, attempt: attempt, age: 4}); len(hops) != 1 || hops[0].To != 1 {
			t.Errorf("an old reading went as %+v", hops)
		}
	}
}

func TestARelayOwnsUpToARepeatThatNoNeighbourWouldTake(t *testing.T) {
	r := newRelay(t)
	r.now = r.plan.TimeOf(roster.Slot{Sensor: r.plan.Members(40)[0] | 1, Period: 100})
	r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}, Pressure: maxPressure})
	r.take(100, alarmingResend, 0)
	if hops := r.finishHops(true, time.Millisecond); len(hops) > 0 || !r.Shedding(r.now) {
		t.Errorf("%d hops; Shedding is %v", len(hops), r.Shedding(r.now))
	}
}

func TestARelayThatIsAlwaysBusyTakesOverduePacks(t *testing.T) {
	r, ordinary, overdue := newRelay(t), 0, 0
	for i := range 750 {
		r.now = r.now.Add(time.Second * 4 / 5)
		r.offer(sending{value: ordinaryFirst.Value})
		if i > 450 && i%30 == 1 {
			ordinary += len(r.offer(sending{value: ordinaryFirst.Value, attempt: report.Recalled, age: 4}))
			overdue += len(r.offer(sending{value: ordinaryFirst.Value, attempt: report.Overdue, age: 4}))
		}
	}
	if ordinary > 0 || overdue < 10 {
		t.Errorf("of ten packs each, it passed on %d ordinary and %d overdue ones", ordinary, overdue)
	}
}

func TestAPackThatRegainsItsGroundMaySidestepAgain(t *testing.T) {
	for _, tc := range []struct {
		gain  float64
		age   roster.Period
		again bool
	}{{30, 4, true}, {15, 4, false}, {30, 0, false}} {
		r := newRelay(t)
		r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + tc.gain, Y: 30}})
		slot := roster.Slot{Sensor: r.plan.Members(40)[1], Period: 100 - tc.age}
		reading := report.Report{Header: report.Header{Slot: slot, Subregion: 40, HasReading: true, Value: ordinaryFirst.Value}}
		sent := Parcel{Missed: true, Encoded: reading.Encode(r.plan, keys.Authority{}.Sensor(r.plan, slot.Sensor).MAC())}
		r.Hear(r.now, transceiver.Frame{From: 100, To: 0, Payload: sent.Frames(0)[0]})
		if p, whole := new(Assembler).Add(r.now, r.finishHops(true, time.Millisecond)[0]); !whole || p.Missed == tc.again {
			t.Errorf("%+v: it goes on as %+v", tc, p)
		}
	}
}
