package attack

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/truth"
)

// World is what attackers know.
type World struct {
	Plan    *roster.Plan
	Seed    uint64
	Attacks []Attack
	// Locate gives any sensor's true position. It must be a pure function, so
	// that every process picks the same sensors to capture.
	Locate func(id roster.SensorID, t roster.Time) transceiver.Fix
	// Measure gives any slot's true value, and is a pure function too.
	Measure func(roster.Slot) (roster.Value, bool)
	// ReportLoss is the share of reports that the weather loses after link retries.
	ReportLoss float64
	// Truth takes the attackers' events. It may be nil.
	Truth truth.Sink
}

// Adversary is all the attackers in one process. The nodes that it wraps may run on
// different goroutines.
type Adversary struct {
	World
	attacks []*activeAttack
	loot    loot
}

// New prepares the attacks.
func New(w World) *Adversary {
	g := &Adversary{World: w}
	for i, a := range w.Attacks {
		g.attacks = append(g.attacks, newActiveAttack(g, a, chance.From(w.Seed, "attack").With(uint64(i))))
	}
	return g
}

// Captured returns every sensor that is ever captured, in order.
func (g *Adversary) Captured() []roster.SensorID {
	var ids []roster.SensorID
	for _, p := range g.attacks {
		ids = append(ids, p.capturedSensors()...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (g *Adversary) record(e truth.Event) {
	if g.Truth != nil {
		g.Truth.Record(e)
	}
}

// capturedNode is what captured sensors and storage nodes have in common.
type capturedNode struct {
	// seat is a storage node's own subregion, which need not be the one that it attacks.
	seat *int
	*Adversary
	name    message.Name
	attacks []*activeAttack
	// now is the time of the call in progress.
	now roster.Time
	// capturedAt says when an attack takes the node. begun counts the attacks, in that
	// order, whose capture is recorded.
	capturedAt func(*activeAttack) roster.Time
	begun      int
}

func newCapturedNode(g *Adversary, name message.Name, attacks []*activeAttack, capturedAt func(*activeAttack) roster.Time) capturedNode {
	slices.SortStableFunc(attacks, func(a, b *activeAttack) int { return cmp.Compare(capturedAt(a), capturedAt(b)) })
	return capturedNode{Adversary: g, name: name, attacks: attacks, capturedAt: capturedAt}
}

// advance must begin every call from the host.
func (c *capturedNode) advance(now roster.Time) {
	for c.now = now; c.nextCapture() <= now; c.begun++ {
		p := c.attacks[c.begun]
		e := truth.Event{Event: truth.Captured, Who: c.name, Subregion: *cmp.Or(c.seat, &p.Subregion), At: c.capturedAt(p).Stamp()}
		if p.Until != roster.Never {
			e.Until = p.Until.Stamp()
		}
		c.record(e)
	}
}

func (c *capturedNode) nextCapture() roster.Time {
	if c.begun == len(c.attacks) {
		return roster.Never
	}
	return c.capturedAt(c.attacks[c.begun])
}

// doing returns the attack of one of these kinds that is at work now, or nil.
func (c *capturedNode) doing(kinds ...Kind) *activeAttack {
	for _, p := range c.attacks {
		if slices.Contains(kinds, p.Kind) && p.active(c.now) {
			return p
		}
	}
	return nil
}

func (c *capturedNode) attacked(s roster.Slot) {
	c.record(truth.Event{Event: truth.Attacked, Sensor: int(s.Sensor), Time: c.Plan.TimeOf(s).Stamp(), At: c.now.Stamp(), By: c.name})
}
