package routing

import "testing"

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
