package sim

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/backhaul"
)

// A storage node calls each control process that reaches it, and a control process
// its later peers. As on a real network, a call takes a handshake, and each side
// learns for itself that a connection has ended.
const (
	firstRedial = 20 * time.Millisecond
	lastRedial  = 2 * time.Second
	// A packet of a handshake goes again after resendAfter, and the call fails after maxResends.
	resendAfter = time.Second
	maxResends  = 3
)

// side is one process's side of a connection.
type side struct {
	process *process
	far     *side
	life    int
	// generation is that of the process's certificate.
	generation int
	dialled    bool
	// end is nil between control processes. Their messages keep their order: the last arrives at
	// arrivesAt. spoiled is set once one has been lost, so that no later one may arrive. Those two belong to the far side's part.
	end       *linkEnd
	arrivesAt roster.Time
	spoiled   bool
}

// dialAll begins a life's calls.
func (p *process) dialAll() {
	for _, c := range p.called() {
		p.dial(p.sim.processes[message.Control][c], 0)
	}
}

func (p *process) called() []int {
	switch p.addr.Role {
	case message.Storage:
		return p.plan.ControlsOf(p.addr.Index)
	case message.Control:
		return slices.DeleteFunc(p.plan.LinkedTo(p.addr.Index), func(c int) bool { return c < p.addr.Index })
	}
	return nil
}

// expects reports whether a control process's plan has it take a call.
func (p *process) expects(from message.Addr) bool {
	if from.Role == message.Storage {
		return from.Index < p.plan.Subregions() && p.plan.Reaches(p.addr.Index, from.Index)
	}
	return p.plan.HasControl(from.Index) && slices.Contains(p.plan.LinkedTo(p.addr.Index), from.Index)
}

// dial calls after a wait, and again until that succeeds. The conductor plays the handshake, since that looks at both processes.
func (p *process) dial(to *process, wait time.Duration) {
	life := p.life
	again := func() {
		if p.life == life && p.wants(to.addr.Index) {
			p.dial(to, min(max(2*wait, firstRedial), lastRedial))
		}
	}
	var step func(flight, resends int)
	step = func(flight, resends int) {
		from, at := p, to
		if flight%2 == 1 {
			from, at = to, p
		}
		switch {
		case p.life != life, p.plan.IsStandby(to.addr.Index) && !p.wants(to.addr.Index):
		case p.sides[to.addr] != nil: // a second call would end the first, and that one the second, for ever
		case flight > 0 && !to.running && !to.unplugged, resends > maxResends:
			again()
		case flight == 2*len(backhaul.Handshake):
			if !p.connect(to) {
				again()
			}
		default:
			lost := true
			if from.running && !from.faults.Paused() {
				from.carry(at, backhaul.Handshake[flight/2][flight%2], func() {
					at.tell(func() {
						if lost && (at.running && !at.faults.Paused() || !at.running && !at.unplugged) {
							lost = false
							step(flight+1, resends)
						}
					})
				})
			}
			p.laterAlone(resendAfter+time.Duration(resends)*resendAfter, life, func() {
				if lost {
					lost = false
					step(flight, resends+1)
				}
			})
		}
	}
	p.laterAlone(wait-time.Duration(p.random.Int64N(int64(wait/2)+1)), life, func() { step(0, 0) })
}

// connect ends a handshake, and reports whether each has accepted the other's certificate.
func (p *process) connect(to *process) bool {
	if !to.running || !to.expects(p.addr) || !p.admits(to.addr, to.credentials.running) || !to.admits(p.addr, p.credentials.running) {
		return false
	}
	near, far := &side{process: p, dialled: true}, &side{process: to}
	near.far, far.far = far, near
	for _, s := range []*side{far, near} {
		s.life, s.generation = s.process.life, s.process.credentials.running
		s.process.doOn(s.thread(), s.open)
	}
	return true
}

func (s *side) open() {
	p, peer := s.process, s.far.process.addr
	if earlier := p.sides[peer]; earlier != nil {
		earlier.close()
	}
	p.sides[peer] = s
	if p.addr.Role == message.Storage || peer.Role == message.Storage {
		s.end = p.endFor(peer)
		s.end.Up(p.steady(), peer)
		p.touch(s.end)
	}
	p.node.Connected(p.now, peer)
}

// thread returns the one that reads the connection.
func (s *side) thread() thread {
	if s.process.addr.Role == message.Control && s.far.process.addr.Role == message.Control {
		return peersThread
	}
	return mainThread
}

func (s *side) isOpen() bool {
	return s.process.life == s.life && s.process.sides[s.far.process.addr] == s
}

// offer has the process do some work for the connection, if that is still open by then.
func (s *side) offer(work func()) (taken bool) {
	return s.process.running && s.process.life == s.life && s.process.offer(s.thread(), func() {
		if s.process.charge(priceOfPacket); s.isOpen() {
			work()
		}
	})
}

// close is work for the process.
func (s *side) close() {
	if !s.isOpen() {
		return
	}
	p, peer := s.process, s.far.process
	delete(p.sides, peer.addr)
	if s.end != nil {
		s.end.Down(peer.addr)
	}
	s.hangUp()
	p.node.Disconnected(p.now, peer.addr)
	if s.dialled {
		p.dial(peer, firstRedial)
	}
}

// hangUp tells the far side, after all that has been sent.
func (s *side) hangUp() {
	p, far := s.process, s.far.process
	p.hand(far.part, func() {
		far.at(s.arrivesAt, func() {
			far.hand(p.part, func() { p.carry(far, 0, s.far.hungUp) })
		})
	})
}

// hungUp closes the side as soon as its process can.
func (s *side) hungUp() {
	if s.process.running && s.process.life == s.life {
		s.process.doOn(s.thread(), s.close)
	}
}

// stream sends a message to another control process.
func (s *side) stream(m *message.Message) {
	p, far := s.process, s.far.process
	p.cross(far, load{encode: func() []byte { return message.Encode(m) }}, func(delay time.Duration, crosses bool) {
		s.arrivesAt = max(s.arrivesAt, far.now.Add(delay+far.transit()))
		far.at(s.arrivesAt, func() { s.arrive(m, crosses) })
	})
}

// arrive is the end of stream, in the far side's part.
func (s *side) arrive(m *message.Message, crossed bool) {
	p, far := s.process, s.far.process
	switch {
	case p.cutFrom(far) || far.unplugged || p.life != s.life && p.unplugged:
		s.spoiled = true
	case s.spoiled || !crossed || far.life != s.far.life || !s.far.offer(func() { s.far.deliver(m) }):
		s.spoiled = true
		far.hand(p.part, s.hungUp)
		s.far.hungUp()
	case far.free() && !s.far.isOpen():
		far.hand(p.part, s.hungUp)
	}
}

func (s *side) deliver(m *message.Message) {
	p, from := s.process, s.far.process.addr
	if !p.admits(from, s.far.generation) {
		s.close()
		return
	}
	if logged := p.sim.options.Logged; logged != nil && p == p.sim.controls[0].process {
		for _, b := range m.SignedBatches() {
			now := p.now
			p.tell(func() { logged(now, b) })
		}
	}
	p.chargeReceived(m)
	p.node.Receive(p.now, from, m)
}

// hangUp closes the connections of a process that has ended.
func (p *process) hangUp() {
	for _, role := range []message.Role{message.Storage, message.Control} {
		for _, peer := range p.sim.processes[role] {
			if s := p.sides[peer.addr]; s != nil && !p.unplugged {
				s.hangUp()
			}
		}
	}
	p.sides, p.ends, p.dirty = nil, nil, nil
}
