package fresh

import (
	"slices"

	"example.com/levee/internal/proto/steady"
)

// Round numbers a process's queries in the order of their arrival, from 1.
type Round uint64

// Ask is a wish for a reply to a probe that has yet to be sent. It is this
// process's own, or that of another for which this one leads the node.
type Ask struct {
	Who int
	// Token is handed back with the reply. A later Ask of the same process stands for its earlier ones.
	Token uint64
	// Urgent is set if a query waits.
	Urgent bool
}

// maxAwaited probes are remembered. A reply to an older one counts for nothing.
const maxAwaited = 128

// Probes is the probes of one storage node that await a reply, and who waits for them.
//
// Invariant: an Ask is served only by a probe whose number is at least its first,
// which is the number that the next probe had when the Ask came.
type Probes struct {
	// next numbers the probes. On the wire a number is offset by base, and cut to 32 bits.
	next    uint64
	base    uint32
	awaited []probe
	asks    []ask
}

type probe struct {
	number uint64
	round  Round
	at     steady.Time
}

type ask struct {
	Ask
	first uint64
	// sentAt is when that probe went, or 0.
	sentAt steady.Time
}

// NewProbes takes a random number, so that a reply meant for an earlier start of the process matches nothing.
func NewProbes(random uint32) Probes { return Probes{base: random} }

// Ask notes a wish.
func (p *Probes) Ask(a Ask) {
	for i := len(p.asks) - 1; i >= 0 && p.asks[i].first == p.next; i-- {
		if old := &p.asks[i]; old.Who == a.Who {
			old.Token, old.Urgent = a.Token, old.Urgent || a.Urgent
			return
		}
	}
	p.asks = append(p.asks, ask{Ask: a, first: p.next})
}

// Send returns the serial of a probe that goes now, when latest is the round of the last query to have arrived.
func (p *Probes) Send(now steady.Time, latest Round) (serial uint32) {
	for i := len(p.asks) - 1; i >= 0 && p.asks[i].first == p.next; i-- {
		p.asks[i].sentAt = now
	}
	if len(p.awaited) == maxAwaited {
		p.awaited = slices.Delete(p.awaited, 0, 1)
	}
	p.awaited, p.next = append(p.awaited, probe{p.next, latest, now}), p.next+1
	return p.base + uint32(p.next-1)
}

// Stale returns a serial for a probe that is to serve no query. Different tags give different ones.
func (p *Probes) Stale(tag uint16) uint32 { return p.base + uint32(p.next) - 1<<20 + uint32(tag) }

// Answer takes a reply, unless its probe is not awaited. It returns the last round that the reply
// serves and when its probe went, and appends the last Ask of each process that it serves.
func (p *Probes) Answer(serial uint32, served []Ask) (_ Round, sent steady.Time, _ []Ask, ok bool) {
	i := slices.IndexFunc(p.awaited, func(sent probe) bool { return p.base+uint32(sent.number) == serial })
	if i < 0 {
		return 0, 0, served, false
	}
	answered := p.awaited[i]
	p.awaited = slices.Delete(p.awaited, 0, i+1)
	count := 0
	for ; count < len(p.asks) && p.asks[count].first <= answered.number; count++ {
		a := p.asks[count].Ask
		served = append(slices.DeleteFunc(served, func(earlier Ask) bool { return earlier.Who == a.Who }), a)
	}
	p.asks = slices.Delete(p.asks, 0, count)
	return answered.round, answered.at, served, true
}

// Awaited counts the probes since the last that was answered.
func (p *Probes) Awaited() int { return len(p.awaited) }

// Wanted reports whether a query waits for a probe that has not been sent.
func (p *Probes) Wanted() bool {
	for i := len(p.asks) - 1; i >= 0 && p.asks[i].first == p.next; i-- {
		if p.asks[i].Urgent {
			return true
		}
	}
	return false
}

// WaitingSince returns when the oldest probe went whose reply a query waits for, or 0.
func (p *Probes) WaitingSince() steady.Time {
	for _, a := range p.asks {
		if a.Urgent {
			return a.sentAt
		}
	}
	return 0
}

// GiveUp forgets every Ask, so none of them is ever served.
func (p *Probes) GiveUp() { p.asks = nil }
