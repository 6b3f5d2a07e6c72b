package sensor

import (
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
)

// route is the storage node that a sending is aimed at.
type route uint8

const (
	primary route = iota
	nearBackup
	farBackup
	// nowhere is for a step that only pleads.
	nowhere
)

// step is one of a report's quick attempts.
type step struct {
	to route
	// plead broadcasts the digest again, to those who report soonest.
	plead bool
	// couriers is how many neighbours the plea asks to send the digest at once.
	couriers int
	// wait is how long to wait for a receipt afterwards, at the least: see
	// trusted. With none, the next step goes at once.
	wait time.Duration
}

// receiptWait is the least wait for a receipt. The first sendings of an ordinary reading wait for its batch too.
const receiptWait = 2 * time.Second

const thriftFor = 3

// Every schedule ends before the default watermark passes the reading.
var (
	// usual turns to a backup, several times as far away, only when loss no
	// longer explains the silence.
	usual = []step{
		{to: primary, wait: receiptWait}, {to: primary, wait: receiptWait}, {to: primary, plead: true, wait: receiptWait},
		{to: nearBackup, wait: receiptWait}, {to: primary, wait: receiptWait}, {to: nearBackup, plead: true, wait: receiptWait},
		{to: farBackup, wait: receiptWait}, {to: primary, wait: receiptWait}, {to: nearBackup, wait: receiptWait},
	}
	// thrifty is for thriftFor periods after a tired relay has brought a receipt. Silence then means that it is shedding, and resends
	// would only tire more relays. The reading rides with the next instead, for a twentieth of the airtime.
	thrifty = []step{{to: primary, wait: receiptWait}}
	// primaryQuiet asks the primary once, to learn when it is back.
	primaryQuiet = []step{
		{to: primary, wait: receiptWait}, {to: nearBackup, wait: receiptWait}, {to: nearBackup, wait: receiptWait},
		{to: primary, plead: true, wait: receiptWait}, {to: nearBackup, wait: receiptWait}, {to: farBackup, wait: receiptWait},
		{to: nearBackup, wait: receiptWait},
	}
)

func (s *Sensor) schedule(now roster.Time, e *entry) []step {
	// The period's own reading is in the count while its receipt is on the way.
	quiet := s.unanswered >= 1 && (!e.asCourier || s.unanswered >= 2)
	switch {
	case s.sparesDetour(e):
		return s.detourSteps(now, e)
	case e.header.HasReading && s.onlyProbes(now, e.alarming):
		return s.probes(now, e)
	case e.asCourier && quiet:
		return courierRound
	case e.asCourier:
		return asCourier
	case e.alarming && quiet:
		return hurriedRound
	case e.alarming:
		return hurried
	case now < s.thriftUntil:
		return thrifty
	case quiet:
		return primaryQuiet
	}
	return usual
}

// pleaCarriers returns how many neighbours a plea asks for. Where records go by
// exception, this is the exception.
func (s *Sensor) pleaCarriers() int {
	if s.plan.Encoding == roster.EncodingException {
		return s.plan.Witnesses
	}
	return min(s.plan.Witnesses, routineCarriers)
}

func (s *Sensor) takeStep(now roster.Time, e *entry) {
	next := e.steps[0]
	if !s.cancels(e, next) && (e.alarming || s.affords(now, e, next.to)) {
		// In an outage the witnesses' reports fare no better, and pleas only lengthen them.
		if next.plead && (e.alarming || !s.gauge.outage() && !s.router.TrainsRun(now)) {
			s.plead(now, e, next.couriers)
		}
		// The way to a backup is too long for a second sending while one is on it.
		// A primary that answered for the last reading gets the turn instead.
		switch {
		case next.to == nowhere:
		case next.to == primary && e.header.Attempt > 0 && s.router.CallsInVain(now, &e.header, 0):
		case next.to == primary || now >= s.overdue(e, next.to):
			s.send(now, e, next.to, s.lane(e))
		case s.unanswered <= 1 && !e.primaryHeard:
			s.send(now, e, primary, s.lane(e))
		}
	}
	e.steps, e.due = e.steps[1:], now.Add(next.wait)
	switch {
	case len(e.steps) == 0:
		s.shelve(now, e)
	case next.wait > 0 && e.header.Attempt <= trusted:
		e.due = max(e.due, s.overdue(e, primary, nearBackup, farBackup))
	}
}

// affords reports whether the budget has room to send the entry by the given route.
func (s *Sensor) affords(now roster.Time, e *entry, to route) bool {
	if e.header.Attempt == 0 && e.header.HasReading && len(e.steps) > 0 {
		return s.router.Affords(now, routing.Own)
	}
	if radio, tells := s.port.(transceiver.Congestible); tells && e.header.Attempt > 0 && radio.Congested() {
		return false
	}
	return s.router.Admits(now, &e.header, s.holder(now, &e.header, to))
}

// plead broadcasts the entry's digest again, if a beacon can still name it.
func (s *Sensor) plead(now roster.Time, e *entry, couriers int) {
	if s.gauge.flood() {
		couriers = min(couriers, floodCouriers)
	}
	claim := e.header.Claim(s.plan)
	if e.header.HasReading && s.plan.Witnesses > 0 && s.plan.PeriodAt(now)-claim.Period <= routing.MaxDigestAge &&
		report.CanCarry(s.plan.SubregionAt(s.instruments.Locate(now).X), claim) {
		s.announce(now, e, routing.Beacon{HasDigest: true, Digest: claim.Digest(s.own), Plea: true, Window: s.window(now, s.pleaCarriers())}, couriers)
	}
}

// lane lets a first sending take the best relays, and moves each resend to
// relays that the last two did not use. An alarming reading and its couriers
// keep to separate lanes from the start. Sensors start in different lanes, or all
// of a flood's readings would pass the same few relays, and be lost in runs.
func (s *Sensor) lane(e *entry) uint8 {
	if e.asCourier {
		return routing.LaneOf(transceiver.OfSensor(s.id))
	}
	if e.header.Attempt < 2 && !e.alarming {
		return 0
	}
	return uint8((int(e.header.Attempt)+int(e.header.Period)+int(s.id))%routing.Lanes) + 1
}

// holder returns the route's index in Plan.Holders.
func (s *Sensor) holder(now roster.Time, h *report.Header, to route) uint8 {
	if to == primary {
		return 0
	}
	if secondIsFirst := s.firstBackup(now, h) == 1; secondIsFirst == (to == nearBackup) {
		return 2
	}
	return 1
}
