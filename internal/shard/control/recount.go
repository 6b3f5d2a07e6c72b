package control

import (
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
)

// recount is a probe that has asked for all of a node's holdings, and what the node had claimed until then.
type recount struct {
	serial, version uint32
	holdings        []message.Holding
}

// takeRecount has the reply to a recount replace what the node had claimed before it. That reply is long, so under
// load the next one overtakes it, and it serves no query. The chains that have moved meanwhile are kept as they are.
func (node *storageNode) takeRecount(s *message.Status) {
	r := node.recount
	if r == nil || !s.Whole || s.Incarnation != node.incarnation || int32(s.Serial-r.serial) < 0 {
		return
	}
	node.recount = nil
	// Versions only rise, so one from before the recount that is higher than its reply's was itself a lie.
	if s.Version >= node.version || s.Version < r.version {
		node.takeChain(s.Chain, false)
		node.version, node.holdings = s.Version, s.Holdings
	} else if moved, ok := catchup.Moved(r.holdings, node.holdings); ok {
		node.holdings = catchup.Advanced(s.Holdings, moved)
	}
	for _, h := range node.holders {
		h.claim(node.holdings)
	}
}
