package client

import (
	"sync"
	"time"
)

// A replica that is short of CPU passes its health checks and answers everybody, only late. So it is neither
// shunned nor stalled. Queries go to its twin while that is much quicker. See journal/surge-at-full-size.md.

const (
	// A server is never left for a pace under slowFrom, beyond the wait for storage.
	slowFrom = 50 * time.Millisecond
	// A pace is the mean of about paceOver replies. It is forgotten after paceLasts, so that a query tries the server again.
	paceOver, paceLasts = 8, 15 * time.Second
)

// pace is how long a server has lately taken to begin its replies.
type pace struct {
	mu   sync.Mutex
	mean time.Duration
	// notedAt is when the last reply began.
	notedAt time.Time
}

func (p *pace) note(now time.Time, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.notedAt) >= paceLasts {
		p.mean = took
	}
	p.mean, p.notedAt = p.mean+(took-p.mean)/paceOver, now
}

// noteAttempt also takes one that had no reply. That would have taken at least so long, so it can only raise a pace that is known.
func (p *pace) noteAttempt(now time.Time, took time.Duration, replied bool) {
	if known := p.at(now); replied || known > 0 && took > known {
		p.note(now, took)
	}
}

// at returns 0 if the pace is not known.
func (p *pace) at(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.notedAt) >= paceLasts {
		return 0
	}
	return p.mean
}

// quickerFirst swaps the first two servers if they are twins, and the first is slow and takes twice as long as the second.
// A twin is not tried just to learn its pace, which would have clients ask both when both are slow.
func (c *Client) quickerFirst(now time.Time, servers []*server) []*server {
	if len(servers) < 2 {
		return servers
	}
	first, twin := servers[0], servers[1]
	if twin.shard != first.shard || !twin.well() || now.UnixNano() < twin.sparedUntil.Load() {
		return servers
	}
	took, twinTook := first.pace.at(now), twin.pace.at(now)
	if twinTook > 0 && took > max(2*twinTook, slowFrom+c.RoundTrip()*3/2) {
		servers[0], servers[1] = twin, first
	}
	return servers
}
