package httpapi

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/client"
	"example.com/levee/internal/node/httpapi/admit"
)

var errSilent = errors.New("its replicas have stopped answering")

// peerShard calls another shard's replicas. Once a request and then a health check have both timed out,
// further requests fail at once, until a check gets an answer or nobody is asking any more.
type peerShard struct {
	client   *client.Client
	patience time.Duration

	mu sync.Mutex
	// checking is set while check runs. silent makes requests fail at once. It is set only while checking
	// is, so something is always there to clear it.
	checking, silent bool
	// wanted says that a request came during the current check.
	wanted bool
	// asked is when askReady last sent its question, and ready is when it sent the last that a replica said yes to.
	asked, ready time.Time
}

func (p *peerShard) post(ctx context.Context, path string, body []byte) (*client.Reply, error) {
	p.mu.Lock()
	silent := p.silent
	p.wanted = true
	p.mu.Unlock()
	if silent {
		return nil, errSilent
	}
	// A request that is slow may have met replicas that hang, or only a crowd. An early sign of life does
	// not tell which: across a slow backhaul a replica may give one, and hang before its reply is due.
	began, halfway := time.Now(), p.patience/2
	if deadline, set := ctx.Deadline(); set {
		halfway = max(halfway, deadline.Sub(began)/2)
	}
	defer time.AfterFunc(halfway, func() { p.askReady(context.WithoutCancel(ctx), halfway) }).Stop()
	do := p.client.Do
	if slices.Contains(shardOrders, callName(path)) {
		do = p.client.DoAction
	}
	reply, err := do(ctx, http.MethodPost, path, body)
	if errors.Is(err, context.DeadlineExceeded) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.ready.After(began.Add(halfway - p.patience/2)) {
			return nil, overloadProblem(admit.ErrBusy)
		}
		if !p.checking {
			p.checking, p.wanted = true, true
			go p.check(context.WithoutCancel(ctx))
		}
	}
	return reply, err
}

// askReady asks once for all the requests that are slow together. It waits for at least the time that this one has left.
func (p *peerShard) askReady(ctx context.Context, left time.Duration) {
	p.mu.Lock()
	now := time.Now()
	due := now.Sub(p.asked) >= p.patience/8
	if due {
		p.asked = now
	}
	p.mu.Unlock()
	if !due {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, max(left, p.patience+3*p.client.RoundTrip()))
	defer cancel()
	if _, err := p.client.Do(ctx, http.MethodGet, "/readyz", nil); err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		if now.After(p.ready) {
			p.ready = now
		}
	}
}

// check tells replicas that hang from a request that was merely slow, and
// keeps asking for as long as requests want them.
func (p *peerShard) check(ctx context.Context) {
	for again := true; again; {
		attempt, cancel := context.WithTimeout(ctx, p.patience)
		_, err := p.client.Do(attempt, http.MethodGet, "/healthz", nil)
		cancel()
		p.mu.Lock()
		again = errors.Is(err, context.DeadlineExceeded) && p.wanted
		p.checking, p.silent, p.wanted = again, again, false
		p.mu.Unlock()
	}
}
