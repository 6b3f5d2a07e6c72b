package control

import (
	"testing"

	"example.com/levee/internal/proto/message"
)

func TestAHolderThatLacksMuchGetsOffersLessOftenUntilItHasBeenAway(t *testing.T) {
	r := newRig(t)
	r.push(r.child(root))
	r.sub.callInDebts()
	h := r.sub.holders[1]
	offersIn := func(heartbeats int) int {
		return r.sends(func(m *message.Message) bool { return m.Offer != nil }, func() {
			for range heartbeats {
				r.follower.offer(h)
			}
		})
	}
	if first, later := offersIn(8), offersIn(40); first != 8 || later != 10 {
		t.Errorf("it gets %d offers in 8 heartbeats, and then %d in 40", first, later)
	}
	if h.wasAway(0); offersIn(2) != 2 {
		t.Error("it must wait for an offer after its return")
	}
}
