package client

import (
	"errors"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
)

// When the trouble is load, at the servers or in the client's own machine, asking more of them only adds to it.
// See journal/connection-storms.md.

const (
	// A hedge is a request to a further server alongside one that is quiet. One that is in vain adds vainCost to a debt,
	// which time pays off, and so does a tenth of that for every request that needs none.
	vainCost = 500 * time.Millisecond
	// Beyond freeDebt, a client hedges only every hedgeEvery. Requests that have to wait look again every hedgePoll.
	freeDebt, mostDebt    = 10 * vainCost, 16 * vainCost
	hedgeEvery, hedgePoll = 250 * time.Millisecond, 50 * time.Millisecond
)

// hedges is a client's budget for them. Only those in vain count, so any number of requests can leave a server that has failed.
type hedges struct {
	// prompt counts the requests that have needed none since settled.
	prompt atomic.Int64

	mu            sync.Mutex
	debt          time.Duration
	settled, last time.Time
}

func (h *hedges) settle(now time.Time) {
	h.debt = max(0, max(0, h.debt-now.Sub(h.settled))-time.Duration(h.prompt.Swap(0))*vainCost/10)
	h.settled = now
}

func (h *hedges) wasted(n int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.settle(time.Now())
	h.debt = min(h.debt+time.Duration(n)*vainCost, mostDebt)
}

func (h *hedges) allow() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if h.settle(now); h.debt > freeDebt && now.Sub(h.last) < hedgeEvery {
		return false
	}
	h.last = now
	return true
}

// hedge asks the next server, if there is one, unless that must wait. To leave servers that have failed for one that has not is always allowed.
// So is to leave those that answer nobody for one that does, even if it is degraded.
func (r *race) hedge() (done bool) {
	if r.late = true; !r.hasNext() {
		return true
	}
	next := r.waiting[0]
	onlyNext := func(is func(*server) bool) bool { return is(next) && !slices.ContainsFunc(r.running, is) }
	heard := func(s *server) bool { return since(&s.heardAt) < time.Since(r.progress.began)/2 }
	if !onlyNext((*server).well) && !onlyNext(heard) && !r.hedges.allow() {
		return false
	}
	r.hedged = append(r.hedged, next)
	r.askNext()
	return true
}

// account takes the hedges that came after the winner, or all if there is none, to have been in vain.
func (r *race) account() {
	if r.late {
		r.hedges.wasted(len(r.hedged) - 1 - slices.Index(r.hedged, r.winner))
	} else {
		r.hedges.prompt.Add(1)
	}
}

func overloaded(err error) bool {
	p, refused := errors.AsType[*api.Problem](err)
	return refused && p.Type == api.OverloadProblem
}

func overloadedEverywhere(err error) bool {
	p, refused := errors.AsType[*api.Problem](err)
	return refused && p.Everywhere
}

// afterBusyGateway follows a gateway's refusal for its own overload. One other gateway is still tried, and no
// control process, which would only pass the request to the same gateways.
func (r *race) afterBusyGateway() {
	other := slices.IndexFunc(r.waiting, func(s *server) bool { return s.shard == noShard })
	if r.metBusyGateway || other < 0 {
		r.waiting = nil
	} else {
		r.waiting = r.waiting[other : other+1]
	}
	r.far, r.metBusyGateway = 0, true
}

func (s *server) noteServed() { s.servedAt.Store(time.Now().UnixNano()) }

// onlyBusy reports whether a server has just given a sound answer or label, or refused one for overload. Another shard would only pass a request back to it.
func (s *server) onlyBusy() bool {
	return since(&s.servedAt) < recheckEvery
}

// soleShard returns the shard that has all the subregions, or noShard.
func (f *fleet) soleShard(subregions []int) int {
	if len(subregions) == 0 || slices.Min(subregions)/f.shardSize != slices.Max(subregions)/f.shardSize {
		return noShard
	}
	return subregions[0] / f.shardSize
}

// subregions returns those that a request names. The server judges any that are malformed.
func (r request) subregions() []int {
	_, text, _ := strings.Cut(r.path, "?")
	params, _ := url.ParseQuery(text)
	named, _ := api.ParseSubregions(params.Get("subregions"))
	return named
}
