package routing

import (
	"math/rand/v2"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Owner is the sensor that a Router works for.
type Owner interface {
	Locate(now roster.Time) transceiver.Fix
	// Handed says that next has taken a whole report, the sensor's own or a relayed one.
	Handed(now roster.Time, h *report.Header, next transceiver.Addr, forPrimary bool)
	// Answered brings an unchecked receipt for one of the sensor's own reports.
	Answered(now roster.Time, s Stub)
	// Receipted reports whether the sensor's latest reading has had a genuine receipt.
	Receipted() bool
	// Overdue reports whether a receipt for one of its own readings is long overdue.
	Overdue(now roster.Time) bool
	// Unheard reports whether no storage node has answered for its latest readings, and none is likely to.
	Unheard() bool
	// InFlood reports whether many of its neighbours' readings are alarming.
	InFlood() bool
	// Stamper returns the sensor's own.
	Stamper() *keys.Stamper
	// Key returns the one that it shares with the control center.
	Key() *keys.MAC
}

// Router is one sensor's part in the mesh. It keeps no routes: each report
// goes to a neighbour that beacons place nearer to the storage node, and its
// receipt retraces the hops. The owner calls Wake when Due, which any call
// can bring forward.
type Router struct {
	plan       *roster.Plan
	neighbours neighbours
	schedule   transceiver.Schedule

	self   transceiver.Addr
	port   transceiver.Port
	owner  Owner
	random *rand.Rand
	spread bool

	parts   Assembler
	serial  uint8
	jobs    []job
	paths   paths
	strikes strikes
	faded   fades
	fringe  fringe
	jam     jamGauge
	// meter counts all that is sent, and urgentMeter the urgent reports and wagons among it.
	meter, urgentMeter meter

	timetable Timetable
	carrier   carrier
	calls     callsToStorage
	// growth is nil for a sensor that does not follow it.
	growth *growth

	// beaconDue is when a bare beacon is to go out, and the other two are when
	// one last did and when one last solicited.
	beaconDue, beaconed, solicited roster.Time
	// told is what the last beacon said.
	told neighbour
	// courseDue is when the sensor next checks that it has kept to that course.
	courseDue roster.Time
	// switchedOn is when the sensor began to listen.
	switchedOn roster.Time
	// rebooted says that its radio has told of sendings from before that.
	rebooted bool
	// receiptsUntil is a period after the last receipt came by.
	receiptsUntil roster.Time
	// loggingUntil is loggingFor periods after the last receipt or custody note of a primary came by.
	loggingUntil roster.Time
	// longWayUntil counts the answers that have come the long way: see OnLongWay.
	longWayUntil roster.Time
	// refused is when it last would not relay a report.
	refused roster.Time
}

const (
	maxRelayPaths = 128
	// beaconGap is the least time between beacons that others asked for, and
	// between solicitations.
	beaconGap = 3 * time.Second
)

// NewRouter returns the router of a sensor that has just been powered on.
func NewRouter(plan *roster.Plan, id roster.SensorID, port transceiver.Port, owner Owner, random *rand.Rand) *Router {
	return &Router{
		plan: plan, schedule: transceiver.ScheduleOf(plan), self: transceiver.OfSensor(id), port: port, owner: owner, random: random,
		spread: plan.Routing == roster.RoutingSpread, paths: paths{limit: maxRelayPaths}, beaconDue: roster.Never, courseDue: roster.Never,
		fringe: fringe{opinion: assumedFringe}, timetable: TimetableOf(plan),
	}
}

// Due returns when Wake has work to do.
func (r *Router) Due() roster.Time {
	due := min(r.beaconDue, r.courseDue, r.carrier.due(), r.growth.nextDue())
	for i := range r.jobs {
		if r.jobs[i].unsent == 0 {
			due = min(due, r.jobs[i].due)
		}
	}
	return due
}

// Wake does what is due.
func (r *Router) Wake(now roster.Time) {
	r.keepCourse(now)
	if r.beaconDue <= now {
		r.Broadcast(now, Beacon{})
	}
	r.resume(now)
	r.runTrains(now)
	r.repeatNotice(now)
	r.sendNotice(now)
}

// Introduce has a bare beacon go out by the given time.
func (r *Router) Introduce(at roster.Time) { r.beaconDue = min(r.beaconDue, at) }

// Broadcast sends a beacon, filling in the position, load and fringe.
func (r *Router) Broadcast(now roster.Time, b Beacon) {
	b.Fix, b.Load, b.Pressure, b.Fringe = r.owner.Locate(now), r.load(now), r.pressure(now), r.fringe.measure()
	r.beaconDue, r.beaconed, r.told = roster.Never, now, neighbourAt(now, &b)
	r.courseDue = r.nextCourseCheck(now)
	payload := b.Encode(r.plan)
	r.chargeBroadcast(now, payload)
	r.port.Transmit(transceiver.Frame{From: r.self, To: transceiver.Broadcast, Payload: payload})
}

// Ask sends a beacon with a digest to one neighbour, which so becomes its courier.
func (r *Router) Ask(now roster.Time, courier roster.SensorID, b Beacon) {
	b.Fix, b.Load, b.Pressure = r.owner.Locate(now), r.load(now), r.pressure(now)
	r.port.Transmit(transceiver.Frame{From: r.self, To: transceiver.OfSensor(courier), Payload: b.Encode(r.plan)})
}

// Learn takes a neighbour's beacon.
func (r *Router) Learn(now roster.Time, from transceiver.Addr, b *Beacon) {
	before := r.neighbours.learn(now, from, b)
	r.survey(now, from, b, now.Sub(before))
	if b.Solicit {
		r.answer(now, b)
	}
}

// Neighbours calls visit for each sensor heard in the last period, and says
// whether it should still be within reach. It also forgets those long unheard.
func (r *Router) Neighbours(now roster.Time, visit func(id roster.SensorID, inRange bool)) {
	here, reach := r.here(now), r.reach()
	r.neighbours.prune(now, r.plan, here)
	for i, addr := range r.neighbours.addrs {
		if n := &r.neighbours.last[i]; now.Sub(n.heard) <= r.plan.Period {
			id, _ := addr.Sensor()
			visit(id, n.at(now).distance2(here) < reach*reach)
		}
	}
}

// Hear takes a frame other than a beacon.
func (r *Router) Hear(now roster.Time, f transceiver.Frame) {
	if KindOf(f.Payload) == KindNotice {
		r.hearNotice(now, f)
		return
	}
	if f.To != r.self || f.From == r.self || f.From == transceiver.Broadcast {
		return
	}
	r.chargeLinkAck(now)
	if KindOf(f.Payload) == KindReceipts {
		r.hearReceipts(now, f)
	} else if KindOf(f.Payload) == KindWagon {
		r.hearWagon(now, f)
	} else if p, ok := r.parts.Add(now, f); ok {
		r.relay(now, f.From, p)
	}
}

// Sent takes the outcome of a unicast.
func (r *Router) Sent(now roster.Time, f transceiver.Frame, acknowledged bool) {
	r.meter.charge(now, int(f.Airtime/transceiver.ByteTime))
	r.recallBudget(now, f.Used)
	if f.Brief {
		r.urgentMeter.charge(now, int(f.Airtime/transceiver.ByteTime))
	}
	r.calls.note(now, f.To, acknowledged)
	r.noteCall(now, f, acknowledged)
	r.jam.note(now, !acknowledged && f.Airtime == 0)
	if KindOf(f.Payload) == KindReport {
		r.sentReport(now, f, acknowledged)
	} else if KindOf(f.Payload) == KindWagon {
		r.sentWagon(now, f, acknowledged)
	} else if !acknowledged {
		if again, ok := r.neighbours.detour(now, r.plan, r.here(now), f); ok {
			r.port.Transmit(again)
		}
	}
}

func (r *Router) hearReceipts(now roster.Time, f transceiver.Frame) {
	var buf [MaxStubs]Stub
	in, err := ParseReceipts(f.Payload, buf[:0])
	if err != nil {
		return
	}
	if in.Detour {
		if r.Affords(now, Routine) && transceiver.OfSensor(in.For) != r.self {
			r.port.Transmit(transceiver.Frame{From: r.self, To: transceiver.OfSensor(in.For), Payload: Receipts{Detours: in.Detours, Stubs: in.Stubs}.Encode()})
		}
		return
	}
	if len(r.strikes) > 0 {
		r.strikes.add(now, f.From, receiptReturned)
	}
	r.paths.answer(f.From, in.Stubs, func(to transceiver.Addr, stubs []Stub) {
		r.learnFrom(now, stubs[0])
		if to == r.self {
			for _, s := range stubs {
				r.owner.Answered(now, s)
			}
		} else if r.Affords(now, Urgent) {
			stubs[0].Tired = stubs[0].Tired || r.pressure(now).refuses(retry)
			r.port.Transmit(transceiver.Frame{From: r.self, To: to, Payload: Receipts{Stubs: stubs}.Encode()})
		}
	})
}

// learnFrom notes what a stub that passes shows of the storage nodes. A wait note does not show that one is connected.
func (r *Router) learnFrom(now roster.Time, s Stub) {
	if s.Wait {
		return
	}
	if !s.Custody || r.paths.failsOver(s) {
		r.carrier.wellUntil = now.Add(r.plan.Period)
	}
	if !s.Custody {
		r.receiptsUntil = now.Add(r.plan.Period)
	}
	if !r.paths.failsOver(s) {
		r.loggingUntil = now.Add(loggingFor * r.plan.Period)
	}
	if r.paths.cameLongWay(s) {
		r.countLongWay(now)
	}
}

func (r *Router) here(now roster.Time) point {
	fix := r.owner.Locate(now)
	return point{fix.X, fix.Y}
}
