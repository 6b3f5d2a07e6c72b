package radiosim

import (
	"fmt"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/field"
)

// Cut says which ways a station is cut from the air.
type Cut uint8

// The zero Cut is a working radio.
const (
	Deaf Cut = 1 << iota
	Mute
	Severed = Deaf | Mute
)

// node is one station's radio. It is that station's transceiver.Port.
type node struct {
	// The fields that every frame touches come first, to share a cache line.
	station transceiver.Station
	medium  *Medium
	// lineIndex is the index of the node's receiver in the line.
	lineIndex int32
	index     int32
	addr      transceiver.Addr
	// boot counts attachments and detachments, to void the events of earlier ones.
	boot uint32
	// sensor is false for a storage node, and foreign is true in another zone.
	sensor, foreign, exempt bool
	// flat is set once the battery has run out. No station can be attached then.
	flat bool
	// cut is the cut in force: imposed, which SetCut sets, or Severed while no station is
	// attached. published is what other zones were last told.
	cut, imposed, published Cut
	mac                     mac
	usage                   usage
	phases                  phases

	// alarming says whether the sensor's last reading before period nextGauging was alarming.
	// Loss in a flood depends on it.
	alarming    bool
	nextGauging roster.Period
	walk        field.Sensor
}

// nodeIndex finds a node by its address. Nodes are sensors and spares, and
// then storage nodes, in runs of addresses.
type nodeIndex []struct {
	first         transceiver.Addr
	count, offset uint32
}

func (m *Medium) enrol() {
	plan, known := m.plan, m.known
	var runs [][2]int
	for first, count := range plan.Runs(known) {
		runs = append(runs, [2]int{int(first), count})
	}
	runs = append(runs, [2]int{int(transceiver.OfStorage(known.First)), known.Len()})
	total := 0
	for _, run := range runs {
		total += run[1]
	}
	m.nodes, m.roll = make([]node, 0, total), make(nodeIndex, len(runs))
	for i, run := range runs {
		r := &m.roll[i]
		r.first, r.count, r.offset = transceiver.Addr(run[0]), uint32(run[1]), uint32(len(m.nodes))
		for addr := r.first; addr < r.first+transceiver.Addr(r.count); addr++ {
			n := node{medium: m, index: int32(len(m.nodes)), addr: addr, cut: Severed, published: Severed}
			if id, ok := addr.Sensor(); ok {
				n.sensor, n.walk = true, *m.Field.Sensor(id)
			}
			home, _ := Home(plan, addr)
			n.foreign = !m.owned.Contains(home)
			if n.foreign {
				n.imposed = Severed
			}
			m.nodes = append(m.nodes, n)
		}
	}
	for _, addr := range m.Exempt {
		if n := m.node(addr); n != nil {
			n.exempt = true
		}
	}
}

// Home returns the subregion that a station belongs to, if the station exists.
func Home(plan *roster.Plan, addr transceiver.Addr) (int, bool) {
	if id, ok := addr.Sensor(); ok {
		if !plan.Exists(id) {
			return 0, false
		}
		home, _ := plan.Home(id)
		return home, true
	}
	s, ok := addr.Storage()
	return s, ok && s < plan.Subregions()
}

// node returns nil for an address that this medium does not follow.
func (m *Medium) node(addr transceiver.Addr) *node {
	for i := range m.roll {
		if r := &m.roll[i]; uint32(addr-r.first) < r.count {
			return &m.nodes[r.offset+uint32(addr-r.first)]
		}
	}
	return nil
}

// Owns reports whether the station exists and belongs to this medium. Port,
// Attach and Detach take only such addresses.
func (m *Medium) Owns(addr transceiver.Addr) bool {
	n := m.node(addr)
	return n != nil && !n.foreign
}

func (m *Medium) own(addr transceiver.Addr) *node {
	if !m.Owns(addr) {
		panic(fmt.Sprintf("medium: station %d is not in subregions %d to %d", addr, m.owned.First, m.owned.Last))
	}
	return m.node(addr)
}

// Port returns a station's radio. It does nothing while no station is attached.
func (m *Medium) Port(addr transceiver.Addr) transceiver.Port { return m.own(addr) }

// Attach powers a station on, in place of any earlier one, and wakes it. A sensor
// whose battery has run out stays off.
func (m *Medium) Attach(now roster.Time, addr transceiver.Addr, s transceiver.Station) {
	m.Run(now)
	n := m.own(addr)
	if n.flat {
		m.runOut(n)
		return
	}
	m.plug(n, s)
	s.Wake(m.now)
}

func (m *Medium) runOut(n *node) {
	n.flat = true
	m.plug(n, nil)
	if m.Flat != nil {
		m.Flat(m.now, roster.SensorID(n.addr))
	}
}

// Detach powers a station off. Its queued frames and its timer are lost.
func (m *Medium) Detach(addr transceiver.Addr) { m.plug(m.own(addr), nil) }

func (m *Medium) plug(n *node, s transceiver.Station) {
	n.station, n.mac = s, mac{serial: n.mac.serial}
	n.phases = phases{}
	n.boot++
	m.alarms.Set(int(n.index), roster.Never)
	m.recut(n)
}

// WakeAt implements transceiver.Port.
func (n *node) WakeAt(t roster.Time) { n.medium.alarms.Set(int(n.index), max(t, n.medium.now)) }

// SetCut cuts a station from the air until the next call. It ignores
// stations that are out of this medium's range.
func (m *Medium) SetCut(addr transceiver.Addr, c Cut) {
	if n := m.node(addr); n != nil {
		n.imposed = c & Severed
		m.recut(n)
	}
}

func (m *Medium) recut(n *node) {
	n.cut = n.imposed
	if n.station == nil && !n.foreign {
		n.cut = Severed
	}
	m.line.receivers[n.lineIndex].deaf = n.cut&Deaf != 0
	m.publish(n)
}
