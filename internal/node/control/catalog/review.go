package catalog

import (
	"time"

	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/steady"
)

// A copy that a node has only listed is checked soon, at checksPerSecond in all. After that each node is
// asked about one copy at a time, often enough to go round them all in twice the sealing age, but at half that pace at most.
const checksPerSecond = 40

// review goes on with the round of all the node's copies. It goes back in time, so that new segments
// cannot keep it from ending. A process that does not lead the node looks only at its own copies.
func (c *Catalog) review(now steady.Time, l *link) {
	for now >= l.reviewAt && len(l.requests) < segment.MaxAtOnce {
		last := l.ownReviewed
		if l.led() {
			last = l.reviewed
		}
		var next held
		count := time.Duration(1)
		for h := range l.copies {
			count++
			switch {
			case h.stage == unread && h.state == lacking && l.led():
				h.state = unasked // a copy may have turned up
			case h.stage == read && (last == nil || segment.Compare(h.ID, last.ID) < 0) && (next.item == nil || segment.Compare(h.ID, next.ID) > 0):
				next = h
			}
		}
		// Tend is called only once a second, so up to a second of missed reviews is made up.
		l.reviewAt = max(l.reviewAt, now.Add(-time.Second)).Add(max(2*time.Second/checksPerSecond, min(2*c.Plan.SealAfter/count, steady.Stall)))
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

// missed takes a request that will have no reply. A copy whose turn it was is checked as soon as a listed one.
func (l *link) missed(r *request) {
	if r.review != nil && r.review.state == proven {
		r.review.state, l.settled = listed, false
	}
}
