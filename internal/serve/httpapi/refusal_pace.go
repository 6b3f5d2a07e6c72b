package httpapi

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/levee/internal/serve/admit"
)

const (
	// retryAfter is what the header of that name says.
	retryAfter = time.Second
	// longestDelay is for a process that lags badly.
	longestDelay = 5 * time.Second
	// repeatsPerCore is the refusals a second that cost about a thirtieth of a core.
	repeatsPerCore = 1000
)

// refusalPace keeps clients that ignore Retry-After from spending the server's cores on refusals.
type refusalPace struct {
	mu      sync.Mutex
	repeats *rate.Limiter
	// refused has the clients that have been refused since a time, which is under retryAfter ago.
	refused map[admit.Client]bool
	since   time.Time
	// last is when a request, or a stream's round, was last refused.
	last atomic.Pointer[time.Time]
	// lastOverload is when one was last refused, or cut off, for everyone's load.
	lastOverload atomic.Pointer[time.Time]
}

func newRefusalPace() *refusalPace {
	return &refusalPace{repeats: rate.NewLimiter(repeatsPerCore, repeatsPerCore/4)}
}

func (p *refusalPace) lately(now time.Time) bool {
	last := p.last.Load()
	return last != nil && now.Sub(*last) < retryAfter
}

func (p *refusalPace) noteOverload() { p.lastOverload.Store(new(time.Now())) }

func (p *refusalPace) overloaded(now time.Time) bool {
	last := p.lastOverload.Load()
	return last != nil && now.Sub(*last) < 2*retryAfter // a crowd that heeds that header comes back within it
}

// delay returns how long a refusal is to be held back. overload is as in Options.
func (p *refusalPace) delay(now time.Time, who admit.Client, overload float64) time.Duration {
	p.last.Store(&now)
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.since) >= retryAfter {
		p.refused, p.since = map[admit.Client]bool{}, now
		p.repeats.SetLimitAt(now, rate.Limit(float64(repeatsPerCore*runtime.GOMAXPROCS(0))/overload))
	}
	if p.refused[who] && !p.repeats.AllowN(now, 1) {
		return min(max(retryAfter, time.Duration(overload*float64(retryAfter)/2)), longestDelay)
	}
	p.refused[who] = true
	return 0
}

// paceRefusal waits before the refusal and not after it, since behind a proxy the connection's next request is another client's.
func (s *Server) paceRefusal(c *call) {
	if delay := s.refusals.delay(time.Now(), c.clientOf(c.URL.Path), s.Overload()); delay > 0 {
		select {
		case <-time.After(delay/2 + rand.N(delay)): // or they would all come back together
		case <-c.Context().Done():
		}
	}
}
