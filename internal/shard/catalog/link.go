package catalog

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// Route says how the process stands to a storage node.
type Route struct {
	// Working is set once the process has time for segments, and Up while the node answers too.
	Working, Up bool
	// Leader is the peer that leads the node, or nil if this process does.
	Leader *message.Addr
	// Guest is set unless the peers follow this process for the node. While a node is late, none has a leader, and each is a guest.
	Guest bool
	// CatchingUp is set while the node lacks a long run of some log's batches.
	CatchingUp bool
	// Allowed is how long a reply may take on the node's link before it is late at all.
	Allowed time.Duration
}

// Each process has its own window on a node's link. A few full ones together queue for longer than
// the deadline of a probe. So a guest has only one small piece on its way there:
// a packet's worth, and another for each guestSlack that a reply is allowed. It rests if a piece is later than that by guestSlack.
const (
	guestPiece = 950
	guestSlack = 150 * time.Millisecond
)

func (l *link) pieceSize() int {
	if !l.Guest {
		return segment.PieceSize
	}
	return min(guestPiece*int(1+l.Allowed/guestSlack), segment.PieceSize)
}

func (l *link) pieceOf(id segment.ID, signed []byte, offset int) *segment.Piece {
	p := segment.PieceOf(id, signed, offset)
	p.Bytes = p.Bytes[:min(len(p.Bytes), l.pieceSize())]
	return p
}

func (l *link) crowded(took time.Duration) bool { return l.Guest && took > l.Allowed+guestSlack }

// mayDeliver reports whether the link has room for one more draft. Sealing only saves space, so while
// the link brings batches that lack a copy, it takes just enough drafts to keep up with the present.
func (l *link) mayDeliver(now steady.Time) bool {
	if l.CatchingUp && now.Sub(l.deliveredAt) < steady.Patience {
		return false
	}
	return l.Up && (!l.Guest || !slices.ContainsFunc(l.requests, func(r *request) bool { return r.to == l.node }))
}

// link is the work on one storage node's copies.
type link struct {
	Route
	node        message.Addr
	incarnation signedlog.Incarnation
	holds       []holding
	// requests await their replies. They run side by side, or each would cost a round trip.
	requests  []*request
	restUntil steady.Time
	// deliveredAt is when a draft's delivery last began.
	deliveredAt steady.Time
	// retries has the copies whose retryAt was set, in the order of that.
	retries []held

	// reviewed is the last segment of the round, or nil. Only the node's leader moves it on. ownReviewed is the
	// same for the process's own copies, which it goes round whoever leads. Both go on at reviewAt.
	reviewed, ownReviewed *item
	reviewAt              steady.Time
	// askAgainAt keeps the questions about segments that the node has lacked to a page a second.
	askAgainAt steady.Time
	// polled is the last copy that the leader has been asked about in this pass, or nil.
	polled *item
	// faultAt is when a copy was last found lost or altered, or could not be stored.
	faultAt steady.Time
}

func (l *link) led() bool { return l.Up && l.Leader == nil }

// holding is a list that the node holds, with the node's index in Plan.Holders.
type holding struct {
	list            *list
	subregion, rank int
}

// held is a segment, and one node's copy of it.
type held struct {
	*item
	*copyOf
	link *link
}

func (l *link) held(h holding, it *item) held { return held{it, &it.copies[h.rank], l} }

// newest returns at most so many of the node's copies that have the marks for their rank, as list.newest does.
func (l *link) newest(most int, wanted func(rank int) marks, below *item) (copies []held) {
	for _, h := range l.holds {
		end := len(copies) + most
		for it := range h.list.newest(wanted(h.rank), below) {
			if copies = append(copies, l.held(h, it)); len(copies) == end {
				break
			}
		}
	}
	slices.SortFunc(copies, func(a, b held) int { return segment.Compare(b.ID, a.ID) })
	return copies[:min(len(copies), most)]
}

// request is one that has been sent.
type request struct {
	to     message.Addr
	serial uint64
	sentAt steady.Time
	// item is nil for a listing, which has a page.
	item *item
	page []held
	then outcome
	// review is the copy that it checks as part of the round, if it does.
	review *copyOf
}

