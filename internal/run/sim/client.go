package sim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/control"
)

// startLoad begins the scenario's queries once every shard can answer.
func (s *Simulation) startLoad() {
	if !s.everyShardServes() {
		s.after(100*time.Millisecond, s.startLoad)
		return
	}
	queries, began := loadgen.NewGenerator(s.scenario.Mix(s.Plan, s.Elapsed()), s.Plan.Subregions(), s.scenario.Seed).Dated(s.now), s.now
	queries.Narrowing(loadgen.Levee{Subregions: s.Plan.Subregions(), Sensors: s.Plan.Enrolled(), Length: s.Plan.Length})
	var schedule func()
	schedule = func() {
		if next := queries.Next(); next.After != loadgen.Never {
			s.at(began.Add(next.After), func() {
				if s.hasBegun(next.Query.Query) {
					s.ask(next.Query, nil)
				}
				schedule()
			})
		}
	}
	schedule()
	for _, wanted := range queries.Streams() {
		if wanted.Query.Asker != loadgen.Viewers { // a crowd's streams cost only CPU and sockets
			s.openStream(wanted)
		}
	}
}

func (s *Simulation) everyShardServes() bool {
	for shard := range s.signed.Shards() {
		if s.replica(shard) == nil {
			return false
		}
	}
	return true
}

// replica returns a process that serves the shard, or nil.
func (s *Simulation) replica(shard int) *controlHost {
	return s.replicaFrom(shard, s.turn, s.options.AskPoor)
}

// replicaFrom tries them in order from a given one. As a client does, it passes over one that is poor, unless any will do.
func (s *Simulation) replicaFrom(shard, first int, anyWillDo bool) (lastResort *controlHost) {
	if shard >= s.signed.Shards() {
		return nil
	}
	replicas, onStandby := s.signed.ReplicasOf(shard), s.standbyOf(shard) != nil
	if onStandby {
		replicas = s.signed.ProcessesOf(shard)
	}
	for i := range replicas {
		if h := s.controls[replicas[(first+i)%len(replicas)]]; h.serving() && (anyWillDo || !h.poor() && (!onStandby || !h.control.Isolated())) {
			return h
		} else if h.serving() {
			lastResort = h
		}
	}
	return lastResort
}

// replicaFor is replica for a query that the entry has taken, which answers for its own shard and prefers its own site.
func (s *Simulation) replicaFor(entry *controlHost, shard int) *controlHost {
	if entry.shard() == shard && entry.serving() {
		return entry
	}
	return s.replicaFrom(shard, entry.site, false)
}

// Send adds one query to the load.
func (s *Simulation) Send(q api.Query) { s.ask(loadgen.Query{Class: loadgen.Varied, Query: q}, nil) }

// Ask is Send, and runs until the query is answered.
func (s *Simulation) Ask(ctx context.Context, q api.Query) (*api.Answer, error) {
	return s.AskWithin(ctx, q, math.MaxInt64)
}

// AskWithin is Ask for a client that gives up, as it may have to if a process is short of CPU.
func (s *Simulation) AskWithin(ctx context.Context, q api.Query, patience time.Duration) (*api.Answer, error) {
	var got *loadgen.Exchange
	s.ask(loadgen.Query{Class: loadgen.Varied, Query: q}, func(x *loadgen.Exchange) { got = x })
	for sent := s.now; got == nil; {
		if s.now.Sub(sent) >= patience {
			return nil, fmt.Errorf("no answer comes within %v", patience)
		}
		if err := s.RunUntil(ctx, s.Elapsed()+time.Millisecond); err != nil {
			return nil, err
		}
	}
	if got.Answer == nil {
		return nil, errors.New(got.Error)
	}
	return got.Answer, nil
}

// exchange is a query on its way, split by shard.
type exchange struct {
	sim *Simulation
	loadgen.Exchange
	entry    *controlHost
	whole    query.Query
	requests []*request
	// round is set if it is a stream's.
	round *streamRound
	// earliest is the watermark that it came with.
	earliest roster.Time
	// unanswered counts the requests that are still out.
	unanswered int
	done       func(*loadgen.Exchange)
}

// request is what one shard is asked of a query. Its answer stays nil if no replica gives one.
type request struct {
	exchange *exchange
	query.ShardSplit
	answer *api.Answer
	// plain is what an ordinary query would have got in a round's place, if the simulation wants that.
	plain *api.Answer
}

// ask sends a query to the control processes in turn, and has the answer checked.
func (s *Simulation) ask(q loadgen.Query, done func(*loadgen.Exchange)) {
	s.turn++
	entry := s.entry()
	ahead := func() time.Duration { return entry.time().Sub(s.now) }
	var before time.Duration
	if entry != nil {
		before = ahead()
	}
	s.askAt(entry, q, func(x *loadgen.Exchange) {
		if x.Answer != nil && ahead()-before > clock.Tolerance {
			s.ask(q, done) // a server refuses a query during which its clock was set ahead, and the client asks again
			return
		}
		if s.options.Exchange != nil {
			s.options.Exchange(x)
		}
		s.checker.Exchange(x)
		if done != nil {
			done(x)
		}
	})
}

