package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/internal/proto/link"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/fault"
	"example.com/levee/internal/world/scenario"
)

// A packet crosses its storage node's backhaul, and the network between. That takes minDelay and
// up to delaySpread more. With Options.Stragglers, one in stragglers takes up to stragglerDelay there.
const (
	minDelay       = 100 * time.Microsecond
	delaySpread    = 400 * time.Microsecond
	stragglers     = 200
	stragglerDelay = 200 * time.Millisecond
)

// linkEnd is a process's end of one backhaul, for one life.
type linkEnd struct {
	*link.End
	// dirty is set while it is in its process's list of those to flush.
	dirty   bool
	flushAt roster.Time
}

// endFor returns the end that holds the process's session with a peer. A storage node has only one.
func (p *process) endFor(peer message.Addr) *linkEnd {
	dials := p.addr.Role == message.Storage
	if dials {
		peer = message.Addr{}
	}
	if p.ends[peer] == nil {
		p.ends[peer] = &linkEnd{flushAt: roster.Never, End: link.NewEnd(link.Options{Dials: dials, Transmit: p.transmit, Drop: func(peer message.Addr) {
			side := p.sides[peer]
			p.later(0, p.life, func() { p.do(side.close) })
		}})}
	}
	return p.ends[peer]
}

func (p *process) touch(e *linkEnd) {
	if !e.dirty {
		e.dirty, p.dirty = true, append(p.dirty, e)
	}
}

// flush follows each run of work.
func (p *process) flush() {
	for _, e := range p.dirty {
		e.dirty = false
		e.Flush(p.steady())
		if e.Due() == steady.Never {
			continue
		}
		if due := p.now.Add(max(e.Due().Sub(p.steady()), time.Microsecond)); due < e.flushAt {
			e.flushAt = due
			p.later(due.Sub(p.now), p.life, func() {
				if e.flushAt == due {
					p.doOn(timerThread, func() { e.flushAt = roster.Never; p.touch(e) })
				}
			})
		}
	}
	p.dirty = p.dirty[:0]
}

// Send implements message.Sender.
func (p *process) Send(to message.Addr, m *message.Message) {
	side := p.sides[to]
	// Nobody changes a message that has been sent, except that a batch remembers who signed it. So two parts may not share one.
	// On a backhaul, messages cross as bytes anyway.
	sharesBatch := side != nil && side.end == nil && side.far.process.part != p.part && m.SignedBatches() != nil
	if p.chargeSent(to, m); p.sim.options.Encode || sharesBatch {
		m = p.recode(m)
	}
	switch {
	case side == nil || m == nil:
	case side.end == nil:
		side.stream(m)
	default:
		side.end.Send(to, m)
		p.touch(side.end)
	}
}

// recode returns the message as its receiver would read it, or nil.
func (p *process) recode(m *message.Message) *message.Message {
	wire := message.Encode(m)
	read, err := message.DecodeFrom(p.addr.Role, wire)
	if err == nil && (len(wire) > message.MaxMessage || p.addr.Role == message.Storage && !read.Bounded()) {
		err = fmt.Errorf("it is out of bounds, with %d bytes", len(wire))
	}
	if err != nil && !p.mayBeCaptured() {
		p.fail(fmt.Errorf("a message from %s cannot be read: %w", p.addr, err))
	}
	return read
}

// mayBeCaptured allows for an attacker that takes a primary's backups too.
func (p *process) mayBeCaptured() bool {
	return p.addr.Role == message.Storage && slices.ContainsFunc(p.sim.scenario.Attacks(p.sim.Plan), func(a attack.Attack) bool {
		return a.OnStorage() && slices.Contains(p.sim.Plan.Holders(a.Subregion), p.addr.Index)
	})
}

func (p *process) transmit(to message.Addr, packet []byte) {
	p.charge(priceOfPacket)
	from, packet := p.sides[to], slices.Clone(packet)
	p.carry(from.far.process, len(packet), func() {
		side := from.far
		side.offer(func() {
			side.process.touch(side.end)
			for _, m := range side.end.Receive(side.process.steady(), p.addr, packet) {
				side.deliver(m)
			}
		})
	})
}

// carry calls arrive in another process's part when a packet has crossed to it, unless that is lost.
func (p *process) carry(to *process, size int, arrive func()) {
	life, cut := p.life, p.cutFrom(to)
	p.cross(to, datagram(size), func(delay time.Duration, crosses bool) {
		if !crosses || cut {
			return
		}
		to.after(delay+to.transit(), func() {
			if !p.cutFrom(to) && (p.life == life || !p.unplugged) {
				arrive()
			}
		})
	})
}

func (p *part) transit() time.Duration {
	took := minDelay + time.Duration(p.random.Int64N(int64(delaySpread)))
	if p.sim.options.Stragglers && p.random.IntN(stragglers) == 0 {
		took += time.Duration(p.random.Int64N(int64(stragglerDelay)))
	}
	return took
}

func (p *process) cutFrom(to *process) bool {
	peers := p.isAtSite() && to.isAtSite()
	cut := func(t fault.Troubles, d scenario.Direction) bool { return t.Cut(d) && (!peers || !t.SparesPeers()) }
	return cut(p.faults.Troubles(), scenario.Outbound) || cut(to.faults.Troubles(), scenario.Inbound)
}
