package sensor

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/routing"
)

// An alarming reading is hurried by its origin, which alone knows whether a
// receipt has come. It resends as soon as one is overdue, each time through relays
// of another lane, and names couriers: neighbours who send its digest at once
// in a report of their own. To hide the reading for even a second, an attacker
// must sit on several paths that share no relay.

// Storage logs an alarming reading within a quarter of a second.
const alarmWait = 500 * time.Millisecond

var (
	// hurried keeps asking the primary: among hostile relays, its short path is
	// the likeliest to be clean.
	hurried = slices.Concat([]step{
		{to: primary, wait: alarmWait},
		{to: primary, plead: true, couriers: routing.Lanes, wait: alarmWait},
		{to: primary, wait: 0}, {to: nearBackup, wait: 2 * alarmWait},
		{to: primary, plead: true, couriers: routing.Lanes, wait: 0}, {to: farBackup, wait: 2 * alarmWait},
	}, slices.Repeat([]step{
		{to: primary, wait: 2 * alarmWait}, {to: primary, wait: 2 * alarmWait}, {to: primary, wait: 2 * alarmWait},
		{to: nearBackup, plead: true, couriers: 1, wait: 3 * alarmWait},
	}, 3))
	// hurriedRound does not wait to learn that the primary is still quiet.
	hurriedRound = slices.Concat([]step{
		{to: primary, wait: 0}, {to: nearBackup, wait: alarmWait},
		{to: nearBackup, plead: true, couriers: routing.Lanes, wait: 2 * alarmWait}, {to: farBackup, wait: receiptWait},
	}, primaryQuiet[2:])

	// A courier gives up early. The origin names others for as long as it needs them.
	asCourier    = []step{{to: primary, wait: 2 * alarmWait}, {to: nearBackup, wait: receiptWait}}
	courierRound = []step{{to: nearBackup, wait: 2 * alarmWait}, {to: primary, wait: receiptWait}}
)

const (
	// firstCouriers go with a reading's first sending, before anything has failed.
	firstCouriers = 2
	// In a flood, couriers wait until the first sending has gone unanswered, and
	// a plea asks only floodCouriers.
	floodCouriers = 1
	// maxCourierTurns is how often a sensor serves as a courier in one period.
	maxCourierTurns = 6
)

// announce broadcasts a beacon, and asks up to a given number of neighbours to be couriers of its
// digest: one a lane, beginning with the lanes that the entry's next sending leaves free. A
// broadcast is too easily missed to ask them in.
func (s *Sensor) announce(now roster.Time, e *entry, b routing.Beacon, couriers int) {
	s.router.Broadcast(now, b)
	if couriers == 0 || !s.router.CanHurry(now) {
		return
	}
	var named []roster.SensorID
	lane := s.lane(e)
	for range min(couriers, s.plan.Witnesses) {
		lane = lane%routing.Lanes + 1
		if id, ok := s.router.Nearby(now, lane); ok && !slices.Contains(named, id) {
			named = append(named, id)
			s.router.Ask(now, id, b)
		}
	}
}

// sendAsCourier sends at once the digest that a neighbour has asked this sensor to take.
func (s *Sensor) sendAsCourier(now roster.Time, b *routing.Beacon) {
	if !s.plan.Scale(b.Digest.Sensor).Alarming(b.Digest.Band) ||
		s.courierTurns >= maxCourierTurns || s.onlyProbes(now, true) || s.crowded && s.gauge.flood() || !s.router.CanHurry(now) {
		return
	}
	e := &entry{header: s.header(now, max(0, s.next-1)), block: report.Block{Plain: []report.Digest{b.Digest}}, asCourier: true}
	if report.CanCarry(e.header.Subregion, b.Digest.Claim) {
		s.courierTurns++
		s.post(now, e)
	}
}
