package control

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/fresh"
	"example.com/levee/internal/shard/view"
)

// PendingQuery is a query that waits until its subregions can be answered for.
type PendingQuery struct {
	node  *Node
	query query.Query
	// round is its place in the order of arrival.
	round fresh.Round
	// everyHolder is set if the backups must be waited for even where the part will be unavailable.
	everyHolder bool
	// hurried is set if its probes pass those that wait for their turn, and crowded if it waits for the next sweep.
	hurried, crowded bool
	// arrived is by the wall clock.
	arrived roster.Time
	// parts[i] is fixed when the query's i-th subregion is released. All are set before ready
	// is called.
	parts []*assessment
	// awaiting counts the subregions not yet released, and one more until Begin ends. ready is
	// called once, when it reaches 0.
	awaiting int
	ready    func()
	// queued is set if Begin left it to the prober.
	queued bool
}

// waiter is one subregion of a pending query.
type waiter struct {
	query *PendingQuery
	part  int
	// syncUpTo is the subregion's lastEntered as of when the query had its replies, or 0 until then.
	syncUpTo uint64
}

// assessment is a subregion's standing at a moment when it released some queries. They share it, so it never changes.
type assessment struct {
	ledger.Standing
	// lull is set if it is unavailable only for a lull of its radio.
	lull bool
	// nearUnread is set if the process has just woken or come back from a cut, and has yet to read a log in which a silent sensor may have been heard.
	nearUnread bool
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

// BeginInCrowd is Begin while a crowd's probes are too much for the storage machines. A narrow query on duty
// is hurried, and every other waits for the next sweep, so that one probe of each node serves them all.
func (n *Node) BeginInCrowd(now roster.Time, q query.Query, onDuty bool, ready func()) *PendingQuery {
	hurried := onDuty && len(q.Subregions) < wideQuery
	return n.begin(now, &PendingQuery{query: q, hurried: hurried, crowded: !hurried, ready: ready})
}

// Hurried reports whether the query's probes have waited for no others.
func (t *PendingQuery) Hurried() bool { return t.hurried }

// begin takes the lock only if no sweep of probes is under way. Otherwise the prober admits the query before its next burst.
func (n *Node) begin(now roster.Time, t *PendingQuery) *PendingQuery {
	t.node, t.arrived, t.parts = n, now, make([]*assessment, len(t.query.Subregions))
	if t.queued = n.probes.arrivals.Add(t) && !t.hurried; !t.queued {
		n.lock(now)
		defer n.mu.Unlock()
		n.probes.sendQueued()
	}
	return t
}

// For returns the ready query with other terms. Those must be about the same subregions, and have arrived before it began.
func (t *PendingQuery) For(q query.Query) *PendingQuery {
	return &PendingQuery{node: t.node, query: q, arrived: t.arrived, parts: t.parts}
}

// Together returns the ready query for one answer, whose totals then allow for what arrives between its parts. It must not be kept after that.
func (t *PendingQuery) Together() *PendingQuery {
	together := t.For(t.query)
	together.query.Meanwhile = t.node.ledger.Changes()
	return together
}

// Queued reports whether Begin left the node as it was, with nothing to send and the same Due.
func (t *PendingQuery) Queued() bool { return t.queued }

func (n *Node) beginLocked(t *PendingQuery) {
	t.node, t.parts = n, make([]*assessment, len(t.query.Subregions))
	t.admit()
	n.probes.sendQueued()
}

// admit asks for the query's probes. The caller holds the lock, and then sends them.
func (t *PendingQuery) admit() {
	n := t.node
	t.awaiting = len(t.parts) + 1
	t.round = n.probes.nextRound()
	for i, s := range t.query.Subregions {
		sub := n.layout.subregion(s)
		if sub.waiting = append(sub.waiting, waiter{query: t, part: i}); sub.asked && len(sub.waiting) > 1 {
			continue // it needs just what the one before it needs
		}
		sub.asked = true
		for _, h := range sub.holders {
			n.probes.want(h.node)
		}
		n.assessor.settle(sub)
	}
	if t.hurried { // only once all its subregions have asked, so that one probe serves them
		for _, s := range t.query.Subregions {
			for _, h := range n.layout.subregion(s).holders {
				n.probes.hurry(h.node)
			}
		}
	}
	if t.awaiting--; t.awaiting == 0 {
		t.finishWaiting()
	}
}

// A query about wideQuery subregions or more costs several times as much in probes as in all else.
const wideQuery = 64

// gathers reports whether the query may wait for others, to share their probes. The process's own come seldom.
func (t *PendingQuery) gathers() bool {
	return len(t.parts) >= wideQuery && !t.hurried && !t.crowded && !t.everyHolder
}

// isNational reports whether the query is this shard's share of one about all of four shards or more.
func (t *PendingQuery) isNational() bool {
	const nation = 4 // shards
	return t.query.All && t.node.Plan.Shards() >= nation
}

func (t *PendingQuery) finishWaiting() {
	if t.gathers() {
		t.node.probes.gathering.Done()
	}
	t.ready()
}

// standing returns that of the query's i-th subregion, once the pending query is ready.
func (t *PendingQuery) standing(i int) ledger.Standing {
	s := t.assessed(i)
	if t.parts[i].nearUnread && s.Facts.Storage == availability.Available && t.node.ledger.HasSilence(&t.query, t.query.Subregions[i]) {
		s.Facts.Storage = availability.NearUnread
	}
	// A silent sensor's last reading may lie anywhere in the history before the window.
	if f := &s.Facts; t.query.Latest != nil && f.UnreadIn(0, t.query.To) && t.node.ledger.SilentSince(&t.query, t.query.Subregions[i], f.UnreadUntil) {
		f.UnreadUntil = roster.Never
	}
	return s
}

// mayNeedLedger reports whether the standing of a part, from the i-th on, may differ from what was assessed.
func (t *PendingQuery) mayNeedLedger(i int) bool {
	return t.query.Latest != nil || slices.ContainsFunc(t.parts[i:], func(a *assessment) bool { return a.nearUnread })
}

// assessed is standing without what the ledger adds. Only this may be called while the ledger is being
// read: a second read lock would wait for any writer, which waits for the first.
func (t *PendingQuery) assessed(i int) ledger.Standing {
	s := t.parts[i].Standing
	// If another replica set the query's watermark, that replica's audit covers it, and this one's need only be less than lag behind.
	if s.Facts.Audited >= s.Overdue {
		s.Facts.Audited = max(s.Facts.Audited, t.query.Watermark)
	}
	// After a start the date is late until the clock has been checked, but the query's watermark is not.
	s.Overdue = max(s.Overdue, view.WatermarkAt(t.node.Plan, t.arrived))
	return s
}

// AppendPart adds the query's i-th subregion to an answer, once the pending query is
// ready. Different parts may be appended at the same time, to different answers.
// shared and between are as for the ledger's AppendLongPart.
func (t *PendingQuery) AppendPart(i int, a *api.Answer, shared *excerpt.List, between func() error) error {
	s := t.query.Subregions[i]
	if t.query.CountUpTo == 0 {
		return t.node.ledger.AppendLongPart(a, shared, t.query, s, t.standing(i), between)
	}
	m, err := t.node.ledger.CountPart(a, t.query, s, t.standing(i), between)
	if m.Count > 0 {
		a.Tallies = append(a.Tallies, api.Tally{Subregion: s, Readings: m.Count, Lowest: m.Lowest.Float(), Highest: m.Highest.Float(), Newest: m.Newest})
	}
	if err == nil && t.query.Latest != nil && i == len(t.parts)-1 {
		return t.node.ledger.AppendLatest(a, t.query, between) // once for all the parts, since sensors cross between them
	}
	return err
}

// AppendParts is AppendPart for one or more, from the i-th on. It returns the next.
func (t *PendingQuery) AppendParts(i int, a *api.Answer, shared *excerpt.List, between func() error) (next int, _ error) {
	if t.query.CountUpTo == 0 && !t.query.Sheets && !t.mayNeedLedger(i) {
		if added := t.node.ledger.AppendRecent(a, shared, &t.query, t.query.Subregions[i:], func(n int, s *ledger.Standing) { *s = t.assessed(i + n) }); added > 0 {
			return i + added, between()
		}
	}
	return i + 1, t.AppendPart(i, a, shared, between)
}

// AppendRows is the ledger's, for a query of one subregion. It vouches for nothing.
func (n *Node) AppendRows(rows []api.Reading, q query.Query, most int) (_ []api.Reading, reached roster.Time) {
	return n.ledger.AppendRows(rows, q, q.Subregions[0], most)
}

// Answer returns the whole answer, once the pending query is ready.
func (t *PendingQuery) Answer() *api.Answer {
	a := t.query.EmptyAnswer()
	for i := range t.parts {
		t.node.ledger.AppendPart(a, t.query, t.query.Subregions[i], t.standing(i))
	}
	return a
}
