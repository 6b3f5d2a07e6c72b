package gateway

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Request is one question for each of some shards.
type Request struct {
	Kind   string
	Client message.Client
	Shares []Share
	// Patience is how long a shard may take to begin its reply. One that is long enough to wait for storage nodes grows by their round trips.
	Patience time.Duration
	// Limit, unless it is 0, is how long the request may take in all. A shard whose reply is not whole by then is Late.
	Limit time.Duration
	// Shape, unless it is empty, lets requests of the same shape and priority that wait together be sent as one: that with the latest Dated.
	Shape string
	Dated roster.Time
	// Arriving, if set, is told the length of each reply as that begins to come, so that its memory can be charged. It must not call back into the core.
	Arriving func(bytes int)
	// Terms is the caller's own. It comes back in the Result, and so tells a caller whose request was sent.
	Terms any
}

// Share is what one shard is asked.
type Share struct {
	Shard int
	Body  []byte
}

// Result has a reply for each share of the request that was sent. Several callers may be given the same one, so none may change it.
type Result struct {
	*Request
	Replies []Reply
}

// Outcome says how asking a shard has ended.
type Outcome uint8

// The outcomes.
const (
	// Unreached says that no replica could be reached, or that they have stopped answering.
	Unreached Outcome = iota
	// Late says that a replica is alive, but has not replied within the request's patience.
	Late
	// Refused says that no replica has replied, and one has said why.
	Refused
	// Answered says that there is a reply.
	Answered
)

// Reply is the best that a shard's replicas have given.
type Reply struct {
	Shard   int
	Outcome Outcome
	// Control, Head and Body are set if it is Answered.
	Control int
	Head    message.Head
	Body    []byte
	// Problem is set if it is Refused.
	Problem *api.Problem
	// MissedReplica says that a replica which could have given a better reply gave none.
	MissedReplica bool
	// Overloaded says that a replica has just refused some question for overload.
	Overloaded bool
	// RoundTrip is the shard's longest to a storage node. Took is how long it was waited for, while this process ran.
	RoundTrip, Took time.Duration
}

// Ticket stands for a request until it has ended.
type Ticket struct {
	flight *flight
	// deliver is nil once the ticket has been cancelled.
	deliver  func(*Result)
	arriving func(bytes int)
}

// flight is a request, and all the callers who share it.
type flight struct {
	request *Request
	tickets []*Ticket
	// lane is nil for a request without a shape.
	lane *lane
	// sentAt and legs are set when it leaves.
	sentAt steady.Time
	legs   []*leg
	// unsettled counts the legs that have yet to end.
	unsettled int
	// stragglesAt is when those count as slow: see race.go. It is 0 until half have ended.
	stragglesAt steady.Time
}

// Begin takes a request. It calls deliver once, perhaps at once, unless the ticket is cancelled first. deliver must not call back into the core.
func (c *Core) Begin(now steady.Time, r *Request, deliver func(*Result)) *Ticket {
	t := &Ticket{deliver: deliver, arriving: r.Arriving}
	if r.Shape == "" {
		t.flight = &flight{request: r, tickets: []*Ticket{t}}
		c.send(now, t.flight)
	} else {
		c.joinLane(now, r, t)
	}
	c.wakeBy(now.Add(beat))
	return t
}

// Cancel says that a request's result is no longer wanted. Its questions are dropped, unless another caller shares them.
func (c *Core) Cancel(now steady.Time, t *Ticket) {
	t.deliver = nil
	if t.flight.isWanted() {
		return
	}
	for _, l := range t.flight.legs {
		if !l.settled {
			c.settle(now, l)
		}
	}
}

func (f *flight) isWanted() bool {
	return slices.ContainsFunc(f.tickets, func(t *Ticket) bool { return t.deliver != nil })
}

// send puts a request to its shards.
func (c *Core) send(now steady.Time, f *flight) {
	c.flights = append(c.flights, f)
	f.sentAt, f.unsettled = now, len(f.request.Shares)
	for _, share := range f.request.Shares {
		f.legs = append(f.legs, &leg{flight: f, body: share.Body, replicas: c.replicasOf(now, share.Shard), reply: Reply{Shard: share.Shard}})
	}
	if len(f.legs) == 0 {
		c.land(now, f)
	}
	for _, l := range f.legs {
		c.advance(now, l)
	}
}

// land delivers the result of a request whose legs have all ended.
func (c *Core) land(now steady.Time, f *flight) {
	c.flights = slices.DeleteFunc(c.flights, func(other *flight) bool { return other == f })
	result := &Result{Request: f.request, Replies: make([]Reply, len(f.legs))}
	for i, l := range f.legs {
		result.Replies[i] = l.reply
	}
	for _, t := range f.tickets {
		if deliver := t.deliver; deliver != nil {
			t.deliver = nil
			deliver(result)
		}
	}
	if f.lane != nil {
		c.leaveLane(now, f.lane)
	}
}
