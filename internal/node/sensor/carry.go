package sensor

import (
	"time"

	"example.com/levee/internal/node/routing"
	"example.com/levee/internal/proto/roster"
)

// An alarming reading that gets no receipt has its digest carried along the levee. Only a receipt
// stops that: a custody note takes just one node, which may be captured or cut off.

// These are the ages at which the digest boards a train. All but the first are standbys, for
// which trains take other relays, in case a captured one has dropped it.
var (
	// carriedAtOnce is for a sensor whose last reading no storage node answered either.
	carriedAtOnce = []time.Duration{0, 2 * routing.TrainEvery}
	// carriedLater lets the quick attempts go first. As an outage begins, relays
	// still take their nodes for connected, so the last waits until they know better.
	carriedLater = []time.Duration{8 * time.Second, 16 * time.Second, 40 * time.Second}
)

// carries reports whether the entry's digest is one to carry.
func (s *Sensor) carries(e *entry) bool { return e.alarming && s.plan.Witnesses > 0 }

func (s *Sensor) bookTrains(now roster.Time, e *entry) {
	if !s.carries(e) {
		return
	}
	ages := carriedLater
	if s.unheard > 0 {
		ages = carriedAtOnce
	}
	for _, age := range ages {
		e.trains = append(e.trains, now.Add(age))
	}
}

func (s *Sensor) boardTrain(now roster.Time, e *entry) {
	if len(e.trains) > 0 && e.trains[0] <= now {
		s.router.Carry(now, e.header.Claim(s.plan).Digest(s.own), e.carried)
		e.trains, e.carried = e.trains[1:], true
	}
}

func (r *routed) Unheard() bool { return r.unheard >= quietAfter }

func (r *routed) Receipted() bool { return r.everReceipted && r.unreceipted == 0 }
