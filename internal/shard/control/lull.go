package control

import (
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Where sensors are sparse, they often all walk out of a node's range. Nothing tells such a lull from a cut
// until it has lasted. So answers take it for a cut at once, and alarms, audits and the detector only then.

// noteTrouble takes the one in a node's reply.
func (node *storageNode) noteTrouble(plan *roster.Plan, now steady.Time, trouble message.Trouble, sameStart bool) {
	switch {
	case trouble != message.RadioQuiet, !sameStart, now >= node.lullEnds && node.trouble != message.Well:
		node.lullEnds = 0
	case node.trouble == message.Well && node.addr.Index < plan.Subregions():
		if _, _, lull := plan.RadioQuiet(node.addr.Index); lull > 0 {
			node.lullEnds = now.Add(lull)
		}
	}
	node.trouble = trouble
	node.faltered = node.faltered || node.lasting() != message.Well
}

// lasting returns its trouble, unless that may be a lull.
func (node *storageNode) lasting() message.Trouble {
	if node.lullEnds != 0 {
		return message.Well
	}
	return node.trouble
}

// shownFacts is facts for an answer or the status.
func (a *assessor) shownFacts(sub *subregion) availability.Facts {
	facts := a.facts(sub)
	if facts.Storage == availability.Available && sub.holders[0].node.lullEnds != 0 {
		facts.Storage = availability.RadioCut
	}
	return facts
}
