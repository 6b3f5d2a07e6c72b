package frames

import (
	"context"
	"io"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/shard/outlet"
)

// Shard is the control process behind an Outlet.
type Shard interface {
	// Pulse says how it fares, without waiting.
	Pulse() *message.Pulse
	// Answer runs on a goroutine of its own, and either calls reply once or returns a refusal. ctx ends
	// when the reply is no longer wanted, or has all been sent. If Answer returns sooner, the rest is not sent.
	Answer(ctx context.Context, q *message.Question, reply func(message.Head, []byte)) *api.Problem
}

// Outlet runs an outlet.Outlet for one link. Reading it gives what goes up to the gateway.
type Outlet struct {
	*queue[message.Up]
	cancel context.CancelFunc
	shard  Shard

	mu     sync.Mutex
	outlet *outlet.Outlet
}

// NewOutlet returns one that lasts until ctx ends, or it is closed.
func NewOutlet(ctx context.Context, shard Shard) *Outlet {
	ctx, cancel := context.WithCancel(ctx)
	o := &Outlet{queue: newQueue[message.Up](ctx), cancel: cancel, shard: shard}
	o.outlet = outlet.New(host{o})
	return o
}

// Loop opens a link to a shard in the same process, as a Dial does.
func Loop(ctx context.Context, shard Shard, down io.Reader) (up io.ReadCloser) {
	o := NewOutlet(ctx, shard)
	go func() { _ = o.Serve(down) }() // it ends only when the core hangs up
	return o
}

// Serve takes what comes down from the gateway until that fails, and then closes the outlet.
func (o *Outlet) Serve(down io.Reader) error {
	defer o.Close()
	return readMessages(down, func(m *message.Down) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.outlet.Receive(m)
	})
}

// Close ends the link's questions, and makes its reader fail.
func (o *Outlet) Close() error {
	o.cancel()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.outlet.Close()
	return nil
}

// host is the state machine's view of an Outlet, whose lock is held.
type host struct{ *Outlet }

func (h host) Pulse() *message.Pulse { return h.shard.Pulse() }

func (h host) Send(m *message.Up) { h.put(m) }

func (h host) Answer(q *message.Question) (ended func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	go h.answer(ctx, q)
	return cancel
}

func (o *Outlet) answer(ctx context.Context, q *message.Question) {
	refusal := o.shard.Answer(ctx, q, func(head message.Head, body []byte) {
		head.Number = q.Number
		o.mu.Lock()
		defer o.mu.Unlock()
		o.outlet.Reply(head, body)
	})
	if refusal != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.outlet.Refuse(q.Number, refusal)
	}
}
