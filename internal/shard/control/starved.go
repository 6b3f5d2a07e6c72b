package control

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
)

// A replica that runs for only a share of each tenth of a second is never late enough to be limping. But if it leads,
// every query of its shard waits out two of its stalls. So it leaves the lead and its clients to a replica that has the CPU.
//
// Leading may be what uses up a quota, and the next leader would then fare no better. So a replica whose own
// CPU has been withheld relieves no other for a long time, and the lead cannot go back and forth. See journal/fan-out.md.

// withholdingCounts is that time.
const withholdingCounts = 5 * steady.Seldom

// reviewSupply returns what the process says of its CPU in its next word.
func (ps *peers) reviewSupply() message.Supply {
	now, supply := ps.clock.Steady(), message.Ample
	switch {
	case ps.withheld != nil && ps.withheld():
		ps.withheldAt, supply = now, message.Doubtful
		if slices.ContainsFunc(ps.heardWithin(heartbeat), func(p *peer) bool { return p.sound() && p.last.CPU == message.Ample }) {
			supply = message.Starved
		}
	case ps.withheldAt != 0 && now.Sub(ps.withheldAt) < withholdingCounts:
		supply = message.Doubtful
	}
	if starved := supply == message.Starved; ps.starved.Swap(starved) != starved {
		ps.probes.log.Warn("this process's standing has changed", "starved of CPU beside a replica", starved)
	}
	return supply
}

// Starved reports whether the process is kept from running, while a replica is not. Clients should rather ask that one.
func (n *Node) Starved() bool { return n.peers.starved.Load() }
