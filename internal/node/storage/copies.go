package storage

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// logCopy is a log that the node holds, with the peers that have offered it.
type logCopy struct {
	*signedlog.Archive
	sources map[message.Addr]*catchup.Source
	// admit judges what partners send.
	admit func(*signedlog.Batch) bool
	// ration is for what partners send. It is nil where none of them can have
	// signed the batches.
	ration *catchup.Ration

	// overheard is the queue for adoption, taken from the batches up to read. The copy has
	// batches beyond read only if unread is set.
	//
	// Invariant: mark is never past read, and every overheard report up to mark has been
	// adopted.
	overheard  []overheardReport
	read, mark signedlog.Vector
	unread     bool
	// latest are reports that were pushed while older ones wait, oldest first. They are
	// adopted ahead of those, and read again in their turn.
	latest []overheardReport
	// adopted rations the bytes adopted from this log.
	adopted *catchup.Ration
}

func (n *Node) newCopy(a *signedlog.Archive) *logCopy {
	c := &logCopy{Archive: a, admit: n.current, sources: map[message.Addr]*catchup.Source{}}
	if n.adopts(c) {
		c.ration, c.adopted = catchup.WriteRation(n.Plan, a.Log.Subregion), catchup.WriteRation(n.Plan, n.Index)
		c.adopted.PerSecond /= adoptionDivisor
	}
	return c
}

// source returns a peer's claim. The control center is not rationed: it has
// rationed what it took, and an empty disk refills from it at full speed.
func (c *logCopy) source(from message.Addr) *catchup.Source {
	if c.sources[from] == nil {
		c.sources[from] = &catchup.Source{Archive: c.Archive}
		if from.Role != message.Control {
			c.sources[from].Ration, c.sources[from].Admit = c.ration, c.admit
		}
	}
	return c.sources[from]
}

// fetchingFromControl reports whether a control process other than this peer
// has been asked for the log. A second reply would bring the same batches.
func (c *logCopy) fetchingFromControl(now roster.Time, but message.Addr) bool {
	const patience = 2 * time.Second
	for who, source := range c.sources {
		if who != but && who.Role == message.Control && source.Awaited(now, patience) {
			return true
		}
	}
	return false
}

// mayFetchLong reports whether a long run of batches may be fetched from a peer. While replies are late,
// one such fetch goes on at a time, from the control center: it may be only the way out that is full, and that may last.
func (n *Node) mayFetchLong(from message.Addr) bool {
	fetching := func(c *logCopy) bool { return c.fetchingFromControl(n.now, message.Addr{}) }
	return !n.uplink.late || from.Role == message.Control && !slices.ContainsFunc(n.copies, fetching)
}

func (n *Node) copyOf(log signedlog.Log) *logCopy {
	for _, c := range n.copies {
		if c.Log == log {
			return c
		}
	}
	return nil
}

// offer tells each partner what this node holds. Whoever is short then
// fetches, which is all that recovery and the repair of a backup take.
func (n *Node) offer() {
	holdings := n.holdings.current(n.copies)
	if n.uplink.paced && n.now < n.offerAllAt {
		holdings = slices.DeleteFunc(slices.Clone(holdings), func(h message.Holding) bool { return h.Log != n.own.Log })
	} else {
		n.offerAllAt = n.now.Add(offerAllEvery)
	}
	tips := 0
	for _, h := range holdings {
		tips += len(h.Vector)
	}
	for index := n.Index - 2; index <= n.Index+2; index++ {
		if len(holdings) > 0 && n.partners[storageAddr(index)] != nil {
			n.uplink.send(n.now, storageAddr(index), &message.Message{Offer: holdings}, headSize*tips)
		}
	}
}

func (n *Node) takeOffer(from message.Addr, offer []message.Holding) {
	for _, h := range offer {
		if c := n.copyOf(h.Log); c != nil {
			c.source(from).Claim(h)
			n.pull(from, c)
		}
	}
}

func (n *Node) pull(from message.Addr, c *logCopy) {
	if n.stalled(from) {
		return
	}
	if n.uplink.paced && (!n.mayFetchLong(from) && c.source(from).FarAhead() || c.fetchingFromControl(n.now, from)) {
		return // the next offer asks again
	}
	if fetch := c.source(from).Pull(n.now); fetch != nil {
		n.Out.Send(from, fetch)
	}
}

