package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/node/query"
)

// Listen has tell called with the news of the owned subregions, as each batch
// enters the ledger. It runs under the process's lock, and must not keep the slice.
func (n *Node) Listen(tell func([]query.News)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ledger.Listen(tell)
}

// Known returns what the ledger has at this moment: the query's readings, and
// as pending every other that is witnessed in range. It waits for no probe, so
// it says nothing of what may be missing.
func (n *Node) Known(q query.Query) api.Entries {
	q.Watermark = q.From
	var a api.Answer
	for _, s := range q.Subregions {
		n.ledger.AppendPart(&a, q, s, ledger.Standing{})
	}
	return api.Entries{Pending: a.Pending, Readings: a.Readings}
}
