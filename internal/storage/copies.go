package storage

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// logCopy is a log that the node holds, with the control processes that have offered it.
type logCopy struct {
	*signedlog.Archive
	sources map[message.Addr]*catchup.Source
	// ticket is that of the Sync that covers the last batch that a peer has written to it. What Open finds is durable.
	ticket uint64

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
	c := &logCopy{Archive: a, sources: map[message.Addr]*catchup.Source{}}
	if n.adopts(c) {
		c.adopted = catchup.WriteRation(n.Plan, n.Index)
		c.adopted.PerSecond, c.adopted.Saved = c.adopted.PerSecond/adoptionDivisor, steady.Patience
	}
	return c
}

// source returns a control process's claim.
func (c *logCopy) source(from message.Addr) *catchup.Source {
	if c.sources[from] == nil {
		c.sources[from] = &catchup.Source{Archive: c.Archive}
	}
	return c.sources[from]
}

func (n *Node) copyOf(log signedlog.Log) *logCopy {
	for _, c := range n.copies {
		if c.Log == log {
			return c
		}
	}
	return nil
}

// takeOffer fetches what the node lacks, which is all that recovery and the repair of a backup take.
func (n *Node) takeOffer(from message.Addr, offer []message.Holding) {
	for _, h := range offer {
		if c := n.copyOf(h.Log); c != nil {
			c.source(from).Claim(h)
			n.pull(from, c)
		}
	}
}

func (n *Node) pull(from message.Addr, c *logCopy) {
	if c.source(from).FarAhead() {
		n.pullBacklog(from)
	} else {
		n.fetch(from, c)
	}
}

// pullBacklog keeps one long fetch going at a time, and the node's own logs go first: its
// subregion is available once it has those, while its copies of its neighbours' are refilled.
func (n *Node) pullBacklog(from message.Addr) {
	var next *logCopy
	for _, c := range n.copies {
		for _, s := range c.sources {
			if s.FarAhead() && s.Awaited(n.now, steady.Timeout) {
				return
			}
		}
		own := c.Log.Subregion == n.Index
		if s := c.source(from); s.FarAhead() && s.Idle(n.now) && (next == nil || own && next.Log.Subregion != n.Index) {
			next = c
		}
	}
	if next != nil {
		n.fetch(from, next)
	}
}

func (n *Node) fetch(from message.Addr, c *logCopy) {
	if n.stalled(c) {
		return // the next offer asks again
	}
	if fetch := c.source(from).Pull(n.now); fetch != nil {
		n.Out.Send(from, &message.Message{Fetch: fetch})
	}
}

func (n *Node) serveFetch(from message.Addr, f message.Fetch) {
	if c := n.copyOf(f.Log); c != nil {
		n.Out.Send(from, &message.Message{Batches: catchup.Serve(c.Archive, f)})
	}
}

func (n *Node) takeBatches(from message.Addr, reply *message.Batches) {
	c := n.copyOf(reply.Fetch.Log)
	if c == nil {
		return
	}
	var last *signedlog.Batch
	kept := func(b *signedlog.Batch, _ signedlog.Outcome) {
		n.adopt(c, b, false)
		n.noteRecord(b)
		last = b
	}
	if c.source(from).Take(n.now, from.Role, reply, kept) {
		n.changed()
		c.ticket = n.sync(c)
		n.confirm(from, c, last)
	}
	n.pull(from, c)
	n.pullBacklog(from)
}

// takePush stores a neighbour's new batch, or a record of the control center's.
func (n *Node) takePush(from message.Addr, b *signedlog.Batch) {
	c := n.copyOf(b.Log)
	if c == nil || n.stalled(c) {
		return
	}
	source := c.source(from)
	outcome := source.Add(n.now, from.Role, b)
	if outcome.New() {
		n.changed()
		n.adopt(c, b, true)
		n.noteRecord(b)
		c.ticket = n.sync(c)
	}
	if outcome == signedlog.Orphan {
		source.Expect(b.Head)
		n.pull(from, c)
	}
	if outcome.Held() {
		n.confirm(from, c, b)
	}
}

// confirm says that a batch, which may be nil, is stored. The reply carries this node's half of each receipt, so it
// must not leave before the copy's last write is on disk. A batch that comes again needs no sync of its own. One
// under a key that has been replaced gets none: a control process that has not heard of that may have met a thief.
func (n *Node) confirm(to message.Addr, c *logCopy, b *signedlog.Batch) {
	if b == nil || c.Archive == n.own || b.Superseded(n.Public) || contested(c.Vector(), b.Head) {
		return
	}
	stored := &message.Stored{Log: b.Log, Head: b.Head, Peer: b.Log.Subregion}
	if !b.Log.Office {
		stored.Shares = make([]keys.Tag, len(b.Entries))
		for i, entry := range b.Entries {
			if h, ok := n.admissible(entry); ok && h.Subregion == b.Log.Subregion {
				stored.Shares[i] = report.IDOf(entry).Share(n.ring.For(h.Sensor))
			}
		}
	}
	n.afterSync(c.ticket, func() { n.Out.Send(to, &message.Message{Stored: stored}) })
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

// remind tells a control process that was away what has been deleted.
func (n *Node) remind(from message.Addr, m *message.Remind) {
	if c := n.copyOf(m.Log); c != nil {
		n.Out.Send(from, &message.Message{Horizon: c.Reminder(m.Turn)})
	}
}

// serveSegments shows a fingerprint only of what is on disk: the originals are deleted on its strength.
func (n *Node) serveSegments(from message.Addr, q *segment.Request) {
	reply := &message.Message{SegmentReply: n.segments.Serve(q)}
	if reply.SegmentReply.Fingerprint != nil {
		n.afterSync(n.sync(n.copyOf(n.own.Log)), func() { n.Out.Send(from, reply) })
	} else {
		n.Out.Send(from, reply)
	}
}
