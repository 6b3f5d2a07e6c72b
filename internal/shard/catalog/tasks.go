package catalog

import (
	"fmt"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/steady"
)

// listCopies asks a node about the newest of the copies that it has not been asked about.
func (c *Catalog) listCopies(now steady.Time, l *link) {
	page := l.newest(segment.MaxListed, listing.of, nil)
	c.ask(now, l, l.node, nil, &segment.Request{List: idsOf(page)}, func(now steady.Time, reply *segment.Reply) bool {
		for i, h := range page {
			switch {
			case h.state != unasked: // it has been checked meanwhile
			case i < len(reply.Held) && reply.Held[i]:
				c.note(now, h, listed)
			default:
				c.note(now, h, lacking)
			}
		}
		c.share(page...)
		return true
	})
	l.requests[len(l.requests)-1].page = page
}

func idsOf(copies []held) (ids []segment.ID) {
	for _, h := range copies {
		ids = append(ids, h.ID)
	}
	return ids
}

// fetch asks for the piece that follows some bytes. It asks the peers in turn, since their network is fast, and the node last.
func (c *Catalog) fetch(now steady.Time, h held, peers []message.Addr, bytes []byte) (asked bool) {
	l, from := h.link, h.link.node
	if len(peers) > 0 {
		from = peers[0]
	} else if !h.obtainable() {
		c.failFetch(now, h)
		return false
	}
	c.ask(now, l, from, h.item, &segment.Request{Get: &segment.Piece{ID: h.ID, Offset: len(bytes)}}, func(now steady.Time, reply *segment.Reply) bool {
		bytes = append(bytes, reply.Bytes...)
		switch {
		case h.stage != unread:
		case len(reply.Bytes) == segment.PieceSize && len(bytes) < h.Size:
			return c.fetch(now, h, peers, bytes)
		case h.ID.Names(bytes):
			c.Store.Put(h.ID, bytes)
			c.arrive(h.item)
			if from == l.node {
				c.note(now, h, proven)
				c.share(h)
			}
		case from != l.node:
			return c.fetch(now, h, peers[1:], nil)
		default:
			c.fault(now, h)
			c.failFetch(now, h)
			if !h.lost() {
				l.restUntil = now.Add(steady.Patience)
			}
		}
		c.turns.end(l)
		return true
	})
	return true
}

// failFetch leaves the segment to the other holders for a while.
func (c *Catalog) failFetch(now steady.Time, h held) {
	h.fetchAt, h.retryAt = 0, now.Add(steady.Patience)
	h.link.retries = append(h.link.retries, h)
	c.mark(h.item)
	c.turns.end(h.link)
}

// check has a node show that it has every byte of a segment. One that lacks it
// asks for a piece instead, which goes with the next check.
func (c *Catalog) check(now steady.Time, h held, put *segment.Piece) { c.checkWith(now, h, nil, put) }

// checkWith is given the process's own copy once that has been read, so that it is not hashed again for each piece.
func (c *Catalog) checkWith(sent steady.Time, h held, own codec.Signed, put *segment.Piece) {
	// A peer may deliver the same segment while this reply is on its way, so only an earlier claim counts against the node.
	question, claimed := &segment.Check{ID: h.ID}, h.state >= listed
	_, _ = c.Random.Read(question.Nonce[:]) // a generator cannot fail
	c.ask(sent, h.link, h.link.node, h.item, &segment.Request{Check: question, Put: put}, func(now steady.Time, reply *segment.Reply) bool {
		if own == nil || h.stage == expired {
			own = c.own(h.item)
		}
		switch {
		case own == nil:
			h.link.restUntil = now.Add(steady.Patience)
		case reply.Fingerprint != nil && *reply.Fingerprint == question.Fingerprint(own):
			// A review that changes nothing is no news.
			if c.note(now, h, proven) {
				c.share(h)
			}
		case reply.Want < 0 || reply.Want >= len(own) || put != nil && reply.Want < put.Offset+len(put.Bytes):
			c.fault(now, h) // it does not keep what it is sent
			h.link.restUntil = now.Add(steady.Patience)
		case put != nil && h.link.crowded(now.Sub(sent)):
			h.link.restUntil = now.Add(steady.Moment) // the node keeps what it has got
		default:
			if put == nil && (claimed && h.state >= listed || reply.Altered || reply.Fingerprint != nil) {
				c.fault(now, h)
			}
			c.checkWith(now, h, own, h.link.pieceOf(h.ID, own, reply.Want))
		}
		return true
	})
}

// refill sends a segment of one piece with its check, which saves a round trip.
func (c *Catalog) refill(now steady.Time, h held) {
	var piece *segment.Piece
	if own := c.own(h.item); own != nil {
		piece = segment.PieceOf(h.ID, own, 0)
	}
	c.check(now, h, piece)
}

// own returns the process's copy of a segment that it has had, or nil if that has expired or is damaged.
func (c *Catalog) own(it *item) codec.Signed {
	if signed := c.Store.Get(it.ID); it.stage != expired && it.ID.Names(signed) {
		return signed
	}
	// The ledger expires segments a moment before the catalog does.
	if it.stage != expired && !c.Expiring(it.ID) {
		c.Store.Disk.Damaged(fmt.Errorf("its segment of subregion %d and period %d is lost or altered", it.ID.Subregion, it.ID.First))
	}
	return nil
}

// fault notes that a node has lost or altered its copy. A segment that is lost altogether has its own alarm.
func (c *Catalog) fault(now steady.Time, h held) {
	if !c.Expiring(h.ID) && !h.lost() {
		c.blame(now, h.link)
	}
	c.note(now, h, lacking)
	c.share(h)
}

// note takes what a node has shown of a copy, to this process or to a peer, and reports whether that is news.
func (c *Catalog) note(now steady.Time, h held, state copyState) (news bool) {
	news, h.state = h.state != state, state
	defer c.mark(h.item)
	switch {
	case h.stage == drafted && news && h.provenBy(len(c.Plan.Holders(h.ID.Subregion))):
		c.Stored(h.Entry)
		// The peers have just learnt of the segment, and need not ask about it again.
		for rank, node := range c.Plan.Holders(h.ID.Subregion) {
			c.share(held{h.item, &h.copies[rank], c.links[node]})
		}
	case h.stage != unread:
	case state == proven:
		h.retryAt = 0 // whoever had it proven has the bytes
	case state == lacking && c.Store.Has(h.ID):
		c.arrive(h.item) // it came just before a crash or a backup, and this may be the only copy
	case state == lacking && h.missedAt == 0:
		h.missedAt = now
	}
	return news
}
