package radiosim

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// clockError returns how far a sensor's radio is behind true time. It drifts
// from one random value to the next between GNSS fixes. A storage node's GNSS
// is always on, and it has none.
func (m *Medium) clockError(s *receiver) time.Duration {
	if !s.sensor {
		return 0
	}
	const every = roster.Time(transceiver.FixInterval)
	clock, bound := m.clocks.With(uint64(s.addr)), float64(m.Config.ClockError)
	t := m.now + roster.Time(clock>>24)
	fix, part := uint64(t/every), float64(t%every)/float64(every)
	return time.Duration((1-part)*clock.With(fix).Between(-bound, bound) + part*clock.With(fix+1).Between(-bound, bound))
}

// phases is what a radio has measured of the clocks of those it last exchanged
// unicasts with. A wake-up signal and a link ack each tell their sender's.
type phases [8]phase

type phase struct {
	measured roster.Time
	of       transceiver.Addr
	// behind is how far, in nanoseconds, the peer's clock was behind this radio's.
	behind int32
}

// phaseBytes is what a link ack grows by, to tell its sender's clock.
const phaseBytes = 2

func (m *Medium) ackBytes() uint32 {
	if m.schedule.Sleeps() {
		return transceiver.LinkAck + phaseBytes
	}
	return transceiver.LinkAck
}

// learnPhase has n note the clock of a sensor whose frame or link ack it has just decoded.
func (m *Medium) learnPhase(n, peer *node) {
	if !m.schedule.Sleeps() || !peer.sensor {
		return
	}
	oldest := &n.phases[0]
	for i := range n.phases {
		p := &n.phases[i]
		if p.of == peer.addr {
			oldest = p
			break
		}
		if p.measured < oldest.measured {
			oldest = p
		}
	}
	behind := m.clockError(&m.line.receivers[peer.lineIndex]) - m.clockError(&m.line.receivers[n.lineIndex])
	*oldest = phase{m.now, peer.addr, int32(behind)}
}

// of returns the last measurement of a peer's clock, or one from long ago.
func (t *phases) of(addr transceiver.Addr) phase {
	for _, p := range t {
		if p.of == addr {
			return p
		}
	}
	return phase{}
}
