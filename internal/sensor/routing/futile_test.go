package routing

import (
	"testing"
	"time"
)

func TestOutsideAFloodFirstTriesDoNotGiveWayToTrains(t *testing.T) {
	for attempt, passes := range []bool{true, false} {
		r := newRelay(t)
		r.unheard = true
		r.bring(2, 1, 39, 30, 99)
		r.depart()
		r.spend(0.15)
		if !r.TrainsRun(r.now) || r.pressure(r.now) == 0 || r.pressure(r.now).refuses(retry) {
			t.Fatal("the relay should be carrying trains, with room for a resend and none for a backlog")
		}
		if hops := r.offer(sending{value: ordinaryFirst.Value, attempt: uint8(attempt)}); len(hops) > 0 != passes {
			t.Errorf("attempt %d makes %d hops", attempt, len(hops))
		}
	}
}

func TestInAFloodARelayThatCarriesTrainsStillTestsTheWayToItsPrimary(t *testing.T) {
	for name, want := range map[string]struct {
		logging bool
		passed  int
	}{
		"that has lately answered":  {logging: true, passed: testsOfTheWay},
		"that has long been silent": {},
	} {
		r := newRelay(t)
		r.unheard, r.inFlood = true, true
		r.bring(2, 1, 39, 30, 99)
		r.depart()
		if r.spend(0.3); want.logging {
			r.loggingUntil = r.now.Add(loggingFor * r.plan.Period)
		}
		for round := range 2 {
			passed := 0
			for range 6 {
				r.now = r.now.Add(time.Second)
				hops, _ := r.offerUnanswered(sending{value: ordinaryFirst.Value})
				passed += len(hops)
			}
			if r.now = r.now.Add(pathLife); passed != want.passed {
				t.Errorf("to a primary %s, %d ordinary readings pass in round %d", name, passed, round)
			}
		}
	}
}
