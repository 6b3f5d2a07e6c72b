package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/control"
	"example.com/levee/internal/load"
	"example.com/levee/internal/query"
)

// startLoad begins the scenario's queries once every shard can answer.
func (s *Simulation) startLoad() {
	for shard := range s.Plan.Shards() {
		if s.replica(shard) == nil {
			s.after(100*time.Millisecond, s.startLoad)
			return
		}
	}
	queries, began := load.NewGenerator(s.scenario.Queries, s.Plan.Subregions(), s.scenario.Seed).Dated(s.now), s.now
	var schedule func()
	schedule = func() {
		if next := queries.Next(); next.After != load.Never {
			s.at(began.Add(next.After), func() {
				s.ask(next.Query, nil)
				schedule()
			})
		}
	}
	schedule()
}

// replica returns a process that serves the shard, or nil.
func (s *Simulation) replica(shard int) *controlHost {
	for i := range s.Plan.Replicas {
		if h := s.controls[shard*s.Plan.Replicas+(s.turn+i)%s.Plan.Replicas]; h.serving() {
			return h
		}
	}
	return nil
}

// Send adds one query to the load.
func (s *Simulation) Send(q api.Query) { s.ask(load.Query{Class: load.Varied, Query: q}, nil) }

// Ask is Send, and runs until the query is answered.
func (s *Simulation) Ask(ctx context.Context, q api.Query) (*api.Answer, error) {
	var got *load.Exchange
	s.ask(load.Query{Class: load.Varied, Query: q}, func(x *load.Exchange) { got = x })
	for got == nil {
		if err := s.RunUntil(ctx, s.Elapsed()+time.Millisecond); err != nil {
			return nil, err
		}
	}
	if got.Answer == nil {
		return nil, errors.New(got.Error)
	}
	return got.Answer, nil
}

// exchange is a query on its way, split by shard as the API's front end splits it.
type exchange struct {
	*Simulation
	load.Exchange
	requests []*request
	// unanswered counts the requests that are still out.
	unanswered int
	done       func(*load.Exchange)
}

// request is one shard's share of a query.
type request struct {
	*exchange
	query  control.Query
	answer *api.Answer
}

const noReplica = "no control process of the shard is ready"

func (s *Simulation) ask(q load.Query, done func(*load.Exchange)) {
	s.turn++
	x := &exchange{Simulation: s, Exchange: load.Exchange{Query: q, Due: s.now, Sent: s.now}, done: done}
	entry := slices.IndexFunc(s.controls, (*controlHost).serving)
	if entry < 0 {
		x.Error = noReplica
		x.finish()
		return
	}
	now := s.controls[entry].time()
	whole, err := query.Resolve(s.Plan, q.Query, now, s.controls[entry].control.Watermark(now))
	if err != nil {
		x.Error = err.Error()
		x.finish()
		return
	}
	for rest := whole.Subregions; len(rest) > 0; {
		r := &request{exchange: x, query: whole}
		n, _ := slices.BinarySearch(rest, (s.Plan.ShardOf(rest[0])+1)*s.Plan.ShardSize)
		r.query.Subregions, rest = rest[:n], rest[n:]
		x.requests = append(x.requests, r)
	}
	x.unanswered = len(x.requests)
	for _, r := range x.requests {
		r.send()
	}
}

// send gives the request to a replica. If that one dies first, it is sent again.
func (r *request) send() {
	h := r.replica(r.Plan.ShardOf(r.query.Subregions[0]))
	if h == nil {
		r.Error = noReplica
		r.answered()
		return
	}
	h.waiting = append(h.waiting, r)
	h.do(func() {
		var ticket *control.Ticket
		read := func() {
			h.waiting = slices.DeleteFunc(h.waiting, func(o *request) bool { return o == r })
			r.answer = ticket.Answer()
			r.answered()
		}
		// The callback runs under the node's lock, so the answer is read afterwards.
		ticket = h.control.Begin(h.time(), r.query, func() { h.later(0, h.life, func() { h.do(read) }) })
	})
}

func (x *exchange) answered() {
	if x.unanswered--; x.unanswered > 0 {
		return
	}
	if x.Error == "" {
		x.Answer = x.requests[0].answer
		for _, r := range x.requests[1:] {
			a, more := x.Answer, r.answer
			a.Label = a.Label.Worse(more.Label)
			a.Subregions, a.Gaps = append(a.Subregions, more.Subregions...), append(a.Gaps, more.Gaps...)
			a.Pending, a.Readings = append(a.Pending, more.Pending...), append(a.Readings, more.Readings...)
		}
	}
	x.finish()
}

func (x *exchange) finish() {
	x.Received = x.now
	if x.options.Exchange != nil {
		x.options.Exchange(&x.Exchange)
	}
	x.checker.Exchange(&x.Exchange)
	if x.done != nil {
		x.done(&x.Exchange)
	}
}
