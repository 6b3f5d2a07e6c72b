package daemon

import (
	"context"
	"sync"

	"example.com/levee/internal/proto/message"
)

// outbox is a message.Sender that only queues. A control node sends under its
// lock, and a write to a socket may hand the core to the process that it wakes;
// every query would wait meanwhile. The queue stays short, since links never block.
//
// Probes need keep no order, and queries wait for them. So whoever has called
// the node takes them and passes them on, and several may do so at once.
type outbox struct {
	next message.Sender
	wake chan struct{}

	mu     sync.Mutex
	queued []outgoing
	probes []outgoing
}

type outgoing struct {
	to      message.Addr
	message *message.Message
}

// newOutbox passes messages on, in order, until ctx ends.
func newOutbox(ctx context.Context, next message.Sender) *outbox {
	o := &outbox{next: next, wake: make(chan struct{}, 1)}
	go o.run(ctx)
	return o
}

func (o *outbox) Send(to message.Addr, m *message.Message) {
	o.mu.Lock()
	if m.Probe != nil {
		o.probes = append(o.probes, outgoing{to, m})
		o.mu.Unlock()
		return
	}
	o.queued = append(o.queued, outgoing{to, m})
	o.mu.Unlock()
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

func (o *outbox) takeProbes() []outgoing {
	o.mu.Lock()
	defer o.mu.Unlock()
	taken := o.probes
	o.probes = nil
	return taken
}

func (o *outbox) pass(taken []outgoing) {
	for _, l := range taken {
		o.next.Send(l.to, l.message)
	}
}

func (o *outbox) run(ctx context.Context) {
	var taken []outgoing
	for {
		select {
		case <-ctx.Done():
			return
		case <-o.wake:
		}
		o.mu.Lock()
		taken, o.queued = o.queued, taken[:0]
		o.mu.Unlock()
		o.pass(taken)
		clear(taken)
	}
}
