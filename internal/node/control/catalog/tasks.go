package catalog

import (
	"fmt"
	"slices"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// listing asks which of some segments a node holds.
type listing struct {
	catalog *Catalog
	copies  []held
}

// idSize is about the bytes of an id on the wire.
const idSize = 64

// newListing asks about the newest of some copies.
func (c *Catalog) newListing(all []held) task {
	slices.SortFunc(all, func(a, b held) int { return segment.Compare(b.ID, a.ID) })
	return &listing{c, all}
}

func (t *listing) request(bytes int) *segment.Request {
	t.copies = t.copies[:min(len(t.copies), bytes/idSize, segment.MaxListed)]
	q := new(segment.Request)
	for _, h := range t.copies {
		q.List = append(q.List, h.ID)
	}
	return q
}

func (t *listing) take(now roster.Time, reply *segment.Reply) task {
	for i, h := range t.copies {
		*h.state = lacking
		if i < len(reply.Held) && reply.Held[i] {
			*h.state = listed
		} else if h.stage == unread && t.catalog.Store.Has(h.ID) {
			// It came just before a crash or a backup, and this may be the only copy.
			t.catalog.arrive(h.item)
		} else {
			h.missedAt(now)
		}
	}
	return nil
}

// fetch reads a segment from a node that has listed it.
type fetch struct {
	catalog *Catalog
	link    *link
	held
	bytes []byte
	// asked is the size of the piece that is awaited.
	asked int
}

func (t *fetch) request(bytes int) *segment.Request {
	t.asked = min(bytes, t.Size-len(t.bytes))
	return &segment.Request{Get: &segment.Piece{ID: t.ID, Offset: len(t.bytes), Size: t.asked}}
}

func (t *fetch) take(now roster.Time, reply *segment.Reply) task {
	t.bytes = append(t.bytes, reply.Bytes...)
	switch {
	case t.stage != unread:
	case len(reply.Bytes) == t.asked && len(t.bytes) < t.Size:
		return t
	case t.ID.Names(t.bytes):
		t.catalog.Store.Put(t.ID, t.bytes)
		*t.state = proven
		t.catalog.arrive(t.item)
	case t.givenUp:
		*t.state, t.askAgain[t.rank] = lacking, now.Add(rottenPause)
	default:
		t.catalog.fault(now, t.link, t.held)
		t.missedAt(now)
		t.fetchedAt = 0
		t.link.rest(now)
	}
	t.catalog.turns.end(t.link)
	return nil
}

// check has a node show that it has every byte of a segment, and sends it the segment if not.
type check struct {
	catalog *Catalog
	link    *link
	held
	question segment.Check
	// sent is set if the node has just been sent the segment.
	sent bool
}

func (c *Catalog) newCheck(l *link, h held) *check {
	t := &check{catalog: c, link: l, held: h, question: segment.Check{ID: h.ID}}
	_, _ = c.Random.Read(t.question.Nonce[:]) // a generator cannot fail
	return t
}

func (t *check) request(int) *segment.Request { return &segment.Request{Check: new(t.question)} }

// maxFailedPuts allows for a link that breaks now and then.
const maxFailedPuts = 3

func (t *check) take(now roster.Time, reply *segment.Reply) task {
	own := t.catalog.Store.Get(t.ID)
	switch {
	case t.stage == expired:
	case !t.ID.Names(own):
		// The ledger expires segments a moment before the catalog does.
		if !t.catalog.Expiring(t.ID) {
			t.catalog.Store.Disk.Damaged(fmt.Errorf("its segment of subregion %d and period %d is lost or altered", t.ID.Subregion, t.ID.First))
		}
		t.link.rest(now)
	case reply.Fingerprint != nil && *reply.Fingerprint == t.question.Fingerprint(own):
		*t.state, t.link.failedPuts = proven, 0
		if t.stage == drafted && t.provenBy(len(t.catalog.Plan.Holders(t.ID.Subregion))) {
			t.catalog.Stored(t.Entry)
		}
	case t.sent:
		t.link.failedPuts++
		if t.link.failedPuts >= maxFailedPuts {
			t.catalog.fault(now, t.link, t.held)
		}
		t.link.rest(now)
	default:
		if *t.state >= listed || reply.Fingerprint != nil {
			t.catalog.fault(now, t.link, t.held)
		}
		return t.catalog.newPut(t.link, t.held)
	}
	return nil
}

// fault notes that a node has lost or altered its copy.
func (c *Catalog) fault(now roster.Time, l *link, h held) {
	*h.state, l.settled = lacking, false
	if !c.Expiring(h.ID) {
		l.faultAt = now
	}
}

// put sends a node a segment, and then checks it.
type put struct {
	then   *check
	signed codec.Signed
	offset int
}

func (c *Catalog) newPut(l *link, h held) *put {
	return &put{then: c.newCheck(l, h), signed: c.Store.Get(h.ID)}
}

func (t *put) request(bytes int) *segment.Request {
	piece := &segment.Piece{ID: t.then.ID, Offset: t.offset, Size: len(t.signed), Bytes: t.signed[t.offset:min(t.offset+bytes, len(t.signed))]}
	t.offset += len(piece.Bytes)
	return &segment.Request{Put: piece}
}

func (t *put) take(now roster.Time, reply *segment.Reply) task {
	if reply.Mended {
		t.then.catalog.fault(now, t.then.link, t.then.held)
	}
	if t.offset < len(t.signed) {
		return t
	}
	t.then.sent = true
	return t.then
}
