package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/internal/platform/backhaul"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/scenario"
)

// A message crosses its sender's backhaul, the network between, and then its
// receiver's backhaul. Between, it takes minDelay and up to delaySpread more.
// With Options.Stragglers, one in stragglers takes up to stragglerDelay there.
const (
	minDelay       = 100 * time.Microsecond
	delaySpread    = 400 * time.Microsecond
	stragglers     = 200
	stragglerDelay = 200 * time.Millisecond

	// A connection outlives a cut of up to stallLimit, and then delivers what it held.
	stallLimit = 3 * time.Second
)

// link is one direction of a connection. It keeps messages in order, but for datagrams.
type link struct {
	from, to *process
	// left is when the last message sent reaches the receiver's backhaul, and
	// busy when it has crossed that too.
	left, busy roster.Time
	// held is what a cut has stopped, since stalled.
	held    []packet
	stalled roster.Time
}

type packet struct {
	// message is nil in all but the last segment of a long one.
	message *message.Message
	// life is the receiver's when the message was sent.
	life int
	// generation is that of the sender's certificate.
	generation int
	// size is 0 where no backhaul needs it.
	size     int
	datagram bool
}

func (p *process) linksTo(role message.Role) *[]*link {
	switch role {
	case message.Storage:
		return &p.toStorage
	case message.Control:
		return &p.toControl
	}
	return nil
}

// linkTo returns nil if the process has sent nothing there.
func (p *process) linkTo(to message.Addr) *link {
	if all := p.linksTo(to.Role); all != nil && 0 <= to.Index && to.Index < len(*all) {
		return (*all)[to.Index]
	}
	return nil
}

// Send implements message.Sender.
func (p *process) Send(to message.Addr, m *message.Message) {
	l := p.linkTo(to)
	if l == nil {
		peers := p.sim.processes[to.Role]
		if to.Index < 0 || to.Index >= len(peers) || to == p.addr || to.Role != message.Storage && to.Role != message.Control {
			p.sim.fail(fmt.Errorf("%s sends to %s, which is not a peer", p.addr, to))
			return
		}
		l = &link{from: p, to: peers[to.Index]}
		all := p.linksTo(to.Role)
		*all = append(*all, make([]*link, max(0, to.Index+1-len(*all)))...)
		(*all)[to.Index] = l
	}
	sent := packet{message: m, life: l.to.life, generation: p.credentials.running}
	if p.backhaul != nil || l.to.backhaul != nil {
		sent.size = len(message.Encode(m))
	}
	sent.datagram = m.Urgent(to) && sent.size <= message.MaxDatagram
	// A long message reaches a second backhaul bit by bit, as it leaves the first.
	for ; p.backhaul != nil && l.to.backhaul != nil && sent.size > backhaul.SegmentFrame; sent.size -= backhaul.SegmentFrame {
		l.leave(packet{size: backhaul.SegmentFrame})
	}
	l.leave(sent)
}

func (l *link) leave(sent packet) {
	p, life := l.from, l.from.life
	at, carried := p.cross(backhaul.Up, sent)
	if !carried {
		return
	}
	at = at.Add(minDelay + time.Duration(p.sim.random.Int64N(int64(delaySpread))))
	if p.sim.options.Stragglers && p.sim.random.IntN(stragglers) == 0 {
		at = at.Add(time.Duration(p.sim.random.Int64N(int64(stragglerDelay))))
	}
	p.sim.at(sent.after(&l.left, at), func() {
		if p.life == life || !p.unplugged {
			l.enter(sent)
		}
	})
}

func (l *link) enter(sent packet) {
	if l.to.backhaul == nil {
		l.arrive(sent)
	} else if at, carried := l.to.cross(backhaul.Down, sent); carried {
		at = sent.after(&l.busy, at)
		if sent.message != nil {
			l.to.sim.at(at, func() { l.arrive(sent) })
		}
	}
}

// after holds the packet back until the last one is through, unless it is a
// datagram. Segments too pass one that is lost: only their message waits for it.
func (sent packet) after(last *roster.Time, at roster.Time) roster.Time {
	if sent.datagram {
		return at
	}
	*last = max(*last, at)
	if sent.message == nil && sent.size > 0 {
		return at
	}
	return *last
}

