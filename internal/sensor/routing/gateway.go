package routing

import (
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Gateway is a storage node's side of the air. It sends nothing but receipts:
// sensors know from the plan where it stands.
type Gateway struct {
	plan    *roster.Plan
	self    transceiver.Addr
	here    point
	port    transceiver.Port
	deliver func(now roster.Time, encoded []byte)
	// Unload and UnloadRolls, if set, are given what each wagon carries.
	UnloadRolls func(now roster.Time, rolls []report.Roll)
	Unload      func(now roster.Time, load []report.Carried)
	allowances  allowances

	parts      Assembler
	paths      paths
	packs      openPacks
	neighbours neighbours
	pruned     roster.Time
}

// maxGatewayPaths is more reports than a saturated channel brings while
// storage syncs one batch.
const maxGatewayPaths = 2048

// NewGateway returns the gateway of a subregion's storage node. It calls
// deliver with each whole report that it hears, alone or in a pack.
func NewGateway(plan *roster.Plan, subregion int, port transceiver.Port, deliver func(now roster.Time, encoded []byte)) *Gateway {
	return &Gateway{
		plan: plan, self: transceiver.OfStorage(subregion), here: storagePoint(plan, subregion), port: port, deliver: deliver,
		paths: paths{limit: maxGatewayPaths},
	}
}

// Acknowledge sends receipts back the way that their reports came. One for a
// report that was not heard here lately has no way back and is dropped: the
// sensor will ask again.
func (g *Gateway) Acknowledge(now roster.Time, receipts []report.Receipt) {
	g.paths.expire(now, func(*path) {})
	g.packs.expire(now)
	g.paths.answer(g.self, g.packs.stubs(receipts), func(to transceiver.Addr, stubs []Stub) {
		g.port.Transmit(transceiver.Frame{From: g.self, To: to, Payload: Receipts{Stubs: stubs}.Encode()})
	})
}

// Wake implements transceiver.Station. A gateway sets no timer.
func (g *Gateway) Wake(roster.Time) {}

// Hear implements transceiver.Station.
func (g *Gateway) Hear(now roster.Time, f transceiver.Frame) {
	if KindOf(f.Payload) == KindBeacon {
		g.hearBeacon(now, f)
		return
	}
	if _, fromSensor := f.From.Sensor(); !fromSensor || f.To != g.self {
		return
	}
	if load := loadOf(f.Payload); load != nil && g.Unload != nil {
		g.unload(now, f.From, load)
		return
	}
	if load := rollsOf(f.Payload); load != nil && g.UnloadRolls != nil {
		if g.allowances.take(now, f.From, WagonLoad*digestPrice) {
			g.UnloadRolls(now, load)
		}
		return
	}
	p, ok := g.parts.Add(now, f)
	if !ok {
		return
	}
	// A repeat is delivered too: the first one's receipt may have left already.
	g.paths.expire(now, func(*path) {})
	id, reports := report.IDOf(p.Encoded), report.Unpack(g.plan, p.Encoded)
	g.paths.add(path{report: fingerprintOf(id), at: now, from: f.From})
	if len(reports) > 1 {
		g.packs.add(now, id, reports)
	}
	for _, encoded := range reports {
		g.deliver(now, encoded)
	}
}

func (g *Gateway) unload(now roster.Time, from transceiver.Addr, load []Ticket) {
	if !g.allowances.take(now, from, time.Duration(len(load))*digestPrice) {
		return
	}
	digests := make([]report.Carried, len(load))
	for i, t := range load {
		digests[i] = t.Carried
	}
	g.Unload(now, digests)
}

func (g *Gateway) hearBeacon(now roster.Time, f transceiver.Frame) {
	if now.Sub(g.pruned) > g.plan.Period {
		g.neighbours.prune(now, g.plan, g.here)
		g.pruned = now
	}
	if b, err := ParseBeacon(g.plan, now, f); err == nil {
		g.neighbours.learn(now, f.From, &b)
	}
}

// Sent implements transceiver.Station.
func (g *Gateway) Sent(now roster.Time, f transceiver.Frame, acknowledged bool) {
	if acknowledged {
		return
	}
	if again, ok := g.neighbours.detour(now, g.plan, g.here, f); ok {
		g.port.Transmit(again)
	}
}
