package control

import (
	"slices"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// A session is with one start of a node, and a start loses no batch but by a horizon. So a primary
// that names a batch, and later in that session says that it has none, has contradicted itself.
// This rests only on what it has said, and never on how long it took, or on a peer's word.
//
// Replies are not signed, so the node is named but not proven. One that does not reply at
// all cannot be told from one behind a full link, and is only unavailable.

// noteNamed takes a status that has come straight from the node.
func (node *storageNode) noteNamed(s *message.Status) {
	for _, held := range s.Holdings {
		if held.Log == (signedlog.Log{Subregion: node.addr.Index}) {
			node.named = signedlog.Ordered(held.Vector)
		}
	}
}

// chainsRemembered bounds what a captured node can make this process keep. An honest one seldom leaves a chain.
const chainsRemembered = 16

// takeChain takes the chain that a node says it is writing. It leaves one after each outage, with the backlog on it.
func (node *storageNode) takeChain(chain signedlog.Incarnation, restarted bool) {
	switch {
	case restarted:
		node.left = nil
	case chain != node.chain:
		node.left = append(node.left[max(0, len(node.left)+1-chainsRemembered):], node.chain)
	}
	node.chain = chain
}

// owes reports whether a fetch that is sent now asks the node for something that it has named, of a chain that this
// start of it has written. Another chain may have been claimed by an earlier start, and a true denial of it still be on its way.
func (node *storageNode) owes(f *message.Fetch) bool {
	chain := f.After.Incarnation
	return f.Log == signedlog.Log{Subregion: node.addr.Index} && !f.Tips && (chain == node.chain || slices.Contains(node.left, chain)) &&
		signedlog.CompareHeads(f.After, node.named.Of(chain)) < 0
}

// disowns reports whether the node's own reply to the fetch that is awaited contradicts it. One that
// declines says nothing of what it holds, and an honest node does so until it has heard of the latest revisions.
func (s *source) disowns(reply *message.Batches) bool {
	return s.owed && reply.Declined == message.Served && len(reply.Batches) == 0 && reply.Horizon == nil
}

// withholding reports whether the primary is behind with its log while an alarm names it.
func (sub *subregion) withholding() bool {
	primary := sub.holders[0]
	return primary.lagging && slices.ContainsFunc(sub.alarms.Open(), func(e *alarm.Episode) bool {
		return slices.Contains(e.Suspects, primary.node.addr.Name())
	})
}
