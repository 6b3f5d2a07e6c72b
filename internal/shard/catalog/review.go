package catalog

import (
	"time"

	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/steady"
)

// A copy that a node has only listed is checked soon, at checksPerSecond in all. After that each node is
// asked about one copy at a time, often enough to go round them all in twice the sealing age, but at half that pace at most.
// The pace is that for mostReviewed copies if there are more, so that a long past makes the round longer and no dearer.
const checksPerSecond, mostReviewed = 40, 3600

// review goes on with the round of all the node's copies. It goes back in time, so that new segments
// cannot keep it from ending. A process that does not lead the node looks only at its own copies.
func (c *Catalog) review(now steady.Time, l *link) {
	for now >= l.reviewAt && len(l.requests) < segment.MaxAtOnce {
		last := l.ownReviewed
		if l.led() {
			last = l.reviewed
		}
		var next held
		if found := l.newest(1, func(int) marks { return isRead }, last); len(found) > 0 {
			next = found[0]
		}
		count := time.Duration(1)
		for _, h := range l.holds {
			count += time.Duration(h.list.length)
		}
		count += count / 2 // room for those that a backlog adds meanwhile, and for the link's rests
		l.askAgain(now)
		// Tend is called only once a second, so up to a second of missed reviews is made up.
		l.reviewAt = max(l.reviewAt, now.Add(-time.Second)).Add(max(2*time.Second/checksPerSecond, min(2*c.Plan.InForce().SealAfter/min(count, mostReviewed), steady.Stall)))
		if l.ownReviewed = next.item; l.led() {
			l.reviewed = next.item
		}
		switch {
		case next.item == nil:
		case !l.led():
			c.own(next.item)
		case !l.busyWith(next.item):
			c.check(now, next, nil)
			l.requests[len(l.requests)-1].review = next.copyOf
		}
	}
}

// askAgain has the node asked once more about the unread segments that it lacked, since a copy may have turned up.
func (l *link) askAgain(now steady.Time) {
	if !l.led() || now < l.askAgainAt {
		return
	}
	l.askAgainAt = now
	for _, h := range l.holds {
		for it := range h.list.oldest(unsupplied.of(h.rank)) {
			it.copies[h.rank].state, l.askAgainAt = unasked, l.askAgainAt.Add(time.Second/segment.MaxListed)
			h.list.mark(it)
		}
	}
}

// missed takes a request that will have no reply. A copy whose turn it was is checked as soon as a listed one.
func (c *Catalog) missed(r *request) {
	if r.review != nil && r.review.state == proven {
		r.review.state = listed
		c.mark(r.item)
	}
}
