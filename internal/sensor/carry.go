package sensor

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/routing"
)

// An alarming reading that gets no receipt has its digest carried along the levee. Only a receipt
// stops that: a custody note takes just one node, which may be captured or cut off.

// boarding is a time after a reading at which its digest takes a train. A standby is there in
// case a captured relay has dropped the digest, since each train takes other relays.
type boarding struct {
	after   time.Duration
	standby bool
}

var (
	// carriedAtOnce is for a sensor whose last reading no storage node answered either, or that has only one try at a backup.
	carriedAtOnce = []boarding{{0, false}, {2 * routing.TrainEvery, true}}
	// carriedLater lets the quick attempts go first. As an outage begins, relays
	// still take their nodes for connected, so the last waits until they know better.
	carriedLater = []boarding{{8 * time.Second, false}, {16 * time.Second, true}, {40 * time.Second, false}}
)

// carries reports whether the entry's digest is one to carry.
func (s *Sensor) carries(e *entry) bool { return e.alarming && s.plan.Witnesses > 0 }

func (s *Sensor) bookTrains(now roster.Time, e *entry) {
	if !s.carries(e) {
		return
	}
	e.booked, e.trains, e.seats = now, carriedLater, routing.BothWays
	if s.unheard > 0 || s.sparesDetour(e) {
		e.trains = carriedAtOnce
	}
	if s.unheard > 0 {
		claim := e.header.Claim(s.plan)
		e.seats = s.router.Seats(now, claim)
		s.router.Carry(now, claim.Digest(s.own), routing.BothWays&^e.seats, true)
	}
}

// nextTrain returns when the entry's digest is next to be carried.
func (e *entry) nextTrain() roster.Time {
	if len(e.trains) == 0 {
		return roster.Never
	}
	return e.booked.Add(e.trains[0].after)
}

func (s *Sensor) boardTrain(now roster.Time, e *entry) {
	if e.nextTrain() <= now {
		s.router.Carry(now, e.header.Claim(s.plan).Digest(s.own), e.seats, e.trains[0].standby)
		e.trains = e.trains[1:]
	}
}

// receiptOverdue reports whether a reading has gone without a receipt for longer than loss explains. While others get theirs, that takes two.
func (s *Sensor) receiptOverdue(now roster.Time) bool {
	const patience = 8 * time.Second
	lastReading := s.nextAt.Add(-s.plan.Period)
	return s.unreceipted > 1 || s.unreceipted == 1 && now.Sub(lastReading) >= patience && !s.router.ReceiptsPass(now)
}

func (r *routed) Overdue(now roster.Time) bool { return (*Sensor)(r).receiptOverdue(now) }

func (r *routed) Unheard() bool { return r.unheard >= quietAfter && !r.primaryAlone && !r.crowded }

func (r *routed) Receipted() bool { return r.everReceipted && r.unreceipted == 0 }
