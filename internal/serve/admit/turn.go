package admit

import (
	"context"
	"time"
)

// Turn is Work for a request that must first wait for something else. Whoever ends that wait
// queues it for a core, so its goroutine is woken once and not twice.
type Turn struct {
	permit *Permit
	wake   chan struct{}
	// These are under the gate's lock. over is set once Wait no longer waits for wake.
	queued, over bool
	// readyAt is set before wake is closed.
	readyAt time.Time
}

// Later returns a Turn. The permit must not be used again until its Wait has returned.
func (p *Permit) Later() *Turn { return &Turn{permit: p, wake: make(chan struct{})} }

// Ready ends the first wait. Any goroutine may call it, once. It never blocks, so its caller
// may hold a lock that probes need: if the gate is busy, the request queues by itself.
func (t *Turn) Ready() {
	p, g := t.permit, t.permit.gate
	t.readyAt = time.Now()
	if g.mu.TryLock() {
		defer g.mu.Unlock()
		if t.queued = !t.over && !p.hasCore && !p.cut; t.queued {
			p.since, p.turn, p.yielded = t.readyAt, t.wake, false
			p.lane.push(p)
			g.dispatch()
			return
		}
	}
	close(t.wake)
}

// Wait returns once Ready has been called and the request has a core, or else fails as Work does.
func (t *Turn) Wait(ctx context.Context) error {
	select {
	case <-t.wake:
	case <-ctx.Done():
	}
	p := t.permit
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	switch t.over = true; {
	case t.queued:
		p.since = time.Now()
	case ctx.Err() == nil:
		p.awaitCore(ctx, false)
	}
	return p.endWait(ctx)
}

// Waited returns how long it has been since Ready. Wait must have succeeded.
func (t *Turn) Waited() time.Duration { return time.Since(t.readyAt) }
