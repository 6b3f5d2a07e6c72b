package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
)

const (
	// storageTrips is how many round trips to its storage nodes a shard may take, beyond a request's patience.
	storageTrips = 3
	// A second replica is asked once the first lags by twice as much as it, and by worthAskingLag more.
	worthAskingLag = 40 * time.Millisecond
	// deadlineSlack is how long a reply may take beyond the wait for a dead storage node.
	deadlineSlack = 25 * time.Millisecond
)

// leg is one shard's share of a request.
type leg struct {
	flight *flight
	body   []byte
	// replicas are the shard's, in the order of preference. asked are those that have been given the question.
	replicas, asked []*replica
	// attempts are the questions that are under way.
	attempts []*attempt
	// reply is the best so far, and answered counts the replicas that have given one.
	reply    Reply
	answered int
	// answeredAfter is how long after the request left the first came, and answeredTrip is that replica's round trip to storage.
	answeredAfter, answeredTrip time.Duration
	// raced says that a second replica has been asked only because the first straggles.
	raced, settled bool
}

// attempt is a leg's question to one replica.
type attempt struct {
	number  uint64
	leg     *leg
	replica *replica
	// head is nil until it has come. body has the pieces so far.
	head *message.Head
	body []byte
}

// advance asks a further replica if that is called for, and ends the leg if there is nothing left to wait for.
func (c *Core) advance(now steady.Time, l *leg) {
	if l.settled {
		return
	}
	for _, r := range l.replicas {
		if r.contact != broken && r.pulse.Rank != message.Asleep {
			c.watch(now, r, l.watchEvery(now))
		}
	}
	if c.isOverdue(now, l) {
		if l.reply.Outcome == Unreached {
			l.reply.Outcome = Late
		}
		c.settle(now, l)
		return
	}
	if next := l.nextReplica(now); next != nil && c.callsFor(now, l, next) {
		c.ask(now, l, next)
	} else if next != nil && l.mayRace(now, next) {
		l.beginRace(now)
		c.ask(now, l, next)
	}
	if len(l.attempts) == 0 {
		c.settle(now, l)
	}
}

// nextReplica returns the best that is still worth asking, or nil.
func (l *leg) nextReplica(now steady.Time) (best *replica) {
	for _, r := range l.replicas {
		switch {
		case slices.Contains(l.asked, r), !r.mayBeAsked():
		case l.reply.Outcome == Answered && r.pulse.Rank > l.reply.Head.Rank:
		case best == nil, r.betterThan(best, now):
			best = r
		}
	}
	return best
}

// callsFor reports whether a replica should be asked now, beside those that are being waited for.
func (c *Core) callsFor(now steady.Time, l *leg, next *replica) bool {
	if len(l.attempts) == 0 {
		return true
	}
	last := l.attempts[len(l.attempts)-1]
	switch {
	case next.rank() == message.Silent:
		return false
	case next.rank() <= last.replica.rank() && next.quickerThan(last.replica, now, worthAskingLag):
		return true
	case next.rank() <= message.CutOff && next.quickerThan(last.replica, now, c.Deadline/2):
		return true // a pulse that is so late may no longer be true
	case last.head != nil, next.pulse.Load == message.Overloaded:
		return false // asking twice would only add to the load that makes replies late
	case c.isSlowAlike(now, l):
		return false
	}
	// By now the first has had time to wait out a dead storage node, and to do its share of the work for which the patience allows.
	work := max(0, l.flight.request.Patience-silentAfterDeadlines*c.Deadline) / time.Duration(len(l.flight.legs))
	return now.Sub(l.flight.sentAt) >= c.Deadline+deadlineSlack+last.replica.delay+storageTrips*l.roundTrip()+work
}

func (c *Core) patienceOf(l *leg) time.Duration {
	patience := l.flight.request.Patience
	if patience < c.Deadline {
		return patience
	}
	var delay time.Duration
	for _, a := range l.attempts {
		delay = max(delay, a.replica.delay)
	}
	return patience + delay + storageTrips*l.roundTrip()
}

func (l *leg) roundTrip() (longest time.Duration) {
	for _, r := range l.replicas {
		longest = max(longest, r.pulse.RoundTrip)
	}
	return longest
}

// isOverdue reports whether the leg has waited for long enough. A reply that has begun to arrive is waited for, for as long as
// its replica is heard, unless the request has a limit.
func (c *Core) isOverdue(now steady.Time, l *leg) bool {
	if limit := l.flight.request.Limit; limit > 0 && len(l.attempts) > 0 && now.Sub(l.flight.sentAt) >= limit {
		return true
	}
	if len(l.attempts) == 0 || slices.ContainsFunc(l.attempts, func(a *attempt) bool { return a.head != nil }) {
		return false
	}
	patience := c.patienceOf(l)
	if l.reply.Outcome == Answered && !l.mayGainMuch() {
		// A second opinion gets as long as the first took, or as a dead storage node would take the first replica.
		patience = l.answeredAfter + max(l.answeredAfter, c.Deadline+storageTrips*l.answeredTrip) + deadlineSlack
	}
	return now.Sub(l.flight.sentAt) >= patience
}

// mayGainMuch reports whether the reply so far is of little use, and a replica that is being waited for is not cut off itself.
func (l *leg) mayGainMuch() bool {
	head := &l.reply.Head
	ofLittleUse := head.Rank >= message.CutOff || head.Doubts&api.MayLackRecords != 0
	return ofLittleUse && slices.ContainsFunc(l.attempts, func(a *attempt) bool { return a.replica.rank() < message.CutOff })
}

