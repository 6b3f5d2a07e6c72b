package control

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/archive"
	"example.com/levee/internal/availability"
	"example.com/levee/internal/codec"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/network"
	"example.com/levee/internal/query"
)

// Query is a range query over subregions that the process owns.
type Query = query.Query

// Ticket is a query that waits until its subregions can be answered for.
type Ticket struct {
	node  *Node
	query Query
	// round is the first probe that can have been sent after the query arrived.
	round    uint64
	parts    []ticketPart
	awaiting int
	ready    func()
}

type ticketPart struct {
	ledger.Standing
	// history is the primary's answers about the part of the window that the
	// running audit does not cover.
	history []answered
}

type answered struct {
	inquiry   *archive.Inquiry
	statement codec.Signed
}

type waiter struct {
	ticket *Ticket
	part   int
}

const (
	// historyPiece is the window of one inquiry, in periods.
	historyPiece = 240
	// maxAwaited inquiries may wait on one node; past that it is too busy.
	maxAwaited = 256
	// historyDeadlines is how many deadlines a node gets to read old rows from its disk.
	historyDeadlines = 5
)

// Begin admits a query. It calls ready, perhaps at once, when each subregion
// has fresh replies or has passed its deadline.
func (n *Node) Begin(now network.Time, q Query, ready func()) *Ticket {
	t := &Ticket{node: n, query: q, parts: make([]ticketPart, len(q.Subregions)), awaiting: len(q.Subregions) + 1, ready: ready}
	n.lock(now)
	defer n.mu.Unlock()
	t.round = n.probes.nextRound()
	for i, s := range q.Subregions {
		sub := n.subregion(s)
		sub.waiting = append(sub.waiting, waiter{t, i})
		for _, h := range sub.holders {
			n.probes.want(h.node)
		}
		n.settle(sub)
	}
	n.probes.asked(len(q.Subregions))
	t.done()
	return t
}

func (t *Ticket) done() {
	if t.awaiting--; t.awaiting == 0 {
		t.ready()
	}
}

// settle releases the queries for which every holder has replied, or need not
// be waited for. A backup's reply is what exposes a primary that understates its log.
func (n *Node) settle(sub *subregion) {
	if len(sub.waiting) == 0 {
		return
	}
	fresh := ^uint64(0)
	for _, h := range sub.holders {
		if !h.node.down && !h.lagging {
			fresh = min(fresh, h.fresh)
		}
	}
	if sub.waiting[0].ticket.round > fresh {
		return
	}
	standing := ledger.Standing{Facts: n.facts(sub), Doubts: sub.alarms.Doubts()}
	released := 0
	for _, w := range sub.waiting {
		if w.ticket.round > fresh {
			break
		}
		released++
		part := &w.ticket.parts[w.part]
		part.Standing = standing
		if q := &w.ticket.query; availability.Of(n.Plan, part.Facts, availability.Window{From: q.From, To: q.To, Watermark: q.Watermark}) == availability.Available {
			n.askHistory(sub, w.ticket, part)
		}
		w.ticket.done()
	}
	sub.waiting = slices.Delete(sub.waiting, 0, released)
}

// askHistory has the primary sign for the rows that are older than the
// running audit, so that tampering with old data shows in the answer.
func (n *Node) askHistory(sub *subregion, t *Ticket, part *ticketPart) {
	q, primary := &t.query, sub.holders[0].node
	values := archive.Nothing
	values[q.Kind] = q.Values
	from, end := max(q.From, n.Plan.Start-1), min(q.To, n.now.Add(-ledger.Recent))
	// However long the window is, an idle node has room for it.
	piece := max(historyPiece*n.Plan.Period, end.Sub(from)/(maxAwaited/2))
	for ; from < end; from = from.Add(piece) {
		if primary.awaited >= maxAwaited {
			part.Facts.History = availability.TooBusy
			return
		}
		t.awaiting++
		n.inquiries.askSeries(&series{sub: sub, left: []archive.Scope{{From: from, To: min(end, from.Add(piece)), Values: values}},
			patience: historyDeadlines * n.Plan.Deadline, forQuery: true,
			take: func(ask *archive.Inquiry, statement codec.Signed) bool {
				part.history = append(part.history, answered{ask, statement})
				return len(statement) > 0
			},
			done: func([]archive.Scope) { t.done() }})
	}
}

// AppendPart adds the query's i-th subregion to an answer, once the ticket is
// ready. Different parts may be appended at the same time, to different answers.
func (t *Ticket) AppendPart(i int, a *api.Answer) {
	n, q, part := t.node, &t.query, &t.parts[i]
	sub := n.subregion(q.Subregions[i])
	for _, h := range part.history {
		// The comparison takes no lock, so that long windows cannot hold up the audit.
		s := n.inquiries.openStatement(sub.holders[0].node, h.inquiry, h.statement)
		if s == nil {
			part.Facts.History = availability.Unsigned
		} else if rows, _ := sub.data.Rows(h.inquiry); !slices.Equal(rows, s.Rows) {
			n.mu.Lock()
			n.auditor.judge(sub, s, h.statement)
			part.Doubts = sub.alarms.Doubts()
			n.mu.Unlock()
		}
	}
	part.history = nil
	n.ledger.AppendPart(a, q.Terms(), sub.index, part.Standing)
}

// Answer returns the whole answer, once the ticket is ready.
func (t *Ticket) Answer() *api.Answer {
	a := t.query.EmptyAnswer()
	for i := range t.parts {
		t.AppendPart(i, a)
	}
	return a
}
