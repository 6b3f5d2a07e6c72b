package attack

import (
	"slices"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/routing"
	"example.com/levee/internal/world/chance"
)

// capturedSensor wraps an honest sensor on both sides: it is the transceiver.Port that the
// sensor sends through, and the transceiver.Station that the radio sees.
type capturedSensor struct {
	capturedNode
	id    roster.SensorID
	own   *keys.MAC
	inner transceiver.Station
	radio transceiver.Port
	luck  chance.Draw

	parts  routing.Assembler
	serial uint8
	// innerDue is when the honest sensor asked to be woken, and floodDue when
	// the next burst of a flood is.
	innerDue, floodDue roster.Time
	// linkFailed is when the captured sensor's radio last gave up on a frame.
	linkFailed roster.Time
	// uplink is where the honest sensor last sent a report.
	uplink transceiver.Addr
	// heard is the latest digests of neighbours, oldest first.
	heard []overheard
	// followed is the alarming readings heard of since the captured sensor last testified.
	followed []followed
	alibi    alibi
	// held is the parcels that it is keeping back, the soonest due first.
	held []heldParcel
}

// Sensor builds a sensor with the given function, and wraps it if it is ever captured.
func (g *Adversary) Sensor(id roster.SensorID, own keys.Sensor, port transceiver.Port, build func(transceiver.Port) transceiver.Station) transceiver.Station {
	home, _ := g.Plan.Home(id)
	var attacks []*activeAttack
	for _, p := range g.attacks {
		if p.Subregion == home && slices.Contains(p.capturedSensors(), id) {
			attacks = append(attacks, p)
		}
	}
	if len(attacks) == 0 {
		return build(port)
	}
	m := &capturedSensor{
		capturedNode: newCapturedNode(g, message.SensorName(id), attacks, func(p *activeAttack) roster.Time { return p.capturedAt(id) }),
		id:           id, own: own.MAC(), radio: port, luck: attacks[0].luck.With(uint64(id)), uplink: transceiver.Broadcast, floodDue: roster.Never,
	}
	g.loot.add(m, own)
	m.inner = build(m)
	return m
}

func (m *capturedSensor) draw() chance.Draw {
	m.luck = m.luck.With(0)
	return m.luck
}

// Wake implements transceiver.Station.
func (m *capturedSensor) Wake(now roster.Time) {
	m.advance(now)
	if now >= m.innerDue {
		m.innerDue = roster.Never
		m.inner.Wake(now)
	}
	m.release()
	m.alibi.acknowledge(now, m.inner)
	m.flood()
	m.WakeAt(m.innerDue)
}

// WakeAt implements transceiver.Port.
func (m *capturedSensor) WakeAt(t roster.Time) {
	m.innerDue = t
	m.radio.WakeAt(min(t, m.floodDue, m.releaseDue(), m.nextCapture()))
}

// Hear implements transceiver.Station.
func (m *capturedSensor) Hear(now roster.Time, f transceiver.Frame) {
	m.advance(now)
	switch routing.KindOf(f.Payload) {
	case routing.KindReport:
		if parcel, whole := m.parts.Add(now, f); whole && m.passes(f.From, &parcel) {
			m.forward(f.From, parcel)
		}
	case routing.KindWagon:
		m.hearWagon(f)
	case routing.KindBeacon:
		if b, err := routing.ParseBeacon(m.Plan, now, f); err == nil && b.HasDigest && m.overhear(&b) {
			f.Payload = b.Encode(m.Plan)
		}
		m.inner.Hear(now, f)
	default:
		m.inner.Hear(now, f)
	}
	m.alibi.acknowledge(now, m.inner)
}

// forward has the honest sensor relay a parcel as if a neighbour had brought it.
func (m *capturedSensor) forward(from transceiver.Addr, p routing.Parcel) {
	m.serial++
	for _, payload := range p.Frames(m.serial) {
		m.inner.Hear(m.now, transceiver.Frame{From: from, To: transceiver.OfSensor(m.id), Payload: payload})
	}
}

// inject sends a report of the captured sensor's own making towards storage.
func (m *capturedSensor) inject(encoded []byte) { m.sendUp(routing.Parcel{Encoded: encoded}) }

// sendUp sends a parcel towards storage behind the honest sensor's back.
func (m *capturedSensor) sendUp(p routing.Parcel) {
	if m.uplink == transceiver.Broadcast {
		return
	}
	m.serial++
	for _, payload := range p.Frames(m.serial) {
		m.send(m.uplink, payload)
	}
}

func (m *capturedSensor) send(to transceiver.Addr, payload []byte) {
	m.radio.Transmit(transceiver.Frame{From: transceiver.OfSensor(m.id), To: to, Payload: payload})
}

// Sent implements transceiver.Station.
func (m *capturedSensor) Sent(now roster.Time, f transceiver.Frame, acknowledged bool) {
	m.advance(now)
	if !acknowledged {
		m.linkFailed = now
	} else if routing.KindOf(f.Payload) == routing.KindReport {
		m.uplink = f.To
	}
	m.inner.Sent(now, f, acknowledged)
	m.alibi.acknowledge(now, m.inner)
}

// Transmit implements transceiver.Port.
func (m *capturedSensor) Transmit(f transceiver.Frame) {
	if routing.KindOf(f.Payload) == routing.KindBeacon {
		if b, err := routing.ParseBeacon(m.Plan, m.now, f); err == nil && m.announce(&b, f.To) {
			f.Payload = b.Encode(m.Plan)
		}
	}
	switch {
	case m.keepsToItself(f.Payload):
	case m.alibi.covers(f) || m.feigns(f):
		m.alibi.swallow(f)
	default:
		m.radio.Transmit(f)
	}
}