func (n *Node) serveFetch(from message.Addr, f message.Fetch) {
	c := n.copyOf(f.Log)
	if c == nil {
		return
	}
	partner := n.partners[from]
	if partner == nil {
		n.uplink.sendBatches(n.now, from, catchup.Serve(c.Archive, f, catchup.MaxPortion))
		return
	}
	limit := catchup.MaxPortion
	if n.uplink.paced {
		limit = n.uplink.pace / portionsPerSecond
	}
	reply := catchup.Serve(c.Archive, f, min(limit, catchup.MaxPortion))
	partner.served.Spend(n.now, catchup.ServeCost(reply.Batches))
	n.uplink.charge(n.now, partnerWork{from, serving}, catchup.Size(reply.Batches))
	n.uplink.send(n.now, from, reply, catchup.Size(reply.Batches))
}

func (n *Node) takeBatches(from message.Addr, reply *message.Batches) {
	c := n.copyOf(reply.Fetch.Log)
	if c == nil {
		return
	}
	c.source(from).ExpectTrip(n.followers.tripTo(from))
	kept := func(b *signedlog.Batch, _ signedlog.Outcome) {
		n.adopt(c, b, false)
		if b.Log.Office && from.Role == message.Control { // a proof that was too large to come unasked
			n.followers.relay(n.now, from, b.Log.Subregion-n.Index, b)
		}
	}
	if c.source(from).Take(n.now, reply, kept) {
		n.changed()
		n.sync(from, nil)
	}
	n.pull(from, c)
}

// takePush stores a writer's new batch. The reply carries this node's half of
// each receipt, so it must not leave before the batch is on disk.
func (n *Node) takePush(from message.Addr, b *signedlog.Batch) {
	c := n.copyOf(b.Log)
	if c == nil || n.stalled(from) || from.Role != message.Control && from != storageAddr(b.Log.Subregion) {
		return
	}
	source := c.source(from)
	outcome := source.Add(n.now, b)
	if outcome.New() {
		n.changed()
		n.adopt(c, b, true)
		if from.Role == message.Storage {
			n.followers.relay(n.now, from, from.Index-n.Index, b)
		}
	}
	if outcome == signedlog.Orphan {
		source.Expect(b.Head)
		n.pull(from, c)
	}
	if !outcome.Held() || contested(c.Vector(), b.Head) {
		return
	}
	if b.Log.Office { // the other replicas have no other way to get it in time
		n.followers.copy(n.now, from, b)
	}
	stored := &message.Stored{Log: b.Log, Head: b.Head}
	if !b.Log.Office {
		stored.Shares = make([]keys.Tag, len(b.Entries))
		for i, entry := range b.Entries {
			if h, ok := n.admissible(entry); ok && h.Subregion == b.Log.Subregion {
				stored.Shares[i] = report.IDOf(entry).Share(n.ring.For(h.Sensor))
			}
		}
	}
	confirm := func() { n.followers.confirm(n.now, confirmation{to: from, batch: b, reply: stored}) }
	n.sync(from, confirm)
}

// contested reports whether a forked chain has another branch that reaches a
// batch's number. A horizon for that branch would delete the batch too, perhaps
// before the control center has read it, so no receipt may rest on it.
func contested(tips signedlog.Vector, h signedlog.Head) bool {
	return tips.Forked(h.Incarnation) && slices.ContainsFunc(tips.Tips(h.Incarnation), func(tip signedlog.Head) bool { return tip != h && tip.Seq >= h.Seq })
}

func (n *Node) expire(signed codec.Signed) {
	h, err := signedlog.OpenHorizon(signed, n.Public)
	if c := n.copyOf(h.Log); err == nil && c != nil && c.Expire(signed) {
		n.segments.Expire(h.Log.Subregion, n.Plan.PeriodAt(h.Time))
		n.changed()
	}
}

// serveSegments shows a fingerprint only of what is on disk: the originals are deleted on its strength.
func (n *Node) serveSegments(from message.Addr, q *segment.Request) {
	reply := &message.Message{SegmentReply: n.segments.Serve(from.Index, q)}
	switch {
	case reply.SegmentReply.Fingerprint != nil:
		n.sync(from, func() { n.Out.Send(from, reply) })
	case q.Get != nil:
		n.uplink.sendPiece(n.now, from, reply)
	default:
		n.Out.Send(from, reply)
	}
}
