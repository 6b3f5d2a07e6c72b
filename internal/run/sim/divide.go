package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/simulated"
)

// A network is divided if it has more than both of these. A smaller one has too little work in a window to share.
const mostSubregionsUndivided, mostSensorsUndivided = 20, 4000

// usualStretch is the subregions in each part of the levee. Shorter ones have more borders, and longer ones share the cores less evenly.
const usualStretch = 10

// stretchFor returns the subregions in each part of the levee, or 0 if the network is one part.
// It must not depend on the machine, because it steers the run.
func stretchFor(sc *scenario.Scenario, plan *roster.Plan, o Options) int {
	switch {
	case o.Stretch == 0 && (plan.Subregions() <= mostSubregionsUndivided || plan.Enrolled() <= mostSensorsUndivided):
		return 0
	case pausesSensors(sc): // the sensors of one process then wait in one queue
		return zoneSize
	case o.Stretch == 0:
		return usualStretch
	}
	return o.Stretch
}

func pausesSensors(sc *scenario.Scenario) bool {
	return slices.ContainsFunc(sc.Faults, func(f scenario.Fault) bool { return f.What == scenario.Pause && f.Who.Role == scenario.Sensors })
}

func (s *Simulation) makePart(now roster.Time, authority keys.Authority, name string) *part {
	seed := s.scenario.Seed
	return &part{
		sim: s, now: now, authority: authority,
		random:      rand.New(rand.NewPCG(seed, uint64(chance.From(seed, "simulation"+name)))),
		trunkRandom: rand.New(rand.NewPCG(seed, uint64(chance.From(seed, "fan-out"+name)))),
	}
}

// addPart returns a new part, or the conductor if the network is not divided.
func (s *Simulation) addPart() *part {
	if s.stretch == 0 {
		return s.part
	}
	p := s.makePart(s.now, keys.Authority{Secret: s.authority.Secret}, fmt.Sprint(" of part ", len(s.parts)))
	s.parts = append(s.parts, p)
	return p
}

// partOf returns the one that has a subregion's storage node, and the sensors whose home it is.
func (s *Simulation) partOf(subregion int) *part {
	if s.stretch == 0 {
		return s.part
	}
	return s.parts[subregion/s.stretch]
}

// stretches returns the subregions of each part of the levee.
func (s *Simulation) stretches() []roster.Span {
	all := roster.Span{Last: s.Plan.Subregions() - 1}
	if s.stretch == 0 {
		return []roster.Span{all}
	}
	return cutUp(all, s.stretch)
}

func cutUp(all roster.Span, length int) (pieces []roster.Span) {
	for first := all.First; first <= all.Last; first += length {
		pieces = append(pieces, roster.Span{First: first, Last: min(first+length-1, all.Last)})
	}
	return pieces
}

// layField makes the parts of the levee, which must be the first, and gives each its world and its medium.
func (s *Simulation) layField() error {
	world, err := simulated.New(s.scenario, s.Plan, nil)
	if err != nil {
		return err
	}
	stretches := s.stretches()
	for range stretches {
		if p := s.addPart(); p != s.part {
			p.authority = p.authority.Cached() // the tap checks the tags that its sensors have just made
		}
	}
	for _, stretch := range stretches {
		p := s.partOf(stretch.First)
		p.world = world.Apart(recorder{p})
		radio, err := p.world.Medium(&p.authority)
		if err != nil {
			return err
		}
		radio.Flat = p.runOut
		if p.medium, err = radiosim.NewZone(s.now, radio, stretch, p.borderOf(stretch)); err != nil {
			return err
		}
	}
	return nil
}

// border is the radiosim.Border of a part of the levee.
type border struct {
	part       *part
	neighbours []neighbour
}

// neighbour is another part, with the homes of the stations that it can hear.
type neighbour struct {
	part  *part
	hears roster.Span
}

// borderOf returns nil if no other part is in range.
func (p *part) borderOf(own roster.Span) radiosim.Border {
	b, plan := &border{part: p}, p.sim.Plan
	for _, other := range p.sim.stretches() {
		if hears := plan.Widen(other, radiosim.RadioReach(plan)); other != own && hears.First <= own.Last && own.First <= hears.Last {
			b.neighbours = append(b.neighbours, neighbour{p.sim.partOf(other.First), hears})
		}
	}
	if b.neighbours == nil {
		return nil
	}
	return b
}

func (n *neighbour) knows(station transceiver.Addr) bool {
	home, exists := radiosim.Home(n.part.sim.Plan, station)
	return exists && n.hears.Contains(home)
}

func (b *border) Export(now roster.Time, e radiosim.Emission) {
	e.Frame.Payload = bytes.Clone(e.Frame.Payload)
	for _, n := range b.neighbours {
		if to := n.part; n.knows(e.Sender) || n.knows(e.Frame.To) {
			b.part.hand(to, func() { to.medium.Import(now, e) })
		}
	}
}

func (b *border) Publish(station transceiver.Addr, c radiosim.Cut) {
	for _, n := range b.neighbours {
		if to := n.part; n.knows(station) {
			b.part.hand(to, func() { to.medium.SetCut(station, c) })
		}
	}
}