// askAt gives a query to one process, which sets the window by its own clock.
func (s *Simulation) askAt(entry *controlHost, q loadgen.Query, done func(*loadgen.Exchange)) {
	s.newExchange(q, done).begin(entry)
}

func (s *Simulation) newExchange(q loadgen.Query, done func(*loadgen.Exchange)) *exchange {
	return &exchange{sim: s, Exchange: loadgen.Exchange{Query: q, Due: s.now, Sent: s.now}, done: done}
}

func (x *exchange) begin(entry *controlHost) {
	s := x.sim
	if x.entry, x.requests = entry, nil; entry == nil {
		x.Error = "no control process is ready"
		x.finish()
		return
	}
	x.Server = &entry.addr.Index
	now := entry.time()
	var err error
	x.whole, err = query.Resolve(entry.plan, x.Query.Query, now, entry.control.Watermark(now))
	if err != nil {
		x.Error = err.Error()
		x.finish()
		return
	}
	for _, share := range query.Split(s.Plan, x.whole.Subregions) {
		x.requests = append(x.requests, &request{exchange: x, ShardSplit: share})
	}
	x.earliest, x.whole.Sheets = x.whole.Watermark, x.round != nil
	x.sendAll(x.watermark(now), now)
}

// sendAll asks each shard for its parts.
func (x *exchange) sendAll(watermark, now roster.Time) {
	x.whole.Watermark, x.whole.Unchecked, x.whole.Sent = watermark, x.entry.control.Unchecked(now), now
	x.unanswered = len(x.requests)
	for _, r := range x.requests {
		r.answer, r.plain = nil, nil
		r.send()
	}
}

// watermark returns the one that suits every shard, as the process that takes a query finds it.
func (x *exchange) watermark(now roster.Time) roster.Time {
	watermark := query.Instant(now.Stamp())
	for _, r := range x.requests {
		h := x.sim.replicaFor(x.entry, r.Shard)
		if h == nil || !h.owns(r.Subregions) {
			return x.whole.Watermark
		}
		watermark = min(watermark, h.control.WatermarkFor(h.time(), new(r.query())))
	}
	return watermark
}

func (r *request) query() query.Query {
	q := r.exchange.whole
	q.Subregions = r.Subregions
	return q
}

// entry returns the process whose turn it is to take a query, or nil. It is
// the one that replica gives for its shard.
func (s *Simulation) entry() *controlHost {
	for i := range s.signed.Shards() {
		if h := s.replica((s.turn/s.signed.Replicas + i) % s.signed.Shards()); h != nil {
			return h
		}
	}
	return nil
}

// sendAgain follows the death of the process that had the request. If that had taken the query, the window and
// the watermark die with it, and the client asks another.
func (r *request) sendAgain(dead *controlHost) {
	x := r.exchange
	if r.void() {
		return
	}
	if next := x.sim.replicaFor(x.entry, r.Shard); dead == x.entry && next != nil {
		x.begin(next)
		return
	}
	r.send()
}

// void reports whether the query has been asked anew since.
func (r *request) void() bool { return !slices.Contains(r.exchange.requests, r) }

// send gives the request to a replica.
func (r *request) send() {
	h := r.exchange.sim.replicaFor(r.exchange.entry, r.Shard)
	if h == nil || !h.owns(r.Subregions) || r.exchange.whole.DatedWrongly(h.time(), clock.Tolerance) {
		r.exchange.answered()
		return
	}
	h.waiting = append(h.waiting, r)
	h.doOn(queryThread, func() {
		var pending *control.PendingQuery
		read := func() {
			h.waiting = slices.DeleteFunc(h.waiting, func(o *request) bool { return o == r })
			r.answer = r.read(pending)
			h.charge(time.Duration(len(r.answer.Subregions))*priceOfPart + time.Duration(len(r.answer.Readings))*priceOfRow)
			if !r.void() {
				r.exchange.answered()
			}
		}
		// The callback runs under the node's lock, so the answer is read afterwards.
		pending = h.control.Begin(h.time(), r.query(), func() { h.later(0, h.life, func() { h.doOn(queryThread, read) }) })
	})
}

func (x *exchange) answered() {
	x.unanswered--
	if x.unanswered > 0 {
		return
	}
	x.Answer = x.whole.EmptyAnswer()
	for _, r := range x.requests {
		r.Merge(x.Answer, r.answer, "")
	}
	hasty := x.hasty()
	query.Conclude(x.sim.Plan, x.Query.Query, x.Answer)
	x.concludeRound()
	if hasty {
		x.Received = x.sim.now
		x.listRows()
		x.sim.checker.Hasty(&x.Exchange)
		x.sendAll(x.earliest, x.entry.time())
		return
	}
	x.finish()
}

// hasty reports whether the process that took the query would ask its shards again.
func (x *exchange) hasty() bool {
	if !x.entry.serving() || len(x.requests) == 1 && x.requests[0].Shard == x.entry.shard() || x.whole.Watermark == x.earliest {
		return false
	}
	return query.Hasty(x.Answer, max(x.earliest, x.entry.control.Watermark(x.entry.time())))
}

func (x *exchange) finish() {
	x.Received = x.sim.now
	x.done(&x.Exchange)
}
