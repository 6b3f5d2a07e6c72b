package sensor

import (
	"math/rand/v2"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// Sensor is one sensor from power-on. It is a transceiver.Station.
type Sensor struct {
	plan *roster.Plan
	id   roster.SensorID
	// next is the period of the next reading, and nextAt its time: zero
	// before the first Wake.
	next     roster.Period
	nextAt   roster.Time
	inbox    inbox
	router   routing.Router
	held     []record
	leftover leftoverRecords
	gauge    digestCounts
	// courierTurns counts this period's turns as a courier.
	courierTurns int
	// ownWindow is the window of the sensor's last digest.
	ownWindow time.Duration

	port        transceiver.Port
	instruments transceiver.Instruments
	source      rand.PCG
	random      *rand.Rand
	own         *keys.MAC
	receipts    keys.Pairs
	settled     lastSettled
	stamper     keys.Stamper
	armed       roster.Time

	flash   *flash.Backlog
	lap     lap
	custody custodyNotes
	// backhaul is how much later than on a fast one the latest genuine receipts came.
	backhaul report.Delays
	outbox
}

// New returns a sensor that starts work at its first Wake.
func New(plan *roster.Plan, id roster.SensorID, k keys.Sensor, port transceiver.Port, instruments transceiver.Instruments, chip flash.Chip, seed uint64) *Sensor {
	backlog := flash.Open(chip)
	k.Rekeys = backlog
	s := &Sensor{
		plan: plan, id: id, port: port, instruments: instruments, source: *rand.NewPCG(seed, uint64(id)),
		own: k.MAC(), receipts: keys.NewPairs(k), stamper: k.Stamper(id), flash: backlog,
	}
	s.random = rand.New(&s.source)
	s.router = *routing.NewRouter(plan, id, port, (*routed)(s), s.random)
	if k.Growth != nil {
		s.router.Follow(k.Growth, func(next *roster.Plan) { s.plan = next })
	}
	return s
}

// Wake implements transceiver.Station.
func (s *Sensor) Wake(now roster.Time) {
	if s.nextAt == 0 {
		first := max(s.plan.LastDue(s.id, now-1)+1, s.plan.FirstPeriod(s.id))
		if s.hasKept(first) {
			first++ // it has rebooted at that very slot, and a pack has each period once
		}
		s.await(first)
		s.router.Hello(now)
	}
	s.readInbox()
	if now >= s.nextAt {
		// After a long stall the slots in between stay silent: a reading taken
		// now would not be theirs.
		period := s.plan.LastDue(s.id, now)
		s.await(period + 1)
		s.repeatCarried(now, period)
		s.takeReading(now, period)
		s.courierTurns = 0
		s.gauge.fade()
	}
	s.resend(now)
	if s.receiptOverdue(now) {
		s.router.CallRoll(now)
	}
	s.router.Wake(now)
	s.armed = 0
	s.arm()
}

// Hear implements transceiver.Station.
func (s *Sensor) Hear(now roster.Time, f transceiver.Frame) {
	if s.nextAt == 0 || s.inbox.keep(now, f) {
		return
	}
	switch routing.KindOf(f.Payload) {
	case routing.KindBeacon:
		s.readInbox()
		s.readBeacon(now, f)
	case routing.KindReport, routing.KindWagon:
		s.readInbox()
		fallthrough
	default:
		s.router.Hear(now, f)
	}
	s.arm()
}

// Sent implements transceiver.Station.
func (s *Sensor) Sent(now roster.Time, f transceiver.Frame, acknowledged bool) {
	if !acknowledged {
		s.readInbox()
	}
	s.router.Sent(now, f, acknowledged)
	if kind := routing.KindOf(f.Payload); kind == routing.KindReport || kind == routing.KindWagon { // no other frame has a timer
		s.arm()
	}
}

func (s *Sensor) await(period roster.Period) {
	s.next, s.nextAt = period, s.plan.TimeOf(roster.Slot{Sensor: s.id, Period: period})
	if period >= s.plan.End() {
		s.nextAt = roster.Never
	}
}

func (s *Sensor) arm() {
	if due := min(s.nextAt, s.router.Due(), s.due()); due != s.armed {
		s.armed = due
		s.port.WakeAt(due)
	}
}

func (s *Sensor) jitter(upTo time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(upTo)))
}

// takeReading measures, tells the neighbours, and sends the period's report.
// If the probe gives nothing, the report still carries the witness records.
func (s *Sensor) takeReading(now roster.Time, period roster.Period) {
	e := &entry{header: s.header(s.plan.TimeOf(roster.Slot{Sensor: s.id, Period: period}), period)}
	s.reviewDetour(now, &e.header)
	e.notes = s.custody.take(period)
	e.block, e.wanted = s.takeBlock(now, &e.header)
	e.header.Value, e.header.HasReading = s.instruments.Measure(period)
	e.alarming = e.header.Alarming(s.plan)
	if e.header.HasReading {
		s.takeLeftover(now, e)
		s.keep(e)
	}
	switch b := s.announcement(now, e); {
	case e.alarming && !s.gauge.flood() && !s.onlyProbes(now, true):
		s.announce(now, e, b, firstCouriers)
	case e.alarming || s.router.Affords(now, routing.Own) || s.receiptOverdue(now): // in an outage, the beacon is all that shows it to live
		s.announce(now, e, b, 0)
	}
	if e.header.HasReading || !e.block.Empty() {
		s.post(now, e)
	}
}

// header places a report where the sensor was at a given time, or as near as
// the roster allows. For a reading that is the slot's time, however late the
// sensor wakes: the control center charges silence by it.
func (s *Sensor) header(at roster.Time, period roster.Period) report.Header {
	return HeaderAt(s.plan, roster.Slot{Sensor: s.id, Period: period}, s.instruments.Locate(at))
}

// HeaderAt returns the header of a report made at a position, without a reading.
func HeaderAt(plan *roster.Plan, slot roster.Slot, fix transceiver.Fix) report.Header {
	reach := plan.Territory(slot.Sensor)
	subregion := max(reach.First, min(reach.Last, plan.SubregionAt(fix.X)))
	in256ths := func(share float64) uint8 { return uint8(max(0, min(255, share*256))) }
	return report.Header{Slot: slot, Subregion: subregion, X: in256ths(fix.X/plan.Length - float64(subregion)), Y: in256ths(fix.Y / plan.Width)}
}

// routed is a Sensor as its router sees it.
type routed Sensor

func (r *routed) Locate(now roster.Time) transceiver.Fix { return r.instruments.Locate(now) }

func (r *routed) Stamper() *keys.Stamper { return &r.stamper }

func (r *routed) Key() *keys.MAC { return r.own }

func (r *routed) Handed(now roster.Time, h *report.Header, next transceiver.Addr, forPrimary bool) {
	if forPrimary && !r.router.HeldUp(now, h) {
		r.custody.handed(now, r.plan, r.id, h, next)
	}
	if relay, ok := next.Sensor(); ok && h.Sensor == r.id {
		(*Sensor)(r).noteFirstHop(h, relay)
	}
}

func (r *routed) InFlood() bool { return r.gauge.flood() }

func (r *routed) Answered(now roster.Time, stub routing.Stub) { (*Sensor)(r).answered(now, stub) }
