package storage

import (
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// rollsPerSecond is about twice what the widest outage brings from both sides. A node cannot check a roll, so junk can take that much of its link.
const rollsPerSecond = 4

// CarryRolls passes on a wagon's rolls, which tell who lives where storage is out. It keeps none, since the next are soon due.
func (n *Node) CarryRolls(now roster.Time, rolls []report.Roll) {
	if n.advance(now); !n.cutOff() && n.carried.rolls.Take(n.now, len(rolls)) {
		n.tellLeaders(&message.Message{Rolls: rolls})
	}
}
