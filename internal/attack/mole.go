package attack

import (
	"fmt"
	"slices"

	"example.com/levee/internal/air"
	"example.com/levee/internal/chance"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/mesh"
	"example.com/levee/internal/network"
)

// mole is a captured sensor. It stands on both sides of the honest one: as its
// air.Port, and as the air.Station that the radio sees.
type mole struct {
	captive
	id    network.SensorID
	own   *keys.MAC
	inner air.Station
	radio air.Port
	luck  chance.Draw

	parts  mesh.Assembler
	serial uint8
	// innerDue is when the honest sensor asked to be woken, and floodDue when
	// the next burst of a flood is.
	innerDue, floodDue network.Time
	// linkFailed is when the mole's radio last gave up on a frame.
	linkFailed network.Time
	// uplink is where the honest sensor last sent a report.
	uplink air.Addr
	// heard is the latest digests of neighbours, oldest first.
	heard []overheard
	// followed is the alarming readings heard of since the mole last testified.
	followed []followed
	alibi    alibi
}

// Sensor builds a sensor with the given function, and wraps it if it is ever captured.
func (g *Gang) Sensor(id network.SensorID, own keys.Sensor, port air.Port, build func(air.Port) air.Station) air.Station {
	home, _ := g.Plan.Home(id)
	var plots []*plot
	for _, p := range g.plots {
		if p.Subregion == home && slices.Contains(p.moles(), id) {
			plots = append(plots, p)
		}
	}
	if len(plots) == 0 {
		return build(port)
	}
	m := &mole{
		captive: newCaptive(g, fmt.Sprintf("sensor %d", id), plots, func(p *plot) network.Time { return p.capturedAt(id) }),
		id:      id, own: keys.NewMAC(own.Own), radio: port, luck: plots[0].luck.With(uint64(id)), uplink: air.Broadcast, floodDue: network.Never,
	}
	m.inner = build(m)
	return m
}

func (m *mole) draw() chance.Draw {
	m.luck = m.luck.With(0)
	return m.luck
}

// Wake implements air.Station.
func (m *mole) Wake(now network.Time) {
	m.advance(now)
	if now >= m.innerDue {
		m.innerDue = network.Never
		m.inner.Wake(now)
	}
	m.alibi.acknowledge(now, m.inner)
	m.flood()
	m.WakeAt(m.innerDue)
}

// WakeAt implements air.Port.
func (m *mole) WakeAt(t network.Time) {
	m.innerDue = t
	m.radio.WakeAt(min(t, m.floodDue, m.nextCapture()))
}

// Hear implements air.Station.
func (m *mole) Hear(now network.Time, f air.Frame) {
	m.advance(now)
	switch mesh.KindOf(f.Payload) {
	case mesh.KindReport:
		if parcel, whole := m.parts.Add(now, f); whole && m.passes(f.From, &parcel) {
			m.forward(f.From, parcel)
		}
	case mesh.KindBeacon:
		if b, err := mesh.ParseBeacon(m.Plan, now, f); err == nil && b.HasDigest && m.overhear(&b) {
			f.Payload = b.Encode(m.Plan)
		}
		m.inner.Hear(now, f)
	default:
		m.inner.Hear(now, f)
	}
	m.alibi.acknowledge(now, m.inner)
}

// forward has the honest sensor relay a parcel as if a neighbour had brought it.
func (m *mole) forward(from air.Addr, p mesh.Parcel) {
	m.serial++
	for _, payload := range p.Frames(m.serial) {
		m.inner.Hear(m.now, air.Frame{From: from, To: air.OfSensor(m.id), Payload: payload})
	}
}

// inject sends a report of the mole's own making towards storage.
func (m *mole) inject(sealed []byte) {
	if m.uplink == air.Broadcast {
		return
	}
	m.serial++
	for _, payload := range (mesh.Parcel{Sealed: sealed}).Frames(m.serial) {
		m.send(m.uplink, payload)
	}
}

func (m *mole) send(to air.Addr, payload []byte) {
	m.radio.Transmit(air.Frame{From: air.OfSensor(m.id), To: to, Payload: payload})
}

// Sent implements air.Station.
func (m *mole) Sent(now network.Time, f air.Frame, acknowledged bool) {
	m.advance(now)
	if !acknowledged {
		m.linkFailed = now
	} else if mesh.KindOf(f.Payload) == mesh.KindReport {
		m.uplink = f.To
	}
	m.inner.Sent(now, f, acknowledged)
	m.alibi.acknowledge(now, m.inner)
}

// Transmit implements air.Port.
func (m *mole) Transmit(f air.Frame) {
	if mesh.KindOf(f.Payload) == mesh.KindBeacon {
		if b, err := mesh.ParseBeacon(m.Plan, m.now, f); err == nil && m.announce(&b, f.To) {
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
