package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/shard/clock"
)

// Queries about the whole levee are passed to the hub, so that they share batches whichever process took them.
// That only saves work. If the hub is late, or has any trouble that this process has not, the process asks the shards itself.

const (
	// An answer with over mostDelegated bytes from each shard costs more to pass on than its requests do.
	mostDelegated = 32 << 10
	// The hub is late after hubPatience and twice the usual time of a batch. It is then left alone for hubPause.
	hubPatience, hubPause = 100 * time.Millisecond, 2 * time.Second
)

// delegation is what a process remembers of its batches about the whole levee.
type delegation struct {
	// bytes is how many the last had from a shard for a query, and took is how long it took.
	bytes, took atomic.Int64
	failedAt    atomic.Pointer[time.Time]
}

// delegated is the hub's reply.
type delegated struct {
	Answers []delegatedAnswer
	// RoundTrip is the longest of any shard.
	RoundTrip time.Duration
}

func (delegated) binary() {}

type delegatedAnswer struct {
	To, Watermark roster.Time
	// Packed has each shard's answer, and Silent the shards that gave no reply.
	Packed [][]byte
	Silent []int
	// Unasked has the control processes that may have a better reply than a degraded one, and that the hub has not asked or cannot reach.
	Unasked []int
}

var (
	errHubTrouble = problem(http.StatusServiceUnavailable, "the hub has had trouble with a shard or a clock: ask the shards")
	errUnreached  = errors.New("it is out of reach")
)

var shardDelegate = shardCall[batch, delegated]{"delegate", func(s *Server, c *call, b batch) (reply delegated, err error) {
	if err := b.open(); err != nil {
		return reply, err
	}
	var riders []rider
	for _, q := range b.Queries {
		if len(q.Subregions) > s.Plan.Subregions() || b.Subregions != api.Span(0, len(q.Subregions)-1).String() || q.DatedWrongly(s.Now(), clock.Tolerance) {
			return reply, errHubTrouble
		}
		riders = append(riders, newRider(q))
	}
	if err := cmp.Or(s.unready(), s.awaitBatchTurn(c)); err != nil {
		return reply, err
	}
	outcomes, err := s.batches.lanes.Join(c.Context(), lane{subregions: b.Subregions, duty: c.client.Duty, round: c.client.Round}, s.mostWait(riders[0].Subregions), riders...)
	if err != nil {
		return reply, err
	}
	for _, o := range outcomes {
		a := delegatedAnswer{To: o.query.To, Watermark: o.query.Watermark, Unasked: s.unaskedIn(o.degraded)}
		for _, sh := range o.shares {
			if a.Packed = append(a.Packed, sh.out); sh.err != nil && (sh.Shard == s.shard || asProblem(sh.err) != nil) {
				return reply, errHubTrouble
			} else if sh.err != nil {
				a.Silent = append(a.Silent, sh.Shard)
			}
		}
		reply.Answers = append(reply.Answers, a)
	}
	reply.RoundTrip = max(s.Node.RoundTrip(), s.peers.roundTrip())
	return reply, nil
}}

// unaskedIn returns the delegatedAnswer.Unasked of some shards. A shard that has lost most of its storage
// marks every reply, and the asker would gain nothing by going through the same replicas again.
func (s *Server) unaskedIn(shards []int) (unasked []int) {
	for _, shard := range shards {
		replicas := slices.DeleteFunc(slices.Clone(s.Plan.ReplicasOf(shard)), func(index int) bool { return index == s.Index })
		down := slices.DeleteFunc(slices.Clone(replicas), func(index int) bool { return !s.peers.states.allDown([]int{index}) })
		if shard == s.shard || len(down) == 0 && slices.Contains(s.makeshift(), shard) { // it has yet to find out which is silent
			down = replicas
		}
		unasked = append(unasked, down...)
	}
	return unasked
}

