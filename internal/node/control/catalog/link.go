package catalog

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/steady"
)

const (
	// patience is the rest after a failure. The wait for a reply ends after replyTimeout, which outlasts a link's queue.
	patience     = 5 * time.Second
	replyTimeout = 4 * patience
	// A copy that a node has only listed is checked soon. After that each node is asked
	// about one copy at a time, often enough to go round them all in twice the sealing age.
	firstChecksPerSecond = 40
	fastestReview        = 50 * time.Millisecond
	slowestReview        = 10 * time.Second
)

// link is the work with one storage node.
type link struct {
	node  int
	holds []holding
	up    bool
	// window is the tasks under way.
	window window
	// restUntil is when requests may start again after a failure.
	restUntil roster.Time
	// settled is set while the node has proven all its copies, and the process has read them.
	settled bool

	// reviewed is the last segment of the round, or nil. The round goes on at reviewAt.
	reviewed *item
	reviewAt roster.Time
	// faultAt is when a copy was last found lost or altered, or could not be stored.
	faultAt roster.Time
	// failedPuts counts the puts that have failed since the last that worked.
	failedPuts int
}

// rest gives up all that is under way.
func (l *link) rest(now roster.Time) { l.window, l.restUntil = window{}, now.Add(patience) }

// holding is a list that the node holds, with the node's index in Plan.Holders.
type holding struct {
	list *list
	rank int
}

// held is a segment, and the state of one node's copy.
type held struct {
	*item
	state *copyState
	rank  int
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
			if !yield(held{it, &it.copies[h.rank], h.rank}) {
				return
			}
		}
	}
}

// Tend must be called about once a second for each storage node.
func (c *Catalog) Tend(now roster.Time, node int, up bool) {
	l := c.links[node]
	if l == nil {
		return
	}
	l.up = up
	if l.window.overdue(now, replyTimeout) {
		l.rest(now)
	}
	c.step(now, l)
}

// Restarted forgets what a node has shown, since its disk may be another one.
func (c *Catalog) Restarted(node int) {
	if l := c.links[node]; l != nil {
		l.window.jobs, l.failedPuts, l.settled = nil, 0, false
		for h := range l.copies {
			*h.state = unasked
		}
	}
}

