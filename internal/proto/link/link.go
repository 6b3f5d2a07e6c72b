package link

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
)

// MaxPacket, with the seal and the headers of UDP and IPv6, fits a path MTU of 1,280.
const MaxPacket = 1200

// Options is all that an End is given. Neither function may call the End.
type Options struct {
	// Dials is set at a storage node.
	Dials bool
	// Transmit sends a packet, which is valid only during the call.
	Transmit func(to message.Addr, packet []byte)
	// Drop says that a session has ended, because its peer is silent or breaks the protocol.
	Drop func(peer message.Addr)
}

// End is one end of one backhaul. It is not safe for concurrent use.
type End struct {
	Options
	sessions []*session
	window   window
	// turn is the place in the fair queue of the stream that was served last.
	turn int64
	// heard is when the latest packet came, from anyone.
	heard  steady.Time
	packet []byte
	// Nearly every packet is a probe or its reply. With lone and a session's firstSign, those take no new memory.
	lone [1][]byte
}

// NewEnd returns an End with no sessions.
func NewEnd(o Options) *End { return &End{Options: o, window: newWindow()} }

// Up begins a session, in place of any earlier one with that peer.
func (e *End) Up(now steady.Time, peer message.Addr) {
	e.Down(peer)
	e.sessions, e.heard = append(e.sessions, &session{peer: peer, heard: now, window: &e.window}), now
}

// Down ends a session. What it had not delivered is lost.
func (e *End) Down(peer message.Addr) {
	e.sessions = slices.DeleteFunc(e.sessions, func(s *session) bool { return s.peer == peer })
}

func (e *End) session(peer message.Addr) *session {
	for _, s := range e.sessions {
		if s.peer == peer {
			return s
		}
	}
	return nil
}

// Send queues a message for the next Flush. Without a session it is lost.
func (e *End) Send(to message.Addr, m *message.Message) {
	s := e.session(to)
	if s == nil {
		return
	}
	class, subregion := m.Class()
	var frame []byte
	if class == message.Life && len(s.signs) == 0 {
		frame = s.firstSign[:0]
	}
	if frame = message.Append(frame, m); class == message.Life && len(frame) <= maxSign {
		s.signs = append(s.signs, frame)
		return
	}
	s.out.add(streamOf(class, subregion), frame, e.turn)
}

// Receive takes a packet from a peer, which may be captured, and returns the messages that it completes.
func (e *End) Receive(now steady.Time, from message.Addr, encoded []byte) (messages []*message.Message) {
	for _, frame := range e.Frames(now, from, encoded) {
		if m, err := message.DecodeFrom(from.Role, frame); err == nil {
			messages = append(messages, m)
		}
	}
	return messages
}

// Frames is Receive without the decoding. The list is valid until the next call, and a frame no longer than a packet may point into this one.
func (e *End) Frames(now steady.Time, from message.Addr, encoded []byte) (frames [][]byte) {
	s := e.session(from)
	if s == nil {
		return nil
	}
	p, ok := parse(encoded)
	if !ok {
		s.broken = true
		return nil
	}
	s.heard, e.heard = now, now
	if p.acks {
		s.sent.takeAck(now, p.ack, s.window)
	}
	if p.numbered && s.received.add(now, &p) {
		frames, ok = s.in.add(p.chunks)
		s.broken = s.broken || !ok
	}
	if p.sign == nil {
		return frames
	}
	if frames == nil {
		frames = e.lone[:0]
	}
	return append(frames, p.sign)
}

// Flush transmits all that may go now. It must follow each Send or Receive, or run of them.
func (e *End) Flush(now steady.Time) {
	for i := len(e.sessions) - 1; i >= 0; i-- {
		s := e.sessions[i]
		e.chooseWindow(now, s)
		s.sent.findLosses(now, s.window)
		if s.broken || s.sent.unanswered(now) {
			e.Down(s.peer)
			e.Drop(s.peer)
		}
	}
	for s, at := e.next(); now >= at; s, at = e.next() {
		p := s.sent.firstLost()
		if p == nil {
			p = s.sent.number(s.out.fill(&e.turn))
		}
		e.launch(now, s, p)
	}
	for _, s := range e.sessions {
		if now >= e.pingAt(s) {
			e.launch(now, s, s.sent.number(nil))
		}
		for len(s.signs) > 0 || now >= s.received.ackAt() {
			e.transmit(now, s, nil)
		}
	}
}

// Due returns when Flush must next be called, if nothing is sent or received before.
func (e *End) Due() steady.Time {
	_, due := e.next()
	for _, s := range e.sessions {
		due = min(due, s.sent.lossAt(), s.received.ackAt(), e.pingAt(s))
	}
	return due
}

// A session's round trip must exceed another's by farther, or the share of its packets
// that are lost by lossier, for the cause to lie beyond the link that they share.
const farther, lossier = 2 * steady.Moment, 0.08

