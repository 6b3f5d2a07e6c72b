package httpapi

import (
	"context"
	"iter"
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/stream"
)

// streamHost is a server as a stream.Host.
type streamHost struct{ s *Server }

func (s *Server) streamOptions() stream.Options {
	return stream.Options{
		Host: streamHost{s}, Ledger: s.own, Sources: s.fan, Plan: s.Plan, Index: s.Index, Shard: s.shard, Owned: s.owned(),
		Limits: s.Limits, MostStreams: s.sockets.MostStreams(), Now: s.Now, Log: s.Log,
	}
}

var errShuttingDown = problem(http.StatusServiceUnavailable, "this control process is shutting down: ask another")

// endStreams ends every stream, and has new ones refused.
func (s *Server) endStreams() {
	s.streamsEnded.Store(true)
	s.feeds.EndAll(errShuttingDown)
}

func (h streamHost) AdmitFeed(who admit.Client) error {
	if h.s.streamsEnded.Load() {
		return errShuttingDown
	}
	if who.Essential {
		return nil
	}
	return h.s.shedder.AdmitStream(who)
}

func (h streamHost) Resolve(q api.Query) (query.Query, error) { return h.s.resolve(q) }

func (h streamHost) Cost(q *query.Query) time.Duration { return h.s.costOf(q) }

func (h streamHost) StreamOf(q api.Query) uint32 {
	return resume.StreamOf(h.s.Plan.ID(), int(h.s.Revisions.State().Era), q)
}

func (h streamHost) NoteLoss(why stream.Loss) {
	h.s.metrics.lostLabels.WithLabelValues(string(why)).Inc()
	if why != stream.Unsent {
		h.s.refusals.last.Store(new(time.Now()))
	}
}

func (h streamHost) Footprint(a *api.Answer) int64 { return footprint(a) }

func (h streamHost) Patience() time.Duration { return h.s.peers.Patience }

func (h streamHost) FarTrip() time.Duration { return h.s.fan.RoundTrip() }

func (h streamHost) WasSlow(shard int, within time.Duration) bool {
	return h.s.slowShards.within(shard, within)
}

// enter returns a call that is admitted as a request of the client's would be.
func (h streamHost) enter(ctx context.Context, who admit.Client) (c *call, err error) {
	c = errand(ctx, who)
	c.admitted = false
	c.permit, err = h.s.gate.Enter(who)
	return c, err
}

func (h streamHost) Ask(ctx context.Context, who admit.Client, q query.Query, due roster.Time) (stream.Answer, error) {
	c, err := h.enter(ctx, who)
	if err != nil {
		return stream.Answer{}, err
	}
	if c.due = due; who.Essential {
		c.permit.Exempt() // vital feeds are few, and so are the rounds of each
	}
	a, err := h.s.answer(c, q)
	if err != nil {
		c.leave()
		return stream.Answer{}, err
	}
	return stream.Answer{
		Answer:  a,
		Mark:    func(l *api.Labeling) { h.s.marksOf(a, c.doubtedShards).markLabel(l) },
		Rest:    c.permit.Rest,
		Release: func() { recycle(a); c.leave() },
	}, nil
}

// Follow takes the current client each time, since keys and addresses change.
func (h streamHost) Follow(ctx context.Context, who admit.Client, control int, q api.StreamQuery, lastID string) iter.Seq2[api.Event, error] {
	path := shardStreamPath + "?" + q.Values().Encode() + "&" + onBehalfOf(who)
	if !h.s.peers.Knows(control) {
		return func(yield func(api.Event, error) bool) { yield(api.Event{}, errUnknownAddress) }
	}
	return h.s.peers.Client(control).Relay(ctx, path, lastID)
}

func (h streamHost) Missed(ctx context.Context, who admit.Client, control int, r resume.Request) (reply resume.Reply, err error) {
	if control != h.s.Index {
		err = h.s.peers.AskProcess(ctx, control, shardMissed.path(who), r, &reply)
		return reply, err
	}
	c, err := h.enter(ctx, who)
	if err != nil {
		return reply, err
	}
	defer c.leave()
	return shardMissed.run(h.s, c, r)
}

var shardMissed = shardCall[resume.Request, resume.Reply]{"missed", func(s *Server, c *call, r resume.Request) (resume.Reply, error) {
	if err := s.owns(r.Query.Subregions...); err != nil {
		return resume.Reply{}, err
	}
	if err := c.permit.Expect(queryCost + partCost*time.Duration(len(r.Query.Subregions))); err != nil {
		return resume.Reply{}, err
	}
	if err := c.permit.Work(c.Context()); err != nil {
		return resume.Reply{}, err
	}
	defer c.permit.Rest()
	began := time.Now()
	return resume.Gather(s.Plan, s.Index, s.Now(), s.Node, r, func() bool {
		return time.Since(began) < stream.LongestSearch && c.permit.Yield(c.Context()) == nil
	}), nil
}}