// Take handles a reply from a node, which may be captured.
func (c *Catalog) Take(now roster.Time, node int, reply *segment.Reply) {
	l := c.links[node]
	if l == nil || reply.Serial == 0 {
		return
	}
	j := l.window.find(reply.Serial)
	if j == nil {
		return
	}
	l.window.take(now, j, reply)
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

// step sends as many requests as there is room for.
func (c *Catalog) step(now roster.Time, l *link) {
	for w := &l.window; l.up && now >= l.restUntil; {
		j := c.next(now, l)
		if j == nil {
			return
		}
		c.Send(l.node, w.send(now, j, c.Random.Uint64()|1))
	}
}

// next returns the job that goes next, or nil. Tasks that have begun come before new ones, except that
// fetching evidence gives way to all that brings a node its copies: on a backhaul it can take minutes.
func (c *Catalog) next(now roster.Time, l *link) *job {
	w := &l.window
	if j := w.waiting(false); j != nil {
		return j
	}
	j := c.choose(now, l)
	if j == nil {
		if begun := w.waiting(true); begun != nil {
			return begun
		}
		j = c.chooseAtLeisure(now, l)
	}
	if j != nil {
		w.jobs = append(w.jobs, j)
	}
	return j
}

// idle returns the wanted copies that no task is about.
func (l *link) idle(wanted func(held) bool) (all []held) {
	for h := range l.copies {
		if wanted(h) && !l.window.busyWith(h.item) {
			all = append(all, h)
		}
	}
	return all
}

// firstOf returns the most pressing of the wanted copies that no task is about, if any.
func (l *link) firstOf(wanted func(held) bool) (first held, found bool) {
	for h := range l.copies {
		if wanted(h) && (!found || !first.precedes(h.item)) && !l.window.busyWith(h.item) {
			first, found = h, true
		}
	}
	return first, found
}

// precedes puts readings before evidence, and then the newer first.
func (it *item) precedes(other *item) bool {
	if it.Evidence != other.Evidence {
		return other.Evidence
	}
	return it.ID.Last > other.ID.Last
}

// allProven reports whether the link can count as settled.
func (l *link) allProven() bool {
	for h := range l.copies {
		if h.stage == unread || *h.state != proven {
			return false
		}
	}
	return true
}

// choose returns the link's most pressing new task, or nil.
func (c *Catalog) choose(now roster.Time, l *link) *job {
	l.settled = l.settled || l.allProven()
	if l.window.full() {
		return nil
	}
	// The round goes on whatever else there is to do, but then one copy at a time.
	if l.settled || !l.window.busyWith(l.reviewed) {
		if j := c.review(now, l); j != nil || l.settled {
			return j
		}
	}
	if h, found := l.firstOf(func(h held) bool { return h.stage == drafted && *h.state <= lacking }); found {
		return &job{task: c.newPut(l, h), item: h.item}
	}
	if unasked := l.idle(func(h held) bool { return *h.state == unasked }); len(unasked) > 0 && !l.window.busyWith(nil) {
		return &job{task: c.newListing(unasked)}
	}
	if h, found := l.toFetch(now); found && !h.Evidence {
		return c.beginFetch(now, l, h)
	}
	// Several processes refill an empty node. Each goes in an order of its own, readings first, and looks before it sends.
	if lost := l.idle(func(h held) bool { return h.stage == read && *h.state == lacking }); len(lost) > 0 {
		if slices.ContainsFunc(lost, func(h held) bool { return !h.Evidence }) {
			lost = slices.DeleteFunc(lost, func(h held) bool { return h.Evidence })
		}
		h := lost[rand.New(c.Random).IntN(len(lost))]
		return &job{task: c.newCheck(l, h), item: h.item}
	}
	return nil
}

// chooseAtLeisure returns a new task that can wait for those of choose, or nil.
func (c *Catalog) chooseAtLeisure(now roster.Time, l *link) *job {
	if l.settled || l.window.halfFull() {
		return nil
	}
	if h, found := l.toFetch(now); found {
		return c.beginFetch(now, l, h)
	}
	h, found := l.firstOf(func(h held) bool { return h.stage != unread && *h.state == listed })
	if found && c.firstChecks.Take(steady.Time(now), 1) {
		return &job{task: c.newCheck(l, h), item: h.item}
	}
	return nil
}

// toFetch returns the most pressing segment that can be had from the node. One that is slow on purpose holds it up only for so long.
func (l *link) toFetch(now roster.Time) (_ held, found bool) {
	return l.firstOf(func(h held) bool { return h.stage == unread && *h.state >= listed && now.Sub(h.fetchedAt) > patience })
}

// beginFetch returns nil if the link must wait for a turn.
func (c *Catalog) beginFetch(now roster.Time, l *link, h held) *job {
	if !c.turns.take(now, l) {
		return nil
	}
	h.fetchedAt = now
	return &job{task: &fetch{catalog: c, link: l, held: h}, item: h.item, yields: h.Evidence}
}

// review goes on with the round of all the node's copies. It goes back in time,
// so that new segments cannot keep it from ending.
func (c *Catalog) review(now roster.Time, l *link) *job {
	if now < l.reviewAt {
		return nil
	}
	var next held
	count := time.Duration(1)
	for h := range l.copies {
		count++
		switch {
		case h.stage == unread && *h.state == lacking && now >= h.askAgain[h.rank]:
			*h.state = unasked // another process may have repaired it
		case h.stage == read && (l.reviewed == nil || segment.Compare(h.ID, l.reviewed.ID) < 0) && (next.item == nil || segment.Compare(h.ID, next.ID) > 0):
			next = h
		}
	}
	// Tend is called only once a second, so up to a second of missed reviews is made up.
	l.reviewAt = max(l.reviewAt, now.Add(-time.Second)).Add(max(fastestReview, min(2*c.Plan.SealAfter/count, slowestReview)))
	l.reviewed = next.item
	if next.item == nil || l.window.busyWith(next.item) {
		return nil
	}
	return &job{task: c.newCheck(l, next), item: next.item}
}
