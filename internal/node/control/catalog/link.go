package catalog

import (
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

const (
	// patience ends the wait for a reply, and is the rest after a failure.
	patience = 5 * time.Second
	// A copy that a node has only listed is checked soon. After that each node is asked
	// about one copy at a time, often enough to go round them all in twice the sealing age.
	firstChecksPerSecond = 40
	fastestReview        = 50 * time.Millisecond
	slowestReview        = 10 * time.Second
)

// link is the work with one storage node. It has one request out at a time.
type link struct {
	node  int
	holds []holding
	up    bool
	// portion sizes the pieces, since they share the link with probes.
	portion catchup.Portion
	// restUntil follows a failure.
	restUntil roster.Time
	// settled is set while the node has proven all its copies, and the process has read them.
	settled bool

	// task is nil while the link is idle. Its request has the serial awaited, or waits to be sent if that is 0.
	task    task
	awaited uint64
	sentAt  roster.Time
	// sent is about the bytes of the request.
	sent int

	// reviewed is the last segment of the round, or nil. The round goes on at reviewAt.
	reviewed *item
	reviewAt roster.Time
	// faultAt is when a copy was last found lost or altered, or could not be stored.
	faultAt roster.Time
	// failedPuts counts those since the last that worked.
	failedPuts int
}

func (l *link) rest(now roster.Time) { l.portion, l.restUntil = catchup.Portion{}, now.Add(patience) }

// holding is a list of which the node is the holder with some place.
type holding struct {
	list  *list
	place int
}

// held is a segment, and the state of one node's copy.
type held struct {
	*item
	state *copyState
}

// A task is one job on a link, in one or more requests.
type task interface {
	// request returns the next one, which should move about so many bytes.
	request(bytes int) *segment.Request
	// take returns the task that follows the reply, if any.
	take(now roster.Time, reply *segment.Reply) task
}

// copies yields all that the node should hold.
func (l *link) copies(yield func(held) bool) {
	for _, h := range l.holds {
		for _, it := range h.list.items {
			if !yield(held{it, &it.copies[h.place]}) {
				return
			}
		}
	}
}

// Tend is due about once a second for each storage node.
func (c *Catalog) Tend(now roster.Time, node int, up bool) {
	l := c.links[node]
	if l == nil {
		return
	}
	l.up = up
	if l.awaited != 0 && now.Sub(l.sentAt) > patience {
		l.task, l.awaited = nil, 0
		l.rest(now)
	}
	c.step(now, l)
}

// Restarted forgets what a node has shown, since its disk may be another one.
func (c *Catalog) Restarted(node int) {
	if l := c.links[node]; l != nil {
		l.task, l.awaited, l.failedPuts, l.settled = nil, 0, 0, false
		for h := range l.copies {
			*h.state = unasked
		}
	}
}

// Take handles a reply from a node, which may be captured.
func (c *Catalog) Take(now roster.Time, node int, reply *segment.Reply) {
	l := c.links[node]
	if l == nil || l.awaited == 0 || reply.Serial != l.awaited {
		return
	}
	_, synced := l.task.(*check) // its reply waits for the disk, and says little of the link
	if !synced {
		l.portion.Took(now.Sub(l.sentAt), l.sent+len(reply.Bytes))
	}
	l.awaited = 0
	l.task = l.task.take(now, reply)
	for waiting := c.turns.next(now); waiting != nil; waiting = c.turns.next(now) {
		c.step(now, waiting)
	}
	c.step(now, l)
}

// FaultAt returns when a node's copy was last found lost or altered, or could not be stored, or 0.
func (c *Catalog) FaultAt(node int) roster.Time {
	if l := c.links[node]; l != nil {
		return l.faultAt
	}
	return 0
}

func (c *Catalog) step(now roster.Time, l *link) {
	if !l.up || l.awaited != 0 || now < l.restUntil {
		return
	}
	if l.task == nil {
		l.task = c.choose(now, l)
	}
	if l.task != nil {
		l.awaited, l.sentAt = c.Dice.Uint64()|1, now
		q := l.task.request(l.portion.Bytes())
		q.Serial, l.sent = l.awaited, len(q.List)*idSize
		if q.Put != nil {
			l.sent = len(q.Put.Bytes)
		}
		c.Send(l.node, q)
	}
}

func (l *link) newestOf(wanted func(held) bool) (held, bool) { return l.firstOf(false, wanted) }

// firstOf returns the oldest, or else the newest, of the copies that are wanted, if any.
func (l *link) firstOf(oldest bool, wanted func(held) bool) (first held, found bool) {
	for h := range l.copies {
		if wanted(h) && (!found || (h.ID.Last < first.ID.Last) == oldest) {
			first, found = h, true
		}
	}
	return first, found
}

// choose returns the link's most pressing task, or nil.
func (c *Catalog) choose(now roster.Time, l *link) task {
	if !l.settled {
		_, unsettled := l.newestOf(func(h held) bool { return h.stage == unread || *h.state != proven })
		l.settled = !unsettled
	}
	if l.settled {
		return c.review(now, l)
	}
	if listing := c.newListing(l); listing != nil {
		return listing
	}
	// A node that is slow on purpose holds a segment up only for so long.
	fetchable := func(h held) bool { return h.stage == unread && *h.state >= listed && now.Sub(h.fetchedAt) > patience }
	if h, found := l.newestOf(fetchable); found {
		if !c.turns.take(now, l) {
			return nil
		}
		h.fetchedAt = now
		return &fetch{Catalog: c, link: l, held: h}
	}
	if h, found := l.firstOf(c.OldestFirst, func(h held) bool { return h.stage != unread && *h.state == lacking }); found {
		return c.newCheck(l, h) // the other replica may have repaired it
	}
	h, found := l.newestOf(func(h held) bool { return h.stage != unread && *h.state == listed })
	if found && c.firstChecks.Take(now, 1) {
		return c.newCheck(l, h)
	}
	return c.review(now, l)
}

// review goes on with the round of all the node's copies. It goes back in time,
// so that new segments cannot keep it from ending.
func (c *Catalog) review(now roster.Time, l *link) task {
	if now < l.reviewAt {
		return nil
	}
	var next held
	count := time.Duration(1)
	for h := range l.copies {
		count++
		switch {
		case h.stage == unread && *h.state == lacking:
			*h.state = unasked // another process may have repaired it
		case h.stage == read && (l.reviewed == nil || segment.Compare(h.ID, l.reviewed.ID) < 0) && (next.item == nil || segment.Compare(h.ID, next.ID) > 0):
			next = h
		}
	}
	// Tend comes only so often, so what it has overslept is made up for.
	l.reviewAt = max(l.reviewAt, now.Add(-time.Second)).Add(max(fastestReview, min(2*c.Plan.SealAfter/count, slowestReview)))
	l.reviewed = next.item
	if next.item == nil {
		return nil
	}
	return c.newCheck(l, next)
}
