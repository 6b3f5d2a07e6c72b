package sim

import (
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/backhaul"
)

// line puts a link in use, or returns nil if it slows nothing.
func (s *Simulation) line(link backhaul.Link) *backhaul.Line {
	if link == (backhaul.Link{}) {
		return nil
	}
	return &backhaul.Line{Link: link, Random: s.random}
}

// hop is one way of a line.
type hop struct {
	*backhaul.Line
	way backhaul.Direction
}

// hopsTo appends the lines that lie between two processes.
func (p *process) hopsTo(to *process, hops []hop) []hop {
	var between *backhaul.Line
	if p.isAtSite() && to.isAtSite() {
		if p.site == to.site {
			return hops
		}
		between = p.between
	}
	for _, h := range [...]hop{{p.backhaul, backhaul.Up}, {between, backhaul.Up}, {to.backhaul, backhaul.Down}} {
		if h.Line != nil {
			hops = append(hops, h)
		}
	}
	return hops
}

// streamTo returns how long those lines hold up a message to another control process, unless they break its connection.
func (p *process) streamTo(to *process, m *message.Message) (delay time.Duration, crosses bool) {
	for _, h := range p.hopsTo(to, make([]hop, 0, 3)) {
		took, crosses := h.Stream(p.sim.now, h.way, len(message.Encode(m)))
		if !crosses {
			return 0, false
		}
		delay += took
	}
	return delay, true
}

func (p *process) isAtSite() bool {
	return p.addr.Role == message.Control || p.addr.Role == message.Gateway
}

func (h *controlHost) retune() { h.takeSiteLink() }

// takeSiteLink puts the process behind its site's poor link, or takes that away.
func (p *process) takeSiteLink() {
	if link := p.faults.Troubles().SiteLink(p.sim.Plan); p.backhaul == nil || p.backhaul.Link != link {
		p.backhaul = p.sim.line(link)
	}
}

// poor reports whether a running process sends clients away on account of its site.
func (h *controlHost) poor() bool {
	return h.control.Limping() || h.backhaul != nil && (h.control.Isolated() || h.control.Rejoining())
}