// outcome takes a reply, and reports whether new work is worth seeking before the next Tend.
type outcome func(steady.Time, *segment.Reply) (goOn bool)

func (c *Catalog) ask(now steady.Time, l *link, to message.Addr, it *item, q *segment.Request, then outcome) {
	q.Serial = c.Random.Uint64()
	r := &request{to: to, serial: q.Serial, sentAt: now, item: it, then: then}
	l.requests, c.awaited[r.serial] = append(l.requests, r), l
	c.Out.Send(to, &message.Message{SegmentRequest: q})
}

// withdraw returns some of a link's requests, whose replies then count for nothing.
func (c *Catalog) withdraw(l *link, which func(*request) bool) (gone []*request) {
	l.requests = slices.DeleteFunc(l.requests, func(r *request) bool {
		if !which(r) {
			return false
		}
		delete(c.awaited, r.serial)
		gone = append(gone, r)
		return true
	})
	return gone
}

// busyWith reports whether a request is about this item, or for nil, whether one is a listing.
func (l *link) busyWith(it *item) bool {
	return slices.ContainsFunc(l.requests, func(r *request) bool { return r.item == it })
}

// Tend must be called about once a second for each storage node.
func (c *Catalog) Tend(now steady.Time, node int, route Route) {
	l := c.links[node]
	if l == nil {
		return
	}
	l.Route = route
	for _, h := range l.holds {
		h.list.peers = c.Peers(h.subregion)
		c.shelve(h.subregion)
	}
	for _, r := range c.withdraw(l, func(r *request) bool {
		return now.Sub(r.sentAt) > steady.Timeout || r.to != l.node && !slices.Contains(c.peersFor(r.item), r.to)
	}) {
		if c.missed(r); r.to != l.node {
			r.then(now, new(segment.Reply)) // a silent peer is as good as one that lacks the segment
		}
	}
	c.step(now, l)
	c.poll(l)
}

// Reconnected forgets the requests that a broken link may have lost. The node is asked nothing until Tend says that it is up.
func (c *Catalog) Reconnected(node int) {
	if l := c.links[node]; l != nil {
		l.Up = false
		for _, r := range c.withdraw(l, func(r *request) bool { return r.to == l.node }) {
			c.missed(r)
		}
	}
}

// PeerReconnected forgets the requests that a broken link to a peer may have lost, so that the next Tend asks again.
func (c *Catalog) PeerReconnected(peer message.Addr) {
	for _, l := range c.links {
		for _, r := range c.withdraw(l, func(r *request) bool { return r.to == peer }) {
			r.item.fetchAt = 0
		}
	}
}

// Restarted forgets what a node has shown, since its disk may be another one.
func (c *Catalog) Restarted(node int, incarnation signedlog.Incarnation) {
	c.Reconnected(node)
	if l := c.links[node]; l != nil {
		l.incarnation = incarnation
		for _, h := range l.holds {
			h.list.forget(h.rank)
		}
	}
}

// Take handles a reply from a peer, or from a node, which may be captured.
func (c *Catalog) Take(now steady.Time, from message.Addr, reply *segment.Reply) {
	l := c.awaited[reply.Serial]
	if l == nil {
		return
	}
	for _, r := range c.withdraw(l, func(r *request) bool { return r.serial == reply.Serial && r.to == from }) {
		// Expiry deletes a copy and never alters one, so no doubt about the time excuses this.
		if reply.Altered && from == l.node && r.item != nil && !r.item.lost() {
			c.blame(now, l)
		}
		goOn := r.then(now, reply)
		if r.review != nil {
			c.shareReview(held{r.item, r.review, l})
		}
		for waiting := c.turns.next(now); waiting != nil; waiting = c.turns.next(now) {
			c.step(now, waiting)
		}
		if goOn {
			c.step(now, l)
		}
	}
}

func (c *Catalog) blame(now steady.Time, l *link) {
	l.faultAt = now
	c.Faulted(l.node.Index)
}

// FaultAt returns when a node's copy was last found lost or altered, or could not be stored, or 0.
func (c *Catalog) FaultAt(node int) steady.Time {
	if l := c.links[node]; l != nil {
		return l.faultAt
	}
	return 0
}

// need is what a copy calls for. The most pressing come first.
type need uint8