// cross returns when a packet will have crossed the process's backhaul.
func (p *process) cross(way backhaul.Direction, sent packet) (_ roster.Time, carried bool) {
	switch {
	case p.backhaul == nil:
		return p.sim.now, true
	case sent.datagram:
		return p.backhaul.Datagram(p.sim.now, way, sent.size)
	}
	return p.backhaul.Stream(p.sim.now, way, sent.size)
}

func (l *link) arrive(sent packet) {
	from, to := l.from, l.to
	switch {
	case l.cut() && sent.datagram:
	case l.cut():
		if len(l.held) == 0 {
			l.stalled = to.sim.now
		}
		if to.sim.now.Sub(l.stalled) <= stallLimit {
			l.held = append(l.held, sent)
		}
	case !to.running && !to.unplugged:
		from.lose(to)
	case to.running && to.life == sent.life:
		m, ok := to.decode(from, sent.message)
		if ok && to.free() { // as offer would, but with no closure on the heap
			to.run(func() { to.receive(from.addr, sent.generation, m) })
		} else if ok {
			to.offer(func() { to.receive(from.addr, sent.generation, m) })
		}
	}
}

func (p *process) receive(from message.Addr, generation int, m *message.Message) {
	if !p.admits(from, generation) {
		return
	}
	switch logged := p.sim.options.Logged; {
	case logged == nil || p != p.sim.controls[0].process:
	case m.Push != nil:
		logged(p.sim.now, m.Push)
	case m.Batches != nil:
		for _, b := range m.Batches.Batches {
			logged(p.sim.now, b)
		}
	}
	p.node.Receive(p.sim.now, from, m)
}

// decode returns the message as its receiver would read it off a real link.
func (p *process) decode(from *process, m *message.Message) (*message.Message, bool) {
	if !p.sim.options.Encode {
		return m, true
	}
	wire := message.Encode(m)
	read, err := message.Decode(wire)
	if err == nil && len(wire) > message.MaxMessage {
		err = fmt.Errorf("it has %d bytes", len(wire))
	}
	if err != nil && !from.mayBeCaptured() {
		p.sim.fail(fmt.Errorf("%s cannot read a message from %s: %w", p.addr, from.addr, err))
	}
	return read, err == nil
}

// mayBeCaptured allows for an attacker that takes a primary's backups too.
func (p *process) mayBeCaptured() bool {
	return p.addr.Role == message.Storage && slices.ContainsFunc(p.sim.scenario.Attacks(p.sim.Plan), func(a attack.Attack) bool {
		return a.OnStorage() && slices.Contains(p.sim.Plan.Holders(a.Subregion), p.addr.Index)
	})
}

func (l *link) cut() bool {
	return l.from.faults.Troubles().Cut(l.to.addr.Role, scenario.Outbound) || l.to.faults.Troubles().Cut(l.from.addr.Role, scenario.Inbound)
}

// reconnect follows the end of the process's cuts.
func (p *process) reconnect() {
	for _, other := range slices.Concat(p.sim.processes[message.Storage], p.sim.processes[message.Control]) {
		for _, l := range []*link{p.linkTo(other.addr), other.linkTo(p.addr)} {
			if l == nil || len(l.held) == 0 || l.cut() {
				continue
			}
			held := l.held
			l.held = nil
			if p.sim.now.Sub(l.stalled) > stallLimit {
				continue
			}
			for _, sent := range held {
				l.arrive(sent)
			}
		}
	}
}

// hangUp closes the connections of a process that has ended. Its peers learn
// of it after its last messages.
func (p *process) hangUp() {
	for _, c := range p.sim.controls {
		if l := p.linkTo(c.addr); l != nil && !p.unplugged && !l.cut() {
			at, _ := p.cross(backhaul.Up, packet{})
			p.sim.at(packet{}.after(&l.left, at.Add(minDelay)), func() { c.lose(p) })
		}
	}
}

// lose tells a control process that its link to a storage node is broken.
func (p *process) lose(other *process) {
	if p.addr.Role == message.Control && p.running {
		c := p.sim.controls[p.addr.Index]
		p.offer(func() { c.control.Disconnected(c.time(), other.addr.Index) })
	}
}
