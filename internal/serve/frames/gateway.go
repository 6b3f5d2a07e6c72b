package frames

import (
	"context"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/gateway"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Dial opens a link to a control process, which lasts until ctx ends. It sends what it reads from down, and returns what comes back.
type Dial func(ctx context.Context, control int, down io.Reader) (up io.ReadCloser, err error)

// Gateway runs a gateway.Core. It is safe for concurrent use.
type Gateway struct {
	dial  Dial
	log   *slog.Logger
	began time.Time
	// roundTrip is a time.Duration.
	roundTrip atomic.Int64

	// mu is held for every call of the core, and so while the core calls links.
	mu    sync.Mutex
	core  *gateway.Core
	links map[int]*link
	// timer rings at timerDue, unless that is Never.
	timer    *time.Timer
	timerDue steady.Time
	closed   bool
}

type link struct {
	down   *queue[message.Down]
	hangUp context.CancelFunc
}

// NewGateway opens no link until a shard is asked or watched. It sets the options' Links.
func NewGateway(o gateway.Options, dial Dial, log *slog.Logger) *Gateway {
	g := &Gateway{dial: dial, log: log, began: time.Now(), links: map[int]*link{}, timerDue: steady.Never}
	o.Links = links{g}
	g.core = gateway.New(o)
	g.timer = time.AfterFunc(time.Hour, g.tick)
	g.timer.Stop()
	return g
}

// Ask returns the shards' replies to a request. It fails only if ctx ends first.
func (g *Gateway) Ask(ctx context.Context, r *gateway.Request) (*gateway.Result, error) {
	done := make(chan *gateway.Result, 1)
	var ticket *gateway.Ticket
	g.call(func(now steady.Time) {
		ticket = g.core.Begin(now, r, func(result *gateway.Result) {
			g.roundTrip.Store(int64(g.core.RoundTrip()))
			done <- result
		})
	})
	select {
	case result := <-done:
		return result, nil
	case <-ctx.Done():
		g.call(func(now steady.Time) { g.core.Cancel(now, ticket) })
		return nil, context.Cause(ctx)
	}
}

// Watch is the core's.
func (g *Gateway) Watch(shard int) { g.call(func(now steady.Time) { g.core.Watch(now, shard) }) }

// Reach is the core's.
func (g *Gateway) Reach() (reach gateway.Reach) {
	g.call(func(now steady.Time) { reach = g.core.Reach(now) })
	return reach
}

// Offer is the core's.
func (g *Gateway) Offer(shards []int) (offer roster.Time) {
	g.call(func(now steady.Time) { offer = g.core.Offer(now, shards) })
	return offer
}

// Source is the core's.
func (g *Gateway) Source(shard, avoid int) (control int) {
	g.call(func(now steady.Time) { control = g.core.Source(now, shard, avoid) })
	return control
}

// HasBetterSource is the core's.
func (g *Gateway) HasBetterSource(shard, source int) (has bool) {
	g.call(func(now steady.Time) { has = g.core.HasBetterSource(now, shard, source) })
	return has
}

// RoundTrip is the core's, as of the last result. It takes no lock.
func (g *Gateway) RoundTrip() time.Duration { return time.Duration(g.roundTrip.Load()) }

// Redial breaks every link, as when the processes have moved or been given new keys. Each is opened again when it is next needed.
func (g *Gateway) Redial() {
	g.call(func(now steady.Time) {
		for _, control := range slices.Collect(maps.Keys(g.links)) {
			links{g}.HangUp(control)
			g.core.Disconnected(now, control)
		}
	})
}

// Close breaks every link for good. Any later request finds its shards out of reach.
func (g *Gateway) Close() {
	g.mu.Lock()
	g.closed = true
	g.mu.Unlock()
	g.Redial()
}

// call does something with the core, and then sets the timer.
func (g *Gateway) call(do func(now steady.Time)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := steady.Start.Add(time.Since(g.began))
	do(now)
	if due := g.core.Due(); due < g.timerDue && !g.closed {
		g.timerDue = due
		g.timer.Reset(due.Sub(now))
	}
}

func (g *Gateway) tick() {
	g.call(func(now steady.Time) {
		g.timerDue = steady.Never
		g.core.Tick(now)
	})
}

// links is the core's view of a Gateway, whose lock is held.
type links struct{ *Gateway }

func (g links) Send(control int, m *message.Down) {
	l := g.links[control]
	if l == nil {
		ctx, cancel := context.WithCancel(context.Background())
		if g.closed {
			cancel()
		}
		l = &link{down: newQueue[message.Down](ctx), hangUp: cancel}
		g.links[control] = l
		go g.run(ctx, control, l)
	}
	l.down.put(m)
}

func (g links) HangUp(control int) {
	if l := g.links[control]; l != nil {
		l.hangUp()
		delete(g.links, control)
	}
}

// run opens a link and reads it until it breaks. The core hears nothing of a link that has been hung up.
func (g *Gateway) run(ctx context.Context, control int, l *link) {
	up, err := g.dial(ctx, control, l.down)
	if err == nil {
		defer up.Close()
		err = readMessages(up, func(m *message.Up) {
			g.call(func(now steady.Time) {
				if g.links[control] == l {
					g.core.Receive(now, control, m)
				}
			})
		})
	}
	g.log.Debug("the link to a control process has ended", "to", control, "error", err)
	g.call(func(now steady.Time) {
		if g.links[control] == l {
			links{g}.HangUp(control)
			g.core.Disconnected(now, control)
		}
	})
}
