package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// slowestSplit is how many times its expected cost another shard may take, as for a flood.
const slowestSplit = 100

// costOfSlowest returns the cost that the slowest shard of a query is allowed for. Shards work side by side, so beyond a
// little that goes by one shard's share. Otherwise a nation's `latest` would wait ten seconds for one that is overloaded.
func (s *Server) costOfSlowest(q *query.Query, cost time.Duration) time.Duration {
	const forAny = 2 * time.Second / slowestSplit
	share := cost * time.Duration(min(s.Plan.ShardSize, len(q.Subregions))) / time.Duration(len(q.Subregions))
	return min(cost, share+forAny)
}

// joiner returns what answers a call's query, of some cost, from its shards.
func (s *Server) joiner(c *call, cost time.Duration) *join.Joiner {
	return &join.Joiner{Front: front{s, c}, Plan: s.Plan, Places: &s.places, Client: c.asker(), Patience: s.peers.Patience + slowestSplit*cost, Due: c.due}
}

// asker returns the call's client as a shard is told of it.
func (c *call) asker() message.Client {
	return message.Client{Name: shortName(c.client), District: c.client.District, Duty: c.client.Duty, Round: c.client.Round, Essential: c.client.Essential}
}

// front is a join.Front for one call.
type front struct {
	server *Server
	call   *call
}

func (f front) Now() roster.Time { return f.server.Now() }

func (f front) Unchecked(now roster.Time) roster.Time { return f.server.own.Unchecked(now) }

func (f front) Offer(shards []int) roster.Time { return f.server.fan.Offer(shards) }

func (f front) ShortOfCPU() bool { return f.server.shedder.Shedding() }

// Ask holds no core while it waits, and returns holding one.
func (f front) Ask(r *gateway.Request) (*gateway.Result, error) {
	f.call.permit.Rest()
	ctx, giveUp := context.WithCancelCause(f.call.Context())
	defer giveUp(nil)
	// The replies are charged as they come, since the last may be long in coming. Hold takes that over.
	var charges []func()
	r.Arriving = func(bytes int) {
		const worthCharging = 4 << 10
		if bytes < worthCharging {
			return
		}
		if giveBack, err := f.call.permit.Borrow(int64(bytes)); err != nil {
			giveUp(err)
		} else {
			charges = append(charges, giveBack)
		}
	}
	result, err := f.server.askShards(ctx, f.call, r)
	for _, giveBack := range charges {
		giveBack()
	}
	if err != nil {
		return nil, err
	}
	return result, f.call.permit.Work(f.call.Context())
}

func (f front) Hold(a *api.Answer, rows *excerpt.List, more int64) error {
	if err := hold(f.call, min(footprint(a)+rows.Bytes()+more, max(footprint(a), maxFootprint))); err != nil {
		return err
	}
	return f.call.permit.Yield(f.call.Context())
}

// askShards waits for the replies to a call's request. Meanwhile the client of long work is told that it goes on.
func (s *Server) askShards(ctx context.Context, c *call, r *gateway.Request) (*gateway.Result, error) {
	defer c.pulse.keepBeating()()
	result, err := s.fan.Ask(ctx, r)
	if err != nil || r.Patience < s.peers.Patience {
		return result, err
	}
	for i := range result.Replies {
		reply := &result.Replies[i]
		if reply.Took > s.peers.Patience/4+reply.RoundTrip {
			s.slowShards.note(reply.Shard)
		}
		switch {
		case reply.Outcome != gateway.Answered:
			s.peers.Failures.Inc()
		case reply.MissedReplica && reply.Shard != s.shard && !s.twinsAreLostToAll(reply.Shard):
			c.doubtedShards = append(slices.Clip(c.doubtedShards), reply.Shard)
		}
	}
	return result, nil
}

// slowShards has the time at which each shard was last slow to reply.
type slowShards struct{ at sync.Map }

func (s *slowShards) note(shard int) { s.at.Store(shard, time.Now()) }

func (s *slowShards) within(shard int, d time.Duration) bool {
	at, found := s.at.Load(shard)
	return found && time.Since(at.(time.Time)) < d
}