// askHubOrShards is askShards, by way of the hub if that is worth it.
func (s *Server) askHubOrShards(ctx context.Context, way lane, queries []batched) (outcomes []outcome) {
	if all := queries[0].Subregions; len(all) < s.Plan.SubregionsAt(s.Now()) || all[len(all)-1] != len(all)-1 || way.only != "" {
		return s.askShards(ctx, way, queries)
	}
	d, began := &s.batches.delegation, time.Now()
	if hub, found := s.hub(); found && d.pays() && s.unready() == nil {
		outcomes = s.raceHub(ctx, hub, way, queries)
	} else {
		outcomes = s.askShards(ctx, way, queries)
		s.peers.hubsRoundTrip.Store(0)
		if d.paused() && slices.ContainsFunc(outcomes, outcome.troubled) {
			d.failedAt.Store(new(time.Now())) // the hub would fail again, and each try delays a batch
		}
	}
	bytes := 0
	for _, o := range outcomes {
		for _, sh := range o.shares {
			bytes += len(sh.out)
		}
	}
	d.bytes.Store(int64(bytes / len(outcomes) / len(outcomes[0].shares)))
	d.took.Store(int64(time.Since(began)))
	return outcomes
}

func (d *delegation) pays() bool { return d.bytes.Load() <= mostDelegated && !d.paused() }

func (d *delegation) paused() bool {
	failed := d.failedAt.Load()
	return failed != nil && time.Since(*failed) <= hubPause
}

// troubled reports whether a shard has refused, or marked its reply.
func (o outcome) troubled() bool {
	return o.degraded != nil || slices.ContainsFunc(o.shares, func(sh splitCall[[]byte]) bool { return asProblem(sh.err) != nil })
}

// raceHub asks the hub, and the shards as well once that has failed or is late.
func (s *Server) raceHub(ctx context.Context, hub int, way lane, queries []batched) []outcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d, first := &s.batches.delegation, make(chan []outcome, 2)
	direct := func() {
		outcomes := s.askShards(ctx, way, queries)
		if ctx.Err() == nil {
			d.failedAt.Store(new(time.Now()))
		}
		first <- outcomes
	}
	late := time.AfterFunc(min(s.Plan.Deadline, hubPatience+2*time.Duration(d.took.Load()))+s.peers.roundTrip()*3/2, func() {
		s.peers.suspectAll(ctx) // the hub may wait for one that hangs, and that time must not be spent twice
		direct()
	})
	defer late.Stop()
	go func() {
		if outcomes, err := s.askHub(ctx, hub, way, queries); err == nil {
			first <- outcomes
		} else if late.Stop() {
			if ctx.Err() == nil {
				d.failedAt.Store(new(time.Now())) // for the batches that leave meanwhile
			}
			direct()
		}
	}()
	return <-first
}

func (s *Server) askHub(ctx context.Context, hub int, way lane, queries []batched) ([]outcome, error) {
	b := batch{Subregions: way.subregions, Queries: slices.Clone(queries)}
	for i := range b.Queries {
		b.Queries[i].Subregions, b.Queries[i].Sent = nil, s.Now()
	}
	var reply delegated
	if err := s.peers.askProcess(ctx, hub, shardDelegate.path(admit.Client{Name: way.client, Duty: way.duty, Round: way.round}), b, &reply); err != nil {
		return nil, err
	} else if len(reply.Answers) != len(queries) {
		return nil, errHubTrouble
	}
	outcomes, shards := make([]outcome, len(queries)), query.Split(s.Plan, queries[0].Subregions)
	for i, a := range reply.Answers {
		o := &outcomes[i]
		if o.query = queries[i].Query; len(a.Packed) != len(shards) || a.To < o.query.To || a.Watermark > s.Now() || !s.peers.states.allDown(a.Unasked) {
			return nil, errHubTrouble
		}
		for _, index := range a.Unasked {
			if shard := s.Plan.Serves(index); shard != s.shard {
				s.peers.states.noteMakeshift(shard)
			}
		}
		o.query.EndAt(a.To)
		o.query.Watermark = a.Watermark
		for j, sh := range shards {
			o.shares = append(o.shares, splitCall[[]byte]{ShardSplit: sh, out: a.Packed[j]})
			if slices.Contains(a.Silent, sh.Shard) {
				if o.shares[j].err = errUnreached; sh.Shard == s.shard || !s.peers.states.allDown(s.Plan.ReplicasOf(sh.Shard)) {
					return nil, errHubTrouble
				}
				s.peers.failures.Inc()
			}
		}
	}
	s.peers.hubsRoundTrip.Store(int64(reply.RoundTrip))
	return outcomes, nil
}
