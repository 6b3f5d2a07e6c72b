package sim

import (
	"cmp"
	"runtime"
	"sync/atomic"
	"time"

	"example.com/levee/internal/proto/roster"
)

// window is how long the parts of a divided network run without hearing of each other. A packet between
// them leaves when it ends. So a longer one is faster, and makes queries wait longer: see journal/simulating-in-parts.md.
const window = 2 * time.Millisecond

// advancing counts the simulations that are moving on just now. They share the cores.
var advancing atomic.Int32

func (s *Simulation) advance(until roster.Time) {
	sharing := int(advancing.Add(1))
	defer advancing.Add(-1)
	if s.stretch == 0 {
		s.play(until)
		return
	}
	defer s.failOnPanic()
	// Beyond one core for two parts, the busiest control process holds the rest up.
	cores := cmp.Or(s.options.Cores, max(1, min(runtime.GOMAXPROCS(0)/sharing, len(s.parts)/2)))
	crew := startCrew(s.parts, cores)
	defer crew.stop()
	if cores > 1 {
		s.startJudging()
		defer s.stopJudging()
	}
	for s.conduct(); s.failure == nil && s.now < until; s.conduct() {
		end := min(until, Start.Add(s.Elapsed().Truncate(window)+window))
		s.windowIsOpen = true
		crew.play(end)
		s.windowIsOpen, s.now = false, end
	}
}

// conduct is the conductor's turn, between two windows. What it does to a process can fill an outbox again.
func (s *Simulation) conduct() {
	for s.deliver(); s.failure == nil && (len(s.inbox) > 0 || s.due() <= s.now); s.deliver() {
		s.play(s.now)
	}
}

// deliver empties the outboxes in a fixed order, so that no part can tell which of the others ran first.
// The levee's parts come first, so the checker learns a window's truth before its answers.
func (s *Simulation) deliver() {
	for _, p := range s.parts {
		p.deliverOutbox()
		s.failure = cmp.Or(s.failure, p.failure)
	}
	s.deliverOutbox()
}

func (p *part) deliverOutbox() {
	if len(p.outbox) == 0 {
		return
	}
	for _, l := range p.outbox {
		l.to.inbox = append(l.to.inbox, l.work)
	}
	clear(p.outbox)
	p.outbox = p.outbox[:0]
}
