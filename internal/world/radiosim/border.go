package radiosim

import (
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// A station stays with the medium of its home, wherever it roams. Positions
// and losses are pure functions, so the sender's medium decides a unicast
// alone, link ack included, and never waits for a neighbour.

// Border takes what the media of nearby zones must be told. Its methods
// must not call back into the medium.
type Border interface {
	// Export passes an attempt that ends now to their Import.
	Export(now roster.Time, e Emission)
	// Publish passes a change in one of this medium's stations to their SetCut.
	Publish(addr transceiver.Addr, c Cut)
}

// Emission is one attempt to send a frame.
type Emission struct {
	Sender  transceiver.Addr
	Frame   transceiver.Frame
	Channel uint8
	// Signal is the length of the wake-up signal before the frame.
	Signal time.Duration
	// Delivered says that a unicast's addressee is to be handed the frame, and
	// Answered that it sent a link ack.
	Delivered, Answered bool
}

// RadioReach returns how many subregions apart the homes of two stations in range can be.
func RadioReach(plan *roster.Plan) int {
	return 2*plan.Reach + int(min(math.Ceil(plan.Range/plan.Length), roster.MaxSubregions))
}

func (m *Medium) export(e Emission, crossesBorder bool) {
	if crossesBorder && m.border != nil {
		m.border.Export(m.now, e)
	}
}

// publish shows a station that has spent its budget as mute, so that other
// zones stop acknowledging frames in its name.
func (m *Medium) publish(n *node) {
	if n.foreign || m.border == nil {
		return
	}
	c := n.cut
	if !m.meter.affords(n, transceiver.PHYHeader+transceiver.MACHeader+transceiver.MaxPayload+uint32(m.schedule.Signal()/transceiver.ByteTime)) {
		c |= Mute
	}
	if c != n.published {
		n.published = c
		m.border.Publish(n.addr, c)
	}
}

// Published yields the last state given to Border.Publish for each station
// that is not Severed: all that a new neighbour needs.
func (m *Medium) Published(yield func(transceiver.Addr, Cut) bool) {
	for i := range m.nodes {
		if n := &m.nodes[i]; n.published != Severed && !yield(n.addr, n.published) {
			return
		}
	}
}

// Import replays among this medium's stations another zone's attempt, which
// ended at the given time. Frames that have ended here since are past spoiling.
func (m *Medium) Import(end roster.Time, e Emission) {
	sender := m.node(e.Sender)
	if sender != nil && !sender.foreign {
		return
	}
	t := transmission{data: end.Add(-airtime(frameBytes(e.Frame))), end: end, channel: e.Channel}
	t.start = t.data.Add(-e.Signal)
	if sender != nil {
		// The sender's medium has decided a unicast, so here it is only overheard.
		from, to := &m.line.receivers[sender.lineIndex], sender.addr
		if e.Frame.To == transceiver.Broadcast {
			to = transceiver.Broadcast
		}
		t.position, t.node = from.position, sender.index
		hearers, _ := m.radiate(from, &t, t.bytes(), to, m.list())
		m.deliver(e.Frame, m.decoders(&t, hearers)...)
		m.recycle(hearers)
	}
	peer := m.node(e.Frame.To)
	if peer == nil {
		return
	}
	if e.Answered {
		m.acknowledge(peer, &t)
	}
	if e.Delivered && sender != nil {
		m.learnPhase(peer, sender)
	}
	if e.Delivered {
		m.deliver(e.Frame, peer.index)
	}
}
