package sim

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// streamClient is a stream of the load: its client, which moves between the control
// processes, and its feed at the one that it has reached.
type streamClient struct {
	sim *Simulation
	loadgen.Stream
	// connection is nil while no process serves it.
	connection *connection
	// next is the process to try first.
	next int
	// labelled is when it last had a label, or Never once that has been reported as too long ago.
	labelled roster.Time
	lapses   api.Lapses
}

// connection is a stream's feed in one life of one control process.
type connection struct {
	entry *controlHost
	life  int
	query query.Query
	feed  query.Feed
	// sources has the process whose news it takes for each shard.
	sources map[int]*controlHost
	rounds  int
	opened  bool
}

func (s *Simulation) openStream(wanted loadgen.Stream) {
	st := &streamClient{sim: s, Stream: wanted, next: len(s.streams), labelled: s.now}
	s.streams = append(s.streams, st)
	st.tick()
}

func (c *connection) alive() bool { return c != nil && c.entry.life == c.life && c.entry.serving() }

func (st *streamClient) tick() {
	st.sim.after(query.AskEvery, st.tick)
	if st.sim.now.Sub(st.labelled) >= api.LabelPatience {
		st.labelled = roster.Never
		st.receive(loadgen.Streamed{Error: client.ErrNoLabel.Error()})
	}
	if c := st.connection; !c.alive() || c.opened && (c.entry.control.Isolated() && !c.entry.control.OthersLimp() || c.entry.control.Limping()) {
		st.connect()
	}
	c := st.connection
	if c == nil || c.rounds == query.MostRounds {
		return
	}
	for _, share := range query.Split(st.sim.Plan, c.query.Subregions) {
		c.sources[share.Shard] = st.sim.replicaFor(c.entry, share.Shard)
	}
	round := &streamRound{Round: c.feed.Begin(), held: c.feed.Sheets(), heldGaps: c.feed.GapSheets(), choice: c.feed.Choice}
	c.rounds++
	x := st.sim.newExchange(st.Query, func(x *loadgen.Exchange) {
		c.rounds--
		if x.Answer != nil && st.connection == c && c.alive() && !c.isStale(x) {
			st.confirm(round, x.Answer)
		}
	})
	x.round = round
	x.sendTo(c.entry)
}

// isStale reports whether a server would give a round no label. It drops one that its own shortage of CPU
// has held up, or that has waited for other shards for longer than the links to storage explain.
func (c *connection) isStale(x *loadgen.Exchange) bool {
	const tripsAllowed = 4
	took := x.Received.Sub(x.Sent)
	if c.entry.core != nil {
		return took >= api.LabelPatience
	}
	var trip time.Duration
	for _, h := range c.entry.sim.storage {
		if h.backhaul != nil {
			trip = max(trip, h.backhaul.RoundTrip)
		}
	}
	return len(c.sources) > 1 && took >= api.LabelPatience+tripsAllowed*trip
}

func (st *streamClient) connect() {
	st.connection = nil
	for range st.sim.controls {
		h := st.sim.controls[st.next%len(st.sim.controls)]
		st.next++
		if !h.serving() || !st.sim.hasBegun(st.Query.Query) {
			continue
		}
		q, err := query.Resolve(h.plan, st.Query.Query, h.time(), 0)
		if err != nil {
			st.sim.fail(err)
		}
		st.connection = &connection{entry: h, life: h.life, query: q, feed: query.Feed{AllParts: st.AllParts, Choice: q.Choice(h.plan)}, sources: map[int]*controlHost{}}
		return
	}
}

func (st *streamClient) confirm(round *streamRound, a *api.Answer) {
	c := st.connection
	if len(a.Subregions) != len(c.query.Subregions) { // more have begun
		st.connection = nil
		return
	}
	change, label := c.feed.Confirm(round.Round, a)
	switch {
	case label == nil:
		return
	case !c.opened:
		st.receive(loadgen.Streamed{Event: api.Event{Answer: c.feed.Snapshot().Answer()}})
	case change != nil:
		st.receive(loadgen.Streamed{Event: api.Event{Change: change}})
	}
	c.opened, st.labelled = true, st.sim.now
	st.receive(loadgen.Streamed{Event: api.Event{Label: label}})
	if round.plain != nil {
		st.sim.options.Labelled(st.Name, round.plain)
	}
}

// hear has a process pass its ledger's news to the stream, if it is the stream's source.
func (st *streamClient) hear(h *controlHost, news []query.News) {
	c := st.connection
	if c == nil || c.sources[h.shard()] != h {
		return
	}
	var unread query.Unread
	wanted := false
	for _, n := range news {
		wanted = unread.Note(&c.query, h.time(), n) || wanted
	}
	if !wanted {
		return
	}
	// This runs under the node's lock, so the ledger is read afterwards.
	h.later(0, h.life, func() {
		h.doOn(queryThread, func() {
			if st.connection == c {
				news, late := unread.Read(c.query, h.time(), h.control.Known)
				h.tell(func() { st.push(c, news, late) })
			}
		})
	})
}

// push gives a connection's feed what one of its sources has read.
func (st *streamClient) push(c *connection, news api.Entries, late query.Late) {
	if st.connection != c || !c.alive() {
		return
	}
	for _, change := range []*api.Change{c.feed.HearLate(late), c.feed.Hear(news)} {
		if change != nil {
			st.receive(loadgen.Streamed{Event: api.Event{Change: change}})
		}
	}
}

func (st *streamClient) receive(e loadgen.Streamed) {
	e.Stream, e.Received = st.Stream, st.sim.now
	if c := st.connection; c != nil {
		e.Server = &c.entry.addr.Index
	}
	st.lapses.Note(e.Event)
	if st.sim.options.Streamed != nil {
		st.sim.options.Streamed(&e)
	}
	st.sim.judge(func() { st.sim.checker.Streamed(&e) })
}
