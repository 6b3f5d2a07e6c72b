package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/world/agenda"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/simulated"
	"example.com/levee/internal/world/truth"
)

// part is some processes with a clock, an agenda and random numbers of their own. The package's doc has the rules for parts.
type part struct {
	sim    *Simulation
	now    roster.Time
	events agenda.Queue[func()]
	random *rand.Rand
	// trunkRandom is for the links of the fan-out, so that a query about another shard changes no other draw.
	trunkRandom *rand.Rand
	authority   keys.Authority
	// failure stops the run.
	failure error

	// world and medium are nil unless the part has a stretch of the levee.
	world  *simulated.World
	medium *radiosim.Medium
	// places is for the joining of replies. waking has the standbys that hold a turn.
	places join.Places
	waking []*controlHost

	// outbox is what it has handed to other parts in this window. inbox is what it does first in the next.
	outbox []letter
	inbox  []func()
}

type letter struct {
	to   *part
	work func()
}

// Now returns the virtual time.
func (p *part) Now() roster.Time { return p.now }

// Elapsed returns the virtual time since the network began.
func (p *part) Elapsed() time.Duration { return p.now.Sub(Start) }

func (p *part) steady() steady.Time { return steady.Start.Add(p.Elapsed()) }

func (p *part) at(t roster.Time, event func()) {
	p.mustHaveTurn()
	p.events.Add(max(t, p.now), event)
}

func (p *part) after(d time.Duration, event func()) { p.at(p.now.Add(d), event) }

// hand has a part do some work: at once if that is this one, or the conductor in its turn, and otherwise
// when the window ends. What one part hands to another meanwhile keeps its order.
func (p *part) hand(to *part, work func()) {
	if to == p || to == p.sim.part && !p.sim.windowIsOpen {
		work()
		return
	}
	p.mustHaveTurn()
	p.outbox = append(p.outbox, letter{to, work})
}

// tell is hand, to the conductor.
func (p *part) tell(work func()) { p.hand(p.sim.part, work) }

// mustHaveTurn catches the likeliest slip, which is to use p.sim from a process where p is meant.
func (p *part) mustHaveTurn() {
	if p.sim.windowIsOpen && p == p.sim.part {
		panic("the conductor is used while other parts run: hand it the work with tell")
	}
}

// fail stops the run for a reason that no checker would see.
func (p *part) fail(err error) {
	if p.failure == nil {
		p.failure = fmt.Errorf("seed %d, at %v: %w", p.sim.scenario.Seed, p.Elapsed(), err)
	}
}

// ErrPanic means that a node's code panicked, which would have ended its process.
var ErrPanic = errors.New("panic")

// failOnPanic must be deferred.
func (p *part) failOnPanic() {
	if cause := recover(); cause != nil {
		p.fail(fmt.Errorf("%w: %v\n%s", ErrPanic, cause, debug.Stack()))
	}
}

// play does what has been handed to the part, and then all that falls due up to a time.
func (p *part) play(until roster.Time) {
	defer p.failOnPanic()
	for i, work := range p.inbox {
		p.inbox[i] = nil
		work()
	}
	p.inbox = p.inbox[:0]
	for p.failure == nil {
		// A frame can schedule an event, so the radio moves one instant at a time.
		next := min(p.due(), until)
		p.now = max(p.now, next)
		if p.medium != nil {
			p.medium.Run(p.now)
		}
		if p.events.Due() <= p.now {
			_, event := p.events.Pop()
			event()
		} else if next == until {
			return
		}
	}
}

func (p *part) due() roster.Time {
	if p.medium == nil {
		return p.events.Due()
	}
	return min(p.events.Due(), p.medium.Due())
}

// recorder is the truth.Sink of a part.
type recorder struct{ part *part }

func (r recorder) Record(e truth.Event) {
	s := r.part.sim
	r.part.tell(func() {
		if s.options.Truth != nil {
			s.options.Truth.Record(e)
		}
		s.judge(func() { s.checker.Record(e) })
	})
}