// chooseWindow cannot go by those two alone. They are learnt from acknowledgements, of which a session
// that is held up gets few. So a timeout is enough too, while another session finds no queue on the link.
func (e *End) chooseWindow(now steady.Time, s *session) {
	if slices.ContainsFunc(e.sessions, s.queuesBeyond) {
		s.queuedBeyondAt = now
	}
	timedOut := now.Sub(s.sent.silentAt) < steady.Stall
	outruns := func(other *session) bool {
		return now.Sub(other.heard) < steady.Lapse && other.sent.trip.mean != 0 &&
			(other.sent.trip.mean+farther < s.sent.trip.mean || other.sent.loss+lossier < s.sent.loss ||
				timedOut && other != s && other.sent.delay.queued() < targetQueue)
	}
	switch {
	case !slices.ContainsFunc(e.sessions, outruns) && now.Sub(s.queuedBeyondAt) >= steady.Lapse:
		s.window = &e.window
	case s.window == &e.window:
		s.window, e.window.freeAt = new(newWindow()), min(e.window.freeAt, now)
	}
}

// queuesBeyond reports whether the session's packets stand in a queue that another's later ones do not, as they do
// in the socket of a process that is short of CPU. That queue must not narrow the window of both.
func (s *session) queuesBeyond(other *session) bool {
	return other.sent.overtakenAt > s.sent.overtakenAt && s.sent.flying > 0 &&
		other.sent.delay.queued() < targetQueue/2 && s.sent.delay.queued() > other.sent.delay.queued()+targetQueue
}

// next returns a session whose turn it is and whose window allows it a packet, and when that may go, or Never.
// A window does if the session has none on its way, so that a peer that has just died holds up no other.
func (e *End) next() (next *session, at steady.Time) {
	at = steady.Never
	for _, s := range e.sessions {
		if w := s.window; w.freeAt < at && s == e.first(w) && (s.sent.flying == 0 || e.flying(w) < w.bytes) {
			next, at = s, w.freeAt
		}
	}
	return next, at
}

// first returns the window's session with the earliest turn, or nil if none has anything to send.
func (e *End) first(w *window) (best *session) {
	var first int64
	for _, s := range e.sessions {
		if turn, ok := s.turn(); ok && s.window == w && (best == nil || turn < first) {
			best, first = s, turn
		}
	}
	return best
}

func (e *End) flying(w *window) (bytes int) {
	for _, s := range e.sessions {
		if s.window == w {
			bytes += s.sent.flying
		}
	}
	return bytes
}

// pingAt returns when to send an empty packet, whose acknowledgement shows that the session still works.
func (e *End) pingAt(s *session) steady.Time {
	switch {
	case s.sent.trip.mean > steady.Lapse && len(s.sent.packets) < span && (len(s.sent.packets) > 0 || s.out.first() != nil):
		// So long a round trip is a queue. If that has gone, and the packets with it, nothing else would show it for as long again.
		return s.sent.launchedAt.Add(steady.Lapse)
	case len(s.sent.packets) > 0:
		return steady.Never
	case e.Dials:
		// A node keeps each session's place in a carrier's NAT open. If it hears from no control process,
		// it may have a new address, which they learn only from its packets.
		return min(s.heard.Add(steady.Timeout), e.heard.Add(steady.Lapse))
	}
	return s.heard.Add(2 * steady.Timeout)
}

func (e *End) launch(now steady.Time, s *session, p *sentPacket) {
	s.sent.launch(now, p, 2*(e.flying(s.window)+p.size()) >= s.window.bytes)
	s.window.pace(now, p.size(), s.sent.trip.mean)
	e.transmit(now, s, p)
}

// transmit sends a packet, if any, with the acknowledgement that is owed and a sign of life if there is room.
func (e *End) transmit(now steady.Time, s *session, numbered *sentPacket) {
	var p packet
	if numbered != nil {
		p.numbered, p.number, p.chunks, p.repeat = true, numbered.number, numbered.chunks, numbered.repeated
		p.hurry = e.first(s.window) != nil && 2*e.flying(s.window) >= s.window.bytes
	}
	p.ack, p.acks = s.received.ack(now)
	if len(s.signs) > 0 && len(p.chunks)+len(s.signs[0]) <= maxSign {
		p.sign = s.signs[0]
		s.signs = slices.Delete(s.signs, 0, 1)
	}
	e.packet = p.appendTo(e.packet[:0])
	e.Transmit(s.peer, e.packet)
}

// session is the exchange with one start of one peer.
type session struct {
	peer  message.Addr
	heard steady.Time
	// broken is set once the peer has sent what no honest one would.
	broken bool

	signs     [][]byte
	firstSign [32]byte
	out       queues
	sent      sent
	received  received
	in        assembly
	// window is the End's, unless the peer is much farther than another, or its packets have lately queued beyond the link.
	window         *window
	queuedBeyondAt steady.Time
}

// turn returns the session's place in the fair queue, if it has a packet to send. A lost one goes first.
func (s *session) turn() (_ int64, ready bool) {
	switch {
	case s.sent.silences > 1 && s.sent.flying > 0:
		return 0, false // a peer that may be gone must not fill the window
	case s.sent.firstLost() != nil:
		return 0, true
	case len(s.sent.packets) == span:
		return 0, false
	}
	if q := s.out.first(); q != nil {
		return q.turn, true
	}
	return 0, false
}
