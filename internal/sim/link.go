package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/internal/attack"
	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
	"example.com/levee/internal/scenario"
)

// A message takes minDelay and up to delaySpread more. With Options.Stragglers,
// one in stragglers takes up to stragglerDelay, and holds up those behind it.
const (
	minDelay       = 100 * time.Microsecond
	delaySpread    = 400 * time.Microsecond
	stragglers     = 200
	stragglerDelay = 200 * time.Millisecond

	// A connection outlives a cut of up to stallLimit, and then delivers what it held.
	stallLimit = 3 * time.Second
	// maxQueued is the bytes that may wait for a rate-limited backhaul, as on a real link. More are lost.
	maxQueued = 4 * peer.MaxMessage
)

// link is one direction of a connection. It keeps messages in order.
type link struct {
	from, to *process
	// busy is when the last message sent arrives.
	busy network.Time
	// held is what a cut has stopped, since stalled.
	held    []letter
	stalled network.Time
}

type letter struct {
	message *peer.Message
	// life is the receiver's when the message was sent.
	life int
}

// Send implements peer.Sender.
func (p *process) Send(to peer.Addr, m *peer.Message) {
	l := p.links[to]
	if l == nil {
		peers := p.processes[to.Role]
		if to.Index < 0 || to.Index >= len(peers) || to == p.addr || to.Role != peer.Storage && to.Role != peer.Control {
			p.fail(fmt.Errorf("%s sends to %s, which is not a peer", p.addr, to))
			return
		}
		l = &link{from: p, to: peers[to.Index]}
		p.links[to] = l
	}
	sent, life := letter{m, l.to.life}, p.life
	at, carried := l.arrival(m)
	if !carried {
		return
	}
	l.busy = max(l.busy, at)
	p.at(l.busy, func() {
		if p.life == life || !p.unplugged {
			l.arrive(sent)
		}
	})
}

func (l *link) arrival(m *peer.Message) (_ network.Time, carried bool) {
	s, backhaul := l.from.Simulation, l.from.scenario.Deployment.Backhaul
	delay := backhaul.RoundTrip/2 + minDelay + time.Duration(s.random.Int64N(int64(delaySpread)))
	if s.options.Stragglers && s.random.IntN(stragglers) == 0 {
		delay += time.Duration(s.random.Int64N(int64(stragglerDelay)))
	}
	if backhaul.Mbits == 0 {
		return s.now.Add(delay), true
	}
	free := &l.from.uplink
	if l.from.addr.Role != peer.Storage {
		free = &l.to.downlink
	}
	sending := func(bytes int) time.Duration {
		return time.Duration(float64(8*bytes) / backhaul.Mbits * float64(time.Microsecond))
	}
	if free.Sub(s.now) > sending(maxQueued) {
		return 0, false
	}
	*free = max(*free, s.now).Add(sending(len(peer.Encode(m))))
	return free.Add(delay), true
}

func (l *link) arrive(sent letter) {
	from, to := l.from, l.to
	switch {
	case l.cut():
		if len(l.held) == 0 {
			l.stalled = to.now
		}
		if to.now.Sub(l.stalled) <= stallLimit {
			l.held = append(l.held, sent)
		}
	case !to.running && !to.unplugged:
		from.lose(to)
	case to.running && to.life == sent.life:
		if m, ok := to.decode(from, sent.message); ok {
			to.offer(func() { to.receive(from.addr, m) })
		}
	}
}

func (p *process) receive(from peer.Addr, m *peer.Message) {
	switch logged := p.options.Logged; {
	case logged == nil || p != p.controls[0].process:
	case m.Push != nil:
		logged(p.now, m.Push)
	case m.Batches != nil:
		for _, b := range m.Batches.Batches {
			logged(p.now, b)
		}
	}
	p.node.Receive(p.now, from, m)
}

// decode returns the message as its receiver would read it off a real link.
func (p *process) decode(from *process, m *peer.Message) (*peer.Message, bool) {
	if !p.options.Encode {
		return m, true
	}
	wire := peer.Encode(m)
	read, err := peer.Decode(wire)
	if err == nil && len(wire) > peer.MaxMessage {
		err = fmt.Errorf("it has %d bytes", len(wire))
	}
	if err != nil && !from.mayBeCaptured() {
		p.fail(fmt.Errorf("%s cannot read a message from %s: %w", p.addr, from.addr, err))
	}
	return read, err == nil
}

// mayBeCaptured allows for an attacker that takes a primary's backups too.
func (p *process) mayBeCaptured() bool {
	return p.addr.Role == peer.Storage && slices.ContainsFunc(p.scenario.Attacks(p.Plan), func(a attack.Attack) bool {
		return a.OnStorage() && slices.Contains(p.Plan.Holders(a.Subregion), p.addr.Index)
	})
}

func (l *link) cut() bool {
	return l.from.faults.Troubles().Cut(l.to.addr.Role, scenario.Outbound) || l.to.faults.Troubles().Cut(l.from.addr.Role, scenario.Inbound)
}

// reconnect follows the end of the process's cuts.
func (p *process) reconnect() {
	for _, other := range slices.Concat(p.processes[peer.Storage], p.processes[peer.Control]) {
		for _, l := range []*link{p.links[other.addr], other.links[p.addr]} {
			if l == nil || len(l.held) == 0 || l.cut() {
				continue
			}
			held := l.held
			if l.held = nil; p.now.Sub(l.stalled) > stallLimit {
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
	for _, c := range p.controls {
		if l := p.links[c.addr]; l != nil && !p.unplugged && !l.cut() {
			l.busy = max(l.busy, p.now.Add(minDelay))
			p.at(l.busy, func() { c.lose(p) })
		}
	}
}

// lose tells a control process that its link to a storage node is broken.
func (p *process) lose(other *process) {
	if p.addr.Role == peer.Control && p.running {
		c := p.controls[p.addr.Index]
		p.offer(func() { c.control.Disconnected(c.time(), other.addr.Index) })
	}
}
