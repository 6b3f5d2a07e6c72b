package radiosim

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// This file decides when a radio tries to send. For an addressee that is always listening it
// uses unslotted CSMA-CA. For one that sleeps it aims at a slot of the schedule. A radio goes
// by its own clock and its own link acks, and knows nothing else of the addressee.

// IEEE 802.15.4's CSMA-CA at 2.4 GHz. The back-offs are longer than its
// defaults of 3, 5 and 4, and grow with each retry, as in its slotted mode:
// otherwise senders hidden from each other collide again and again.
const (
	minExponent = 4
	maxExponent = 6
	maxBackoffs = 5
	ackWait     = 864 * time.Microsecond
	// The space after a frame is long unless the frame, without its physical
	// header, has at most shortFrame bytes.
	shortSpace, longSpace = 192 * time.Microsecond, 640 * time.Microsecond
	shortFrame            = 18
)

// Senders that aim at one slot begin their wake-up signals up to 2 to the power
// of these back-off units early, and the later ones find the channel busy. A
// first attempt at a unicast seldom has a rival, so it saves the airtime.
const (
	firstContention     = 1
	retryContention     = 2
	broadcastContention = 3
)

func space(f transceiver.Frame) time.Duration {
	if transceiver.MACHeader+len(f.Payload) <= shortFrame {
		return shortSpace
	}
	return longSpace
}

// timing is which of an addressee's wake-ups an attempt aims at.
type timing uint8

const (
	atNextWake timing = iota
	// atOnce is the cell after one in which the addressee was awake.
	atOnce
	// atFollowUp is any of its follow-up cells, so that senders who collided part.
	atFollowUp
)

// asleep reports whether the frame's hearers have to be woken.
func (m *Medium) asleep(f transceiver.Frame) bool {
	_, toStorage := f.To.Storage()
	return m.schedule.Sleeps() && !toStorage
}

// draw returns a random number of a given number of bits.
func (m *Medium) draw(bits uint8) time.Duration {
	m.backoffs = m.backoffs.With(0)
	return time.Duration(m.backoffs >> (64 - bits))
}

// attempt has n sample the channel for a frame, no sooner than the given time.
func (m *Medium) attempt(n *node, q *queued, from roster.Time, when timing) {
	var sampled roster.Time
	if m.asleep(q.Frame) {
		sampled = m.aim(n, q, from, when)
	} else {
		sampled = m.backOff(n, q, from)
	}
	m.steps.Add(max(m.now, sampled), step{n.index, q.serial, sampling})
}

// backOff returns the end of the next sample for an addressee that is always listening.
func (m *Medium) backOff(n *node, q *queued, from roster.Time) roster.Time {
	wait := m.draw(min(minExponent+q.backoffs+q.retries, maxExponent))*transceiver.BackoffUnit + transceiver.Sample
	q.channel, q.signal = 0, 0
	if !m.schedule.Sleeps() {
		return from.Add(wait)
	}
	// Both ends attend the shared slots, so the exchange must not reach into one.
	s, late := &m.schedule, m.clockError(&m.line.receivers[n.lineIndex])
	sampled := from.Add(transceiver.StartUp + wait - late)
	ends := sampled.Add(transceiver.Turnaround + airtime(frameBytes(q.Frame)) + ackWait)
	if shared := s.NextShared(s.Start(s.SlotAt(sampled)) - 1); s.Start(shared) < ends {
		sampled = s.Start(shared + 1).Add(transceiver.StartUp + wait)
	}
	q.channel = s.Channel(q.To, s.SlotAt(sampled))
	return sampled.Add(late)
}

// aim returns the end of the sample before the next attempt at sleeping hearers.
func (m *Medium) aim(n *node, q *queued, from roster.Time, when timing) roster.Time {
	s, late := &m.schedule, m.clockError(&m.line.receivers[n.lineIndex])
	from = from.Add(-late)
	var slot transceiver.Slot
	switch cell := s.NextCell(from); {
	case q.To == transceiver.Broadcast:
		slot = s.NextShared(from)
	case when == atNextWake:
		slot = s.SlotOf(s.NextWake(q.To, cell))
	case when == atOnce:
		slot = s.SlotOf(cell)
	default:
		slot = s.SlotOf(cell + transceiver.Cell(m.draw(8))%transceiver.FollowUps)
	}
	meeting, known := s.Meeting(slot).Add(late), n.phases.of(q.To)
	signal := s.SignalAfter(meeting.Sub(known.measured))
	if signal < s.Signal() {
		meeting = meeting.Add(time.Duration(known.behind))
	}
	q.channel, q.signal = s.Channel(q.To, slot), signal
	switch {
	case q.To == transceiver.Broadcast && n.exempt: // a captured sensor does not leave winning to chance
		q.signal += transceiver.BackoffUnit << broadcastContention
	case q.To == transceiver.Broadcast:
		q.signal += m.draw(broadcastContention) * transceiver.BackoffUnit
	case q.retries+q.backoffs > 0:
		q.signal += m.draw(retryContention) * transceiver.BackoffUnit
	default:
		q.signal += m.draw(firstContention) * transceiver.BackoffUnit
	}
	data := meeting.Add((signal - transceiver.Sample) / 2)
	return data.Add(-q.signal - transceiver.Turnaround)
}