func (c *Core) ask(now steady.Time, l *leg, r *replica) {
	c.lastNumber++
	a := &attempt{number: c.lastNumber, leg: l, replica: r}
	c.attempts[a.number] = a
	l.attempts, l.asked = append(l.attempts, a), append(l.asked, r)
	r.open++
	c.watch(now, r, l.watchEvery(now))
	request := l.flight.request
	question := &message.Question{Number: a.number, Kind: request.Kind, Body: l.body, Client: request.Client, Waited: now.Sub(l.flight.sentAt)}
	c.Links.Send(r.index, &message.Down{Question: question})
}

// forget ends an attempt at this end.
func (c *Core) forget(a *attempt) {
	delete(c.attempts, a.number)
	a.replica.open--
	a.leg.attempts = slices.DeleteFunc(a.leg.attempts, func(other *attempt) bool { return other == a })
}

// drop ends an attempt at both ends.
func (c *Core) drop(a *attempt) {
	c.forget(a)
	if a.replica.contact != broken {
		c.Links.Send(a.replica.index, &message.Down{Drop: a.number})
	}
}

// abandon stops waiting for a replica that is broken or silent.
func (c *Core) abandon(now steady.Time, r *replica) {
	var lost []*attempt
	for _, a := range c.attempts {
		if a.replica == r {
			lost = append(lost, a)
		}
	}
	slices.SortFunc(lost, func(a, b *attempt) int { return cmp.Compare(a.number, b.number) })
	for _, a := range lost {
		c.drop(a)
	}
	for _, a := range lost {
		c.advance(now, a.leg)
	}
}

func (c *Core) takeHead(now steady.Time, head *message.Head) {
	a := c.attempts[head.Number]
	if a == nil {
		return
	}
	for _, t := range a.leg.flight.tickets {
		if t.deliver != nil && t.arriving != nil {
			t.arriving(head.Size)
		}
	}
	a.head, a.body = head, head.Body
	if len(a.body) < head.Size {
		a.body = slices.Grow(a.body, head.Size)
		return
	}
	c.takeReply(now, a)
}

func (c *Core) takePiece(now steady.Time, piece *message.Piece) {
	a := c.attempts[piece.Number]
	if a == nil || a.head == nil {
		return
	}
	a.body = append(a.body, piece.Bytes...)
	if len(a.body) >= a.head.Size {
		c.takeReply(now, a)
	}
}

// takeReply keeps a whole reply if it is the best so far. Unless its replica doubts it, the leg is done.
func (c *Core) takeReply(now steady.Time, a *attempt) {
	c.forget(a)
	l, best := a.leg, &a.leg.reply
	if l.answered++; l.answered == 1 {
		l.endRace(now, a.replica)
		l.answeredAfter, l.answeredTrip = now.Sub(l.flight.sentAt), a.replica.pulse.RoundTrip
	}
	if l.answered == 1 || cmp.Or(cmp.Compare(a.head.Rank, best.Head.Rank), cmp.Compare(a.head.Doubts, best.Head.Doubts)) < 0 {
		best.Outcome, best.Problem = Answered, nil
		best.Control, best.Head, best.Body = a.replica.index, *a.head, a.body
	}
	if a.head.Rank < message.Behind {
		c.settle(now, l)
	} else {
		c.advance(now, l)
	}
}

// takeRefusal keeps the refusal that says most: one of the question itself, or else one for overload.
func (c *Core) takeRefusal(now steady.Time, refusal *message.Refusal) {
	a := c.attempts[refusal.Number]
	if a == nil || refusal.Problem == nil {
		return
	}
	c.forget(a)
	l, why := a.leg, refusal.Problem
	switch {
	case why.Status == http.StatusBadRequest: // no replica would take it
		l.reply.Outcome, l.reply.Problem = Refused, why
		c.settle(now, l)
		return
	case l.reply.Outcome == Answered:
	case l.reply.Outcome == Refused && l.reply.Problem.Type == api.OverloadProblem:
	case why.Status == http.StatusUnprocessableEntity && now.Sub(l.flight.sentAt) > query.LongestJourney:
		// The replica cannot tell a slow clock from a slow journey, but the gateway can.
		l.reply.Outcome = max(l.reply.Outcome, Late)
	default:
		l.reply.Outcome, l.reply.Problem = Refused, why
	}
	c.advance(now, l)
}

// settle ends a leg with the best that it has.
func (c *Core) settle(now steady.Time, l *leg) {
	for len(l.attempts) > 0 {
		c.drop(l.attempts[0])
	}
	l.settled = true
	l.reply.RoundTrip, l.reply.Took = l.roundTrip(), now.Sub(l.flight.sentAt)
	awake, inTouch := 0, 0
	for _, r := range l.replicas {
		if r.pulse.Rank != message.Asleep {
			awake++
		}
		if r.pulse.Rank != message.Asleep && r.contact == answering && c.isNoFaultOfLink(l, r) {
			inTouch++
		}
		if r.contact == answering && r.pulse.Load == message.Overloaded {
			l.reply.Overloaded = true
		}
	}
	l.reply.MissedReplica = l.reply.Outcome == Answered && l.reply.Head.Rank >= message.Behind && l.answered < awake
	if inTouch == awake {
		l.reply.MissedReplica = false // it was too slow, and would have been so for any other gateway
	}
	if l.flight.noteSettled(now); l.flight.unsettled == 0 {
		c.land(now, l.flight)
	}
}

// isNoFaultOfLink reports whether a replica that answers its pulses would have given another gateway no better reply. Its
// client would otherwise ask every gateway in turn, and each of them every shard. That is worth it only for a narrow request.
func (c *Core) isNoFaultOfLink(l *leg, r *replica) bool {
	return l.flight.request.Limit > 0 || l.flight.isWide() && r.delay < c.Deadline/2
}
