package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/peer"
)

const shardPrefix = peer.Prefix

// shardCall is something that only a shard's own control processes can do. Another process
// reaches a change at /shard/NAME, with its peer token: see on. It asks for a read as one of the questions: see across.
type shardCall[In, Out any] struct {
	name string
	run  func(s *Server, c *call, in In) (Out, error)
}

func (op shardCall[In, Out]) route() route {
	return route{http.MethodPost, shardPrefix + op.name, operator, true, func(s *Server, c *call) error {
		if slices.Contains(peer.Orders, op.name) {
			if err := s.refuseStale(c); err != nil {
				return err
			}
		}
		var in In
		if err := c.readJSON(4<<20, &in); err != nil {
			return err
		}
		out, err := op.run(s, c, in)
		if err != nil {
			return err
		}
		return c.writeJSON(http.StatusOK, out)
	}}
}

// answer is the call as a question.
func (op shardCall[In, Out]) answer(s *Server, c *call, body []byte) ([]byte, error) {
	var in In
	if err := json.Unmarshal(body, &in); err != nil {
		return nil, badRequest(err)
	}
	out, err := op.run(s, c, in)
	if err != nil {
		return nil, err
	}
	return json.Marshal(out)
}

func (op shardCall[In, Out]) path(who admit.Client) string {
	return shardPrefix + op.name + "?" + onBehalfOf(who)
}

// on runs the call on one shard: directly if that is this process's own, and otherwise at one of its
// replicas.
func (op shardCall[In, Out]) on(s *Server, c *call, shard int, patience time.Duration, in In) (Out, error) {
	if c.server != nil { // the call may have waited since its token was checked
		if err := s.checkAgain(c); err != nil {
			var none Out
			return none, err
		}
	}
	if shard == s.shard {
		return op.run(s, c, in)
	}
	ctx, cancel := context.WithTimeout(c.Context(), patience+peer.StorageTrips*max(s.own.RoundTrip(), s.fan.RoundTrip()))
	defer cancel()
	var out Out
	err := s.peers.AskShard(ctx, shard, op.path(c.client), in, &out)
	if p := asProblem(err); err != nil && (p == nil || p.Temporary() && p.Type != api.UnstoredProblem) {
		outcome := "could do this"
		if slices.Contains(peer.Orders, op.name) {
			outcome = "has confirmed this; if one had begun it may still take effect, and it is safe to repeat"
		}
		err = problem(http.StatusServiceUnavailable, "no control process of shard %d %s: %v", shard, outcome, err)
	}
	return out, err
}

// splitCall is the subregions of a request that one shard owns, and its reply.
type splitCall[Out any] struct {
	query.ShardSplit
	out Out
	err error
	// doubted says that only a process which may be behind has answered.
	doubted bool
}

// across asks, all at once, each shard that owns some of the subregions, which are ascending.
// It returns the shards' replies in order.
func (op shardCall[In, Out]) across(s *Server, c *call, subregions []int, patience time.Duration, in func(subregions []int) In) []splitCall[Out] {
	shares, _ := op.acrossNoting(s, c, subregions, patience, in)
	return shares
}

// acrossNoting is across, and also returns the subregions for which only a process that is cut off has answered.
func (op shardCall[In, Out]) acrossNoting(s *Server, c *call, subregions []int, patience time.Duration, in func(subregions []int) In) (shares []splitCall[Out], behind []int) {
	var others []*splitCall[Out]
	for _, sh := range query.Split(s.Plan, subregions) {
		shares = append(shares, splitCall[Out]{ShardSplit: sh})
	}
	for i := range shares {
		if shares[i].Shard != s.shard {
			others = append(others, &shares[i])
		}
	}
	var asking sync.WaitGroup
	if len(others) > 0 {
		asking.Go(func() { op.askOthers(s, c, others, patience, in) })
	}
	for i := range shares {
		if sh := &shares[i]; sh.Shard == s.shard {
			sh.doubted = slices.Contains(shardLists, op.name) && s.Node.MayBeBehind()
			sh.out, sh.err = op.run(s, c, in(sh.Subregions))
		}
	}
	asking.Wait()
	for _, sh := range shares {
		if sh.doubted && sh.err == nil {
			behind = append(behind, sh.Subregions...)
		}
	}
	return shares, behind
}

// askOthers fills in the replies of other shards than the process's own.
func (op shardCall[In, Out]) askOthers(s *Server, c *call, shares []*splitCall[Out], patience time.Duration, in func(subregions []int) In) {
	request := &gateway.Request{Kind: op.name, Client: c.asker(), Patience: patience}
	for _, sh := range shares {
		body, _ := json.Marshal(in(sh.Subregions)) // the calls' own types cannot fail
		request.Shares = append(request.Shares, gateway.Share{Shard: sh.Shard, Body: body})
	}
	result, err := s.askShards(c.Context(), c, request)
	for i, sh := range shares {
		if sh.err = err; err != nil {
			continue
		}
		if reply := &result.Replies[i]; reply.Outcome == gateway.Answered {
			sh.doubted, sh.err = reply.Head.Rank >= message.Behind, client.Decode(reply.Body, &sh.out)
		} else {
			sh.err = s.failureOf(reply)
		}
	}
}

// failureOf says why a shard has given no reply.
func (s *Server) failureOf(reply *gateway.Reply) error {
	if refusal := join.Overload(reply, s.shedder.Shedding()); refusal != nil {
		return refusal
	}
	if reply.Outcome == gateway.Refused {
		return reply.Problem
	}
	return fmt.Errorf("no control process of shard %d has answered", reply.Shard)
}

// from is across for one shard. If that is out of reach, the client is told to try again.
func (op shardCall[In, Out]) from(s *Server, c *call, shard int, patience time.Duration, in In) (Out, error) {
	if shard == s.shard {
		return op.run(s, c, in)
	}
	sh := &splitCall[Out]{ShardSplit: query.ShardSplit{Shard: shard}}
	op.askOthers(s, c, []*splitCall[Out]{sh}, patience, func([]int) In { return in })
	if sh.err != nil && asProblem(sh.err) == nil {
		sh.err = problem(http.StatusServiceUnavailable, "%v", sh.err)
	}
	return sh.out, sh.err
}

// collectNoting joins the lists of the shards that own the subregions. It returns the subregions
// of those that gave none, and those for which only a process that is cut off has answered.
func collectNoting[T any](s *Server, c *call, op shardCall[[]int, []T], subregions []int) (all []T, unreachable, behind []int) {
	all = []T{}
	shares, behind := op.acrossNoting(s, c, subregions, s.peers.Patience, func(subregions []int) []int { return subregions })
	for _, sh := range shares {
		if sh.err != nil {
			unreachable = append(unreachable, sh.Subregions...)
		} else {
			all = append(all, sh.out...)
		}
	}
	if behind != nil {
		c.markDoubtful(api.MayLackRecords)
	}
	return all, unreachable, behind
}

// owns refuses subregions that are another shard's or out of order.
func (s *Server) owns(subregions ...int) error {
	for i, n := range subregions {
		if !s.Plan.Owned(s.Index).Contains(n) || i > 0 && n <= subregions[i-1] {
			return badRequest(fmt.Errorf("control %d does not answer for subregion %d, or it is out of order", s.Index, n))
		}
	}
	return nil
}
