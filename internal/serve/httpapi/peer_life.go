package httpapi

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"example.com/levee/api"
)

// Signs of life tell a shard that hangs from one that is slow, and that from one that is overloaded. See peer_shard.go.

// liveness serves GET /healthz. It takes no lock that a query could hold up.
func (s *Server) liveness(c *call) error {
	markRoundTrip(c, s.own.RoundTrip())
	if s.refusals.overloaded(time.Now()) {
		c.header().Set(api.LoadHeader, api.LoadBusy)
	}
	return c.text("text/plain", "ok\n")
}

// suspect has the shard watched, unless it is already.
func (p *peerShard) suspect(ctx context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.watching {
		p.watching = true
		go p.watch(context.WithoutCancel(ctx))
	}
}

// watch asks for signs of life while a call is slow, or the shard is silent and calls still come.
func (p *peerShard) watch(ctx context.Context) {
	pause, limit := p.patience/4, p.patience-p.patience/4
	for began := time.Now(); ; {
		next := time.Now().Add(pause)
		p.askForLife(ctx, limit, false)
		p.giveUpAfter(began, limit)
		time.Sleep(time.Until(next))
		if !p.keepWatching() {
			return
		}
	}
}

// askForLife asks all the replicas at once, and waits for the first answer or for all. They have connections of their own for this.
func (p *peerShard) askForLife(ctx context.Context, patience time.Duration, all bool) {
	answered := make(chan bool, len(p.replicas))
	for _, replica := range p.replicas {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			reply, err := replica.Do(ctx, http.MethodGet, "/healthz", nil)
			if err == nil {
				p.noteLife(reply.Header, replica.RoundTrip())
			}
			answered <- err == nil
		}()
	}
	for range p.replicas {
		if <-answered && !all {
			return
		}
	}
}

func (p *peerShard) noteLife(h http.Header, trip time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heardAt, p.silent = time.Now(), false
	if h.Get(api.RoundTripHeader) != "" {
		p.trip = max(p.trip, trip) // only an answer lowers it, since a replica that has just started knows none
	}
	if h.Get(api.LoadHeader) != "" {
		p.overloadedAt = p.heardAt
	}
}

// giveUpAfter finds the shard silent if it has been for so long, since watching began.
func (p *peerShard) giveUpAfter(began time.Time, limit time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if min(time.Since(began), time.Since(p.heardAt)) < limit {
		return
	}
	p.silent, p.wanted = true, p.wanted || len(p.calls) > 0
	for call := range p.calls {
		if !call.replied.Load() {
			call.giveUp(context.DeadlineExceeded)
		}
	}
}

func (p *peerShard) keepWatching() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watching = p.silent && p.wanted || slices.Contains(slices.Collect(maps.Values(p.calls)), true)
	p.silent, p.wanted = p.silent && p.watching, false
	return p.watching
}
