package routing

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// newRollRelay is sensor 0 beside its own subregion's page. Its neighbour ahead is sensor 1.
func newRollRelay(t *testing.T, subregion int) *relay {
	r := newRelay(t)
	r.x = float64(subregion)*r.plan.Length + 10
	r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}})
	r.train = r.timetable.nextRoll(r.now, true, r.x)
	r.now = r.timetable.Passes(r.train, r.x).Add(-time.Second)
	r.Learn(r.now, 1, &Beacon{Fix: transceiver.Fix{X: r.x + 30, Y: 30}})
	return r
}

// rollOf names the sensors from one place up to another, and is sealed by the last of its subregion.
func (r *relay) rollOf(home, first, end int) report.Roll {
	roll := report.NewRoll(report.Page{Home: home})
	for place := first; place < end; place++ {
		roll.Add(place)
	}
	sealer := r.plan.Members(home)[199]
	roll.Seal(r.plan, r.now, sealer, authority.Sensor(r.plan, sealer).MAC())
	return roll
}

func (r *relay) bringRolls(from transceiver.Addr, rolls ...report.Roll) {
	w := Wagon{Train: r.train, Itinerary: Itinerary{Stop: r.plan.SubregionAt(r.x)}, Rolls: rolls}
	r.Hear(r.now, transceiver.Frame{From: from, To: 0, Payload: w.Encode()})
}

// rollsPassed lets the train leave, and fails the test for a roll whose seal is broken.
func (r *relay) rollsPassed(t *testing.T) (passed []report.Roll) {
	r.now = r.timetable.Passes(r.train, r.x)
	for r.Wake(r.now); len(r.sent) > 0; r.sent = r.sent[1:] {
		for _, roll := range rollsOf(r.sent[0].Payload) {
			if _, genuine := roll.Open(r.plan, r.now, authority.Sensor(r.plan, roll.Sealer()).MAC()); !genuine || !roll.Possible(r.plan) {
				t.Errorf("the roll of %+v has a bad seal", roll.Page())
			}
			passed = append(passed, roll)
		}
		r.Sent(r.now, r.sent[0], true)
	}
	return passed
}

func names(roll report.Roll) int { return roll.Adds(new(report.Roll)) }

func TestARelayNearAPageJoinsItsRollsAndAddsWhomItHasLatelyHeard(t *testing.T) {
	r := newRollRelay(t, 0)
	r.Learn(r.now.Add(-r.plan.Period-time.Second), 2, &Beacon{Fix: transceiver.Fix{X: r.x - 5, Y: 30}})
	r.bringRolls(7, r.rollOf(0, 10, 20))
	r.bringRolls(8, r.rollOf(0, 20, 30))
	if passed := r.rollsPassed(t); len(passed) != 1 || names(passed[0]) != 22 || !passed[0].Names(0) || !passed[0].Names(1) || passed[0].Names(2) {
		t.Errorf("it passes on %v", passed)
	}
}

// Honest relays would seal it, so any sensor within a train's reach could hide a drowning.
func TestARollForAPageAheadGoesNoFurther(t *testing.T) {
	r := newRollRelay(t, 10)
	r.bringRolls(7, r.rollOf(12, 0, report.RollNames), r.rollOf(5, 0, 100))
	if passed := r.rollsPassed(t); len(passed) != 1 || passed[0].Page().Home != 5 || passed[0].Sealer() == 0 {
		t.Errorf("it passes on %v", passed)
	}
}

func TestRollsThatTravelSideBySideBecomeOneAndJunkIsBounded(t *testing.T) {
	r := newRollRelay(t, 40)
	for from := range 5 {
		r.bringRolls(transceiver.Addr(2+from), r.rollOf(30, from%2, 190+from%3))
	}
	for place := 0; place < 200; place += leastNews {
		r.bringRolls(9, r.rollOf(31, place, place+leastNews))
	}
	if passed := r.rollsPassed(t); len(passed) != 1+rollsOfPage {
		t.Errorf("it passes on %d", len(passed))
	}
}

func TestOnlyTheRearmostSensorsOfASubregionOrOfABreakCallTheRoll(t *testing.T) {
	for name, c := range map[string]struct {
		// x is of the neighbours behind, and heardAgo when they last sent beacons.
		x        float64
		heardAgo time.Duration
		calls    bool
	}{"among others": {5, 0, false}, "behind a border": {-5, 0, true}, "beside the drowned": {5, 31 * time.Second, true}} {
		r := newRollRelay(t, 0)
		r.x += r.plan.Length
		for id := range roster.SensorID(callers) {
			r.Learn(r.now.Add(-c.heardAgo), transceiver.OfSensor(2+id), &Beacon{Fix: transceiver.Fix{X: r.plan.Length + c.x, Y: 30}})
		}
		r.CallRoll(r.now)
		if calls := r.passageOf(r.timetable.nextRoll(r.now, true, r.x)) != nil; calls != c.calls {
			t.Errorf("%s, it calls: %v", name, calls)
		}
	}
}
