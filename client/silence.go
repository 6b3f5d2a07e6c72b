package client

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/api"
)

// A server may stay degraded for days, because it cannot tell what its dead replica has. Where that one's packets are
// dropped, looking there for a better answer costs a whole timeout. So background checks pay for that, and no request or
// stream does. See journal/silent-replicas.md.

const (
	// A server is silent once it has sent nothing for all of a check, and for silenceLasts unless it is heard.
	checkPatience, silenceLasts = 2 * time.Second, 3 * time.Second
	// A stream that waits for a check looks again after a millisecond, and then ever more seldom, up to scoutPoll.
	scoutPoll = 250 * time.Millisecond
)

// silence has times in Unix nanoseconds.
type silence struct {
	// heardAt is when the server last replied, or a check failed without a wait. unheardAt is when one last timed out.
	// roomAt is when a check last found it ready, prompt and not busy.
	checkedAt, heardAt, unheardAt, roomAt atomic.Int64
	lagged                                atomic.Bool
}

func since(at *atomic.Int64) time.Duration { return time.Since(time.Unix(0, at.Load())).Abs() }

func (s *server) silent() bool {
	unheard := since(&s.unheardAt)
	return unheard < silenceLasts && since(&s.heardAt) > unheard+checkPatience
}

// check asks a server in the background whether it is ready, at most once in half of recheckEvery.
func (c *Client) check(s *server) {
	began, last := time.Now(), s.checkedAt.Load()
	if since(&s.checkedAt) < recheckEvery/2 || !s.checkedAt.CompareAndSwap(last, began.UnixNano()) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), max(checkPatience, c.patience))
		defer cancel()
		inTime := context.AfterFunc(ctx, func() {
			if s.unheardAt.Store(time.Now().UnixNano()); s.well() && s.silent() {
				s.shun()
			}
		})
		reply, err := c.attempt(ctx, s, request{method: http.MethodGet, path: "/readyz"}, newProgress())
		if ctx.Err() == nil && inTime() {
			s.heardAt.Store(time.Now().UnixNano())
		}
		if err == nil && time.Since(began) <= c.patience {
			if s.recheckAt.Store(0); reply.Header.Get(api.LoadHeader) == "" {
				s.roomAt.Store(time.Now().UnixNano())
			}
		}
	}()
}

// dropSilent is for a race that has a degraded reply to fall back on.
func (r *race) dropSilent() {
	near := len(r.waiting) - r.far
	for i, s := range slices.Backward(r.waiting) {
		if s.silent() {
			if r.waiting = slices.Concat(r.waiting[:i], r.waiting[i+1:]); i >= near {
				r.far--
			}
		}
	}
	r.running = slices.DeleteFunc(r.running, (*server).silent)
}

// noteLaggards has the next request check the servers that such a race still waits for.
func (r *race) noteLaggards() {
	for _, s := range r.running {
		s.lagged.Store(true)
	}
}

// awaitOther reports whether a stream may leave a degraded server, once the next that it would try is known not to keep it waiting.
// If it has been round in vain before, it waits to know of all, so that a distant one gets its turn.
func (f *follower) awaitOther(ctx context.Context, degraded *server, keepShard, all bool) bool {
	for pause := time.Millisecond; ; pause = min(2*pause, scoutPoll) {
		others, wait := f.client.forReading(f.subregions), pause
		others = slices.DeleteFunc(others[:min(len(others), f.client.fleet.Load().near())], func(s *server) bool {
			return s == degraded || keepShard && s.shard != degraded.shard
		})
		for _, s := range others {
			if since(&s.heardAt) > recheckEvery/2 {
				f.client.check(s)
			}
		}
		unheard := func(s *server) bool { return since(&s.heardAt) > recheckEvery }
		if others = slices.DeleteFunc(others, (*server).silent); len(others) > 0 && !unheard(others[0]) && (!all || !slices.ContainsFunc(others, unheard)) {
			if degraded.shard != noShard || others[0].shard != noShard || f.hasItBetter(ctx, others[0]) {
				return true
			}
			wait = degradedStay
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(wait):
		}
	}
}

// hasItBetter reports whether a gateway has a sound answer about the stream's subregions. All gateways ask the same shards,
// so one shard's trouble mostly degrades them alike. To find that out by moving would cost a first answer, and no row comes meanwhile.
func (f *follower) hasItBetter(ctx context.Context, gateway *server) bool {
	ctx, cancel := context.WithTimeout(ctx, longestQuiet)
	defer cancel()
	q := api.Query{Kind: "pressure", Subregions: f.subregions, Last: time.Second}
	resp, err := f.client.send(ctx, gateway.base, request{method: http.MethodHead, path: "/v1/overview?" + q.Values().Encode()})
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode == http.StatusOK && resp.Header.Get(api.DegradedHeader) == ""
}

// passesOver reports whether a stream that has just had labels leaves a server to a later round.
func (f *follower) passesOver(s *server, labelled bool) bool {
	if f.comparing() {
		return s != f.leftServer && since(&s.heardAt) > time.Since(f.leftDegraded)+recheckEvery+scoutPoll
	}
	return labelled && s.silent()
}
