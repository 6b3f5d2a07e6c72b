package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/admit"
)

const shardPrefix = "/shard/"

// shardOrders are the calls that carry out an operator's action. They are guarded against a stall as the action itself is.
var shardOrders = []string{"alarm-action", "sensor-action", "revoke", "note"}

// callName returns the name of the call that a path with its parameters makes.
func callName(path string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(path, shardPrefix), "?")
	return name
}

// shardCall is something that only a shard's own control processes can do. Another process
// reaches it at /shard/NAME, with its peer token.
type shardCall[In, Out any] struct {
	name string
	run  func(s *Server, c *call, in In) (Out, error)
}

func (op shardCall[In, Out]) route() route {
	return route{http.MethodPost, shardPrefix + op.name, operator, true, func(s *Server, c *call) error {
		if slices.Contains(shardOrders, op.name) {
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
		switch out := any(out).(type) {
		case parts:
			markRoundTrip(c, s.Node.RoundTrip())
			return c.writeParts(out.answer)
		case *api.Answer:
			markRoundTrip(c, s.Node.RoundTrip())
			return c.writeArrow(out)
		case binaryReply:
			return c.writeBinary(out)
		}
		return c.writeJSON(c.shareStatus(), out)
	}}
}

// shareStatus is 503 for parts that are unavailable by this process's clock, so that any other replica's are preferred.
func (c *call) shareStatus() int {
	if c.clockTrouble != nil && c.header().Get(api.LabelHeader) != "" {
		return http.StatusServiceUnavailable
	}
	return http.StatusOK
}

func (op shardCall[In, Out]) path(who admit.Client) string {
	return shardPrefix + op.name + "?" + onBehalfOf(who) + "&" + takesPacked
}

// remote asks another shard's replicas.
func (op shardCall[In, Out]) remote(ctx context.Context, p *peers, who admit.Client, shard int, patience time.Duration, in In) (out Out, err error) {
	err = p.askShard(ctx, shard, op.path(who), patience, in, &out)
	return out, err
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
	out, err := op.remote(c.Context(), s.peers, c.client, shard, patience, in)
	if p := asProblem(err); err != nil && (p == nil || p.Temporary() && p.Type != api.UnstoredProblem) {
		outcome := "could do this"
		if slices.Contains(shardOrders, op.name) {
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
}

// across asks, all at once, each shard that owns some of the subregions, which are ascending.
// It returns the shards' replies in order.
func (op shardCall[In, Out]) across(s *Server, c *call, subregions []int, patience time.Duration, in func(subregions []int) In) []splitCall[Out] {
	shares, _ := op.acrossNoting(s, c, subregions, patience, in)
	return shares
}

// acrossNoting is across, and also returns the subregions for which only a process that is cut off has answered.
func (op shardCall[In, Out]) acrossNoting(s *Server, c *call, subregions []int, patience time.Duration, in func(subregions []int) In) (shares []splitCall[Out], behind []int) {
	for _, sh := range query.Split(s.Plan, subregions) {
		shares = append(shares, splitCall[Out]{ShardSplit: sh})
	}
	degraded := make([]bool, len(shares))
	var others sync.WaitGroup
	for i := range shares {
		if sh := &shares[i]; sh.Shard != s.shard {
			others.Go(func() {
				sh.err = s.peers.askShard(c.Context(), sh.Shard, op.path(c.client), patience, in(sh.Subregions), markedReply{&sh.out, &degraded[i]})
				if reply, ok := any(&sh.out).(*parts); ok && sh.err == nil {
					sh.err = reply.charge(c)
				}
			})
		}
	}
	for i := range shares {
		if sh := &shares[i]; sh.Shard == s.shard {
			degraded[i] = slices.Contains(shardLists, op.name) && s.Node.MayBeBehind()
			sh.out, sh.err = op.run(s, c, in(sh.Subregions))
		}
	}
	others.Wait()
	for i, sh := range shares {
		if degraded[i] && sh.err == nil {
			behind = append(behind, sh.Subregions...)
		}
	}
	return shares, behind
}

// collectNoting joins the lists of the shards that own the subregions. It returns the subregions
// of those that gave none, and those for which only a process that is cut off has answered.
func collectNoting[T any](s *Server, c *call, op shardCall[[]int, []T], subregions []int) (all []T, unreachable, behind []int) {
	all = []T{}
	shares, behind := op.acrossNoting(s, c, subregions, s.peers.patience, func(subregions []int) []int { return subregions })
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