const (
	delivery need = iota // of a draft
	listing
	fetching
	refilling
	// Evidence is large, and on a backhaul it can take minutes.
	refillingEvidence
	fetchingEvidence
	seeking // among the peers, since the node is not known to have it
	firstCheck
	seekingLost
	nothing
)

// transferFor returns what a copy calls for, apart from a delivery or a listing.
func (it *item) transferFor(c copyOf) need {
	switch {
	case it.stage == drafted:
	case it.stage == unread:
		return it.fetchFor(c)
	case c.state == lacking && it.Evidence:
		return refillingEvidence
	case c.state == lacking:
		return refilling
	case c.state == listed:
		return firstCheck
	}
	return nothing
}

func (it *item) fetchFor(c copyOf) need {
	switch {
	case c.retryAt != 0:
		return nothing
	case c.state < listed && it.lost():
		return seekingLost
	case c.state < listed:
		return seeking
	case it.Evidence:
		return fetchingEvidence
	}
	return fetching
}

// allows reports whether a need of some of a node's copies can be met now.
func (c *Catalog) allows(now steady.Time, l *link, h holding, n need) bool {
	switch n {
	case delivery:
		return l.mayDeliver(now)
	case listing:
		return l.led() && !l.busyWith(nil)
	case fetching, fetchingEvidence:
		return l.led() || len(h.list.peers) > 0
	case seeking, seekingLost:
		return len(h.list.peers) > 0
	case firstCheck:
		return l.led() && c.firstChecks.Left(now)
	default:
		return l.led()
	}
}

// obtainable reports whether it falls to this process to fetch the copy across the link.
func (h held) obtainable() bool { return h.link.led() && h.state >= listed }

// step begins as much work as there is room for. The round of reviews gets what is left, since on a long link it could fill all of that for good.
func (c *Catalog) step(now steady.Time, l *link) {
	if !l.Working || now < l.restUntil {
		return
	}
	c.resumeRetries(now, l)
	c.meetNeeds(now, l)
	c.review(now, l)
}

// needed counts the requests that are no part of the round of reviews.
func (l *link) needed() (count int) {
	for _, r := range l.requests {
		if r.review == nil {
			count++
		}
	}
	return count
}

// meetNeeds keeps half of the room for drafts, which sealing waits for.
func (c *Catalog) meetNeeds(now steady.Time, l *link) {
	for len(l.requests) < segment.MaxAtOnce {
		h, most := c.mostPressing(now, l)
		if most == delivery {
			l.deliveredAt = now
		}
		switch {
		case most == nothing, most != delivery && l.needed() >= segment.MaxAtOnce/2:
			return
		case most == listing:
			c.listCopies(now, l)
		case h.stage == unread && !c.turns.take(now, l):
			return
		case h.stage == unread:
			h.fetchAt = now.Add(steady.Patience) // a node that is slow on purpose holds the segment up only for so long
			c.fetch(now, h, c.peersFor(h.item), nil)
		case h.state == lacking && h.Size <= l.pieceSize():
			c.refill(now, h)
		case most == firstCheck:
			c.firstChecks.Spend(now, 1)
			fallthrough
		default:
			c.check(now, h, nil)
		}
	}
}

func (c *Catalog) resumeRetries(now steady.Time, l *link) {
	for ; len(l.retries) > 0 && l.retries[0].retryAt <= now; l.retries = l.retries[1:] {
		l.retries[0].retryAt = 0
		c.mark(l.retries[0].item)
	}
}

// mostPressing returns the newest copy with the greatest need that no request is about.
func (c *Catalog) mostPressing(now steady.Time, l *link) (newest held, most need) {
	free := func(it *item) bool {
		return (most == listing || it.stage != unread || now >= it.fetchAt) && !l.busyWith(it)
	}
	for ; most < nothing; most++ {
		for _, h := range l.holds {
			if h.list.marks&most.of(h.rank) == 0 || !c.allows(now, l, h, most) {
				continue
			}
			if it := first(h.list.newest(most.of(h.rank), nil), free); it != nil && (newest.item == nil || it.ID.Last > newest.ID.Last) {
				newest = l.held(h, it)
			}
		}
		if newest.item != nil {
			break
		}
	}
	return newest, most
}
