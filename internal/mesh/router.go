package mesh

import (
	"math/rand/v2"
	"time"

	"example.com/levee/internal/air"
	"example.com/levee/internal/network"
	"example.com/levee/internal/report"
)

// Owner is the sensor that a Router works for.
type Owner interface {
	Locate(now network.Time) air.Fix
	// Handed says that next has taken a whole report, the sensor's own or a relayed one.
	Handed(now network.Time, h *report.Header, next air.Addr, forPrimary bool)
	// Answered brings an unchecked receipt for one of the sensor's own reports.
	Answered(now network.Time, s Stub)
}

// Router is one sensor's part in the mesh. It keeps no routes: each report
// goes to a neighbour that beacons place nearer to the storage node, and its
// receipt retraces the hops. The owner calls Wake when Due, which any call
// can bring forward.
type Router struct {
	plan       *network.Plan
	neighbours neighbours
	schedule   air.Schedule

	self   air.Addr
	port   air.Port
	owner  Owner
	random *rand.Rand
	spread bool

	parts   Assembler
	serial  uint8
	jobs    []job
	paths   paths
	strikes strikes
	faded   fades
	meter   meter

	// beaconDue is when a bare beacon is to go out, and the other two are when
	// one last did and when one last solicited.
	beaconDue, beaconed, solicited network.Time
	// toldLoad is the load in the last beacon.
	toldLoad uint8
}

const (
	maxRelayPaths = 128
	// beaconGap is the least time between beacons that others asked for, and
	// between solicitations.
	beaconGap = 3 * time.Second
)

// NewRouter returns the router of a sensor that has just been powered on.
func NewRouter(plan *network.Plan, id network.SensorID, port air.Port, owner Owner, random *rand.Rand) *Router {
	return &Router{
		plan: plan, schedule: air.ScheduleOf(plan), self: air.OfSensor(id), port: port, owner: owner, random: random,
		spread: plan.Routing == network.RoutingSpread, paths: paths{limit: maxRelayPaths}, beaconDue: network.Never,
	}
}

// Due returns when Wake has work to do.
func (r *Router) Due() network.Time {
	due := r.beaconDue
	for i := range r.jobs {
		if r.jobs[i].unsent == 0 {
			due = min(due, r.jobs[i].due)
		}
	}
	return due
}

// Wake does what is due.
func (r *Router) Wake(now network.Time) {
	if r.beaconDue <= now {
		r.Broadcast(now, Beacon{})
	}
	r.resume(now)
}

// Introduce has a bare beacon go out by the given time.
func (r *Router) Introduce(at network.Time) { r.beaconDue = min(r.beaconDue, at) }

// Broadcast sends a beacon, filling in the position and load.
func (r *Router) Broadcast(now network.Time, b Beacon) {
	b.Fix, b.Load = r.owner.Locate(now), r.load(now)
	r.beaconDue, r.beaconed, r.toldLoad = network.Never, now, b.Load
	payload := b.Encode(r.plan)
	r.chargeBroadcast(now, payload)
	r.port.Transmit(air.Frame{From: r.self, To: air.Broadcast, Payload: payload})
}

// Ask sends a beacon with a digest to one neighbour, which so becomes its courier.
func (r *Router) Ask(now network.Time, courier network.SensorID, b Beacon) {
	b.Fix, b.Load = r.owner.Locate(now), r.load(now)
	r.port.Transmit(air.Frame{From: r.self, To: air.OfSensor(courier), Payload: b.Encode(r.plan)})
}

// Learn takes a neighbour's beacon.
func (r *Router) Learn(now network.Time, from air.Addr, b *Beacon) {
	r.neighbours.learn(now, from, b)
	if b.Solicit {
		r.answer(now, b)
	}
}

// Neighbours calls visit for each sensor heard in the last period, and says
// whether it should still be in range. It also forgets those long unheard.
func (r *Router) Neighbours(now network.Time, visit func(id network.SensorID, inRange bool)) {
	here := r.here(now)
	r.neighbours.prune(now, r.plan, here)
	for i, addr := range r.neighbours.addrs {
		if n := &r.neighbours.last[i]; now.Sub(n.heard) <= r.plan.Period {
			id, _ := addr.Sensor()
			visit(id, n.at(now).distance2(here) < r.plan.Range*r.plan.Range)
		}
	}
}

// Hear takes a frame other than a beacon.
func (r *Router) Hear(now network.Time, f air.Frame) {
	if f.To != r.self || f.From == r.self || f.From == air.Broadcast {
		return
	}
	r.chargeLinkAck(now)
	if KindOf(f.Payload) == KindReceipts {
		r.hearReceipts(now, f)
	} else if p, ok := r.parts.Add(now, f); ok {
		r.relay(now, f.From, p)
	}
}

// Sent takes the outcome of a unicast.
func (r *Router) Sent(now network.Time, f air.Frame, acknowledged bool) {
	r.meter.charge(now, int(f.Airtime/air.ByteTime))
	if KindOf(f.Payload) == KindReport {
		r.sentReport(now, f, acknowledged)
	} else if !acknowledged {
		if again, ok := r.neighbours.detour(now, r.plan, r.here(now), f); ok {
			r.port.Transmit(again)
		}
	}
}

func (r *Router) hearReceipts(now network.Time, f air.Frame) {
	var buf [MaxStubs]Stub
	in, err := ParseReceipts(f.Payload, buf[:0])
	if err != nil {
		return
	}
	if in.Detour {
		if r.Affords(now, Routine) && air.OfSensor(in.For) != r.self {
			r.port.Transmit(air.Frame{From: r.self, To: air.OfSensor(in.For), Payload: Receipts{Detours: in.Detours, Stubs: in.Stubs}.Encode()})
		}
		return
	}
	if len(r.strikes) > 0 {
		r.strikes.add(now, f.From, receiptReturned)
	}
	r.paths.answer(f.From, in.Stubs, func(to air.Addr, stubs []Stub) {
		if to == r.self {
			for _, s := range stubs {
				r.owner.Answered(now, s)
			}
		} else if r.Affords(now, Urgent) {
			r.port.Transmit(air.Frame{From: r.self, To: to, Payload: Receipts{Stubs: stubs}.Encode()})
		}
	})
}

func (r *Router) here(now network.Time) point {
	fix := r.owner.Locate(now)
	return point{fix.X, fix.Y}
}
