package sim

import (
	"cmp"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/backhaul"
)

// line puts a link in use, or returns nil if it slows nothing.
func (p *part) line(link backhaul.Link) *backhaul.Line {
	if link == (backhaul.Link{}) {
		return nil
	}
	return &backhaul.Line{Link: link, Random: p.random}
}

// hop is one way of a line.
type hop struct {
	*backhaul.Line
	way backhaul.Direction
}

// hopsTo returns the lines that lie between two processes: the sender's two, and then the receiver's. Any may be nil.
func (p *process) hopsTo(to *process) (hops [3]hop) {
	var between *backhaul.Line
	if p.isAtSite() && to.isAtSite() {
		if p.site == to.site {
			return hops
		}
		between = p.between
	}
	return [...]hop{{p.backhaul, backhaul.Up}, {between, backhaul.Up}, {to.backhaul, backhaul.Down}}
}

// load is what crosses a line: a datagram, or a message of a connection.
type load struct {
	size int
	// encode is set for a message. Only a line needs to know its size.
	encode func() []byte
}

func datagram(size int) load { return load{size: size} }

// over puts a load on some lines, and returns how long they hold it up, unless they lose it.
func (l load) over(now roster.Time, hops []hop) (delay time.Duration, crosses bool) {
	for _, h := range hops {
		var took time.Duration
		switch {
		case h.Line == nil:
			continue
		case l.encode != nil:
			took, crosses = h.Stream(now, h.way, l.size)
		default:
			var out roster.Time
			out, crosses = h.Datagram(now, h.way, l.size)
			took = out.Sub(now)
		}
		if !crosses {
			return 0, false
		}
		delay += took
	}
	return delay, true
}

// cross puts a load on the lines to another process, and calls then in that one's part, with how much longer they hold it up.
// A line is only ever used by the part of the process that has it.
func (p *process) cross(to *process, l load, then func(delay time.Duration, crosses bool)) {
	hops, sent := p.hopsTo(to), p.now
	if l.encode != nil && cmp.Or(hops[0].Line, hops[1].Line, hops[2].Line) != nil {
		l.size = len(l.encode())
	}
	near, leaves := l.over(sent, hops[:2])
	last := hops[2]
	p.hand(to.part, func() {
		if !leaves {
			then(0, false)
			return
		}
		far, arrives := l.over(to.now, []hop{last})
		then(max(0, sent.Add(near+far).Sub(to.now)), arrives)
	})
}

func (p *process) isAtSite() bool {
	return p.addr.Role == message.Control || p.addr.Role == message.Gateway
}

func (h *controlHost) retune() { h.takeSiteLink() }

// takeSiteLink puts the process behind its site's poor link, or takes that away.
func (p *process) takeSiteLink() {
	if link := p.faults.Troubles().SiteLink(p.sim.Plan); p.backhaul == nil || p.backhaul.Link != link {
		p.backhaul = p.line(link)
	}
}

// poor reports whether a running process sends clients away on account of its site.
func (h *controlHost) poor() bool {
	return h.control.Limping() || h.backhaul != nil && (h.control.Isolated() || h.control.Rejoining())
}
