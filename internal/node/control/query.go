package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/node/control/fresh"
	"example.com/levee/internal/node/excerpt"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/proto/roster"
)

// PendingQuery is a query that waits until its subregions can be answered for.
type PendingQuery struct {
	node  *Node
	query query.Query
	// round is its place in the order of arrival.
	round fresh.Round
	// everyHolder is set if the backups must be waited for even where the part will be unavailable.
	everyHolder bool
	// hurried is set if its probes pass those that wait for their turn.
	hurried bool
	// arrived is by the wall clock.
	arrived roster.Time
	// parts[i] is fixed when the query's i-th subregion is released. All are set before ready
	// is called.
	parts []ledger.Standing
	// lulls has those of the subregions that are unavailable only for a lull of their radio.
	lulls []int
	// awaiting counts the subregions not yet released, and one more until Begin ends. ready is
	// called once, when it reaches 0.
	awaiting int
	ready    func()
}

// waiter is one subregion of a pending query.
type waiter struct {
	query *PendingQuery
	part  int
}

// Begin admits a query. It calls ready, perhaps at once, when each subregion
// has fresh replies or has passed its deadline.
func (n *Node) Begin(now roster.Time, q query.Query, ready func()) *PendingQuery {
	return n.begin(now, &PendingQuery{query: q, ready: ready})
}

// BeginHurried is Begin for one of a few queries among many. Its probes pass theirs, so it shares fewer.
func (n *Node) BeginHurried(now roster.Time, q query.Query, ready func()) *PendingQuery {
	return n.begin(now, &PendingQuery{query: q, hurried: true, ready: ready})
}

func (n *Node) begin(now roster.Time, t *PendingQuery) *PendingQuery {
	t.arrived = now
	n.lock(now)
	defer n.mu.Unlock()
	return n.beginLocked(t)
}

func (n *Node) beginLocked(t *PendingQuery) *PendingQuery {
	q := &t.query
	t.node, t.parts, t.awaiting = n, make([]ledger.Standing, len(q.Subregions)), len(q.Subregions)+1
	t.round = n.probes.nextRound()
	var hurried []*storageNode
	for i, s := range q.Subregions {
		sub := n.layout.subregion(s)
		sub.waiting = append(sub.waiting, waiter{t, i})
		for _, h := range sub.holders {
			if n.probes.want(h.node); t.hurried {
				hurried = append(hurried, h.node) // probed only once all its subregions have asked, so that one probe serves them
			}
		}
		n.assessor.settle(sub)
	}
	for _, node := range hurried {
		n.probes.hurry(node)
	}
	n.probes.sendQueued()
	t.done()
	return t
}

func (t *PendingQuery) done() {
	t.awaiting--
	if t.awaiting == 0 {
		t.ready()
	}
}

// AppendPart adds the query's i-th subregion to an answer, once the pending query is
// ready. Different parts may be appended at the same time, to different answers.
// shared and between are as for the ledger's AppendLongPart.
func (t *PendingQuery) AppendPart(i int, a *api.Answer, shared *excerpt.List, between func() error) error {
	s := t.query.Subregions[i]
	if t.query.CountUpTo == 0 {
		return t.node.ledger.AppendLongPart(a, shared, t.query, s, t.parts[i], between)
	}
	m, err := t.node.ledger.CountPart(a, t.query, s, t.parts[i], between)
	if m.Count > 0 {
		a.Tallies = append(a.Tallies, api.Tally{Subregion: s, Readings: m.Count, Lowest: m.Lowest.Float(), Highest: m.Highest.Float(), Newest: m.Newest})
	}
	return err
}

// AppendRows is the ledger's, for a query of one subregion. It vouches for nothing.
func (n *Node) AppendRows(rows []api.Reading, q query.Query, most int) (_ []api.Reading, reached roster.Time) {
	return n.ledger.AppendRows(rows, q, q.Subregions[0], most)
}

// Answer returns the whole answer, once the pending query is ready.
func (t *PendingQuery) Answer() *api.Answer {
	a := t.query.EmptyAnswer()
	for i := range t.parts {
		t.node.ledger.AppendPart(a, t.query, t.query.Subregions[i], t.parts[i])
	}
	return a
}
