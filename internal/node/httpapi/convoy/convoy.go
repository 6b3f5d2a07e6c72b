// Package convoy has callers who wait together share one piece of work, which begins after the last of them came.
//
// So unlike a single flight, nobody is given the result of work that was already under way. That is what
// lets an answer rest on probes that were sent after its query arrived.
package convoy

import (
	"context"
	"sync"
	"time"
)

// Lanes keeps those with different keys apart, so that they never wait for each other. It is safe for concurrent use.
type Lanes[Key comparable, In, Out any] struct {
	// Run does a convoy's work, and returns an Out for each In. Its context ends when all callers have left.
	Run func(ctx context.Context, key Key, ins []In) []Out

	mu    sync.Mutex
	lanes map[Key]*lane[In, Out]
}

type lane[In, Out any] struct {
	// forming is the only convoy that can be joined.
	forming *convoy[In, Out]
	running int
}

type convoy[In, Out any] struct {
	ins     []In
	callers int
	overdue *time.Timer
	// cancel is set when it leaves, and outs before done is closed.
	cancel context.CancelFunc
	outs   []Out
	done   chan struct{}
}

// Join returns the results for ins. Their convoy leaves once none is under way in the lane, or its first caller has waited for mostWait.
func (ls *Lanes[Key, In, Out]) Join(ctx context.Context, key Key, mostWait time.Duration, ins ...In) ([]Out, error) {
	ls.mu.Lock()
	l := ls.lane(key)
	if l.forming == nil {
		l.forming = &convoy[In, Out]{done: make(chan struct{})}
	}
	c, first := l.forming, len(l.forming.ins)
	c.ins = append(c.ins, ins...)
	c.callers++
	if l.running == 0 {
		ls.send(key, l)
	} else if c.overdue == nil {
		c.overdue = time.AfterFunc(mostWait, func() {
			ls.mu.Lock()
			defer ls.mu.Unlock()
			if l.forming == c {
				ls.send(key, l)
			}
		})
	}
	ls.mu.Unlock()

	select {
	case <-c.done:
		return c.outs[first : first+len(ins)], nil
	case <-ctx.Done():
		ls.mu.Lock()
		defer ls.mu.Unlock()
		if c.callers--; c.callers == 0 && l.forming == c {
			l.forming = nil
		} else if c.callers == 0 {
			c.cancel()
		}
		return nil, ctx.Err()
	}
}

func (ls *Lanes[Key, In, Out]) lane(key Key) *lane[In, Out] {
	if ls.lanes == nil {
		ls.lanes = map[Key]*lane[In, Out]{}
	}
	if ls.lanes[key] == nil {
		ls.lanes[key] = new(lane[In, Out])
	}
	return ls.lanes[key]
}

// send starts the convoy that is forming. The caller holds the lock.
func (ls *Lanes[Key, In, Out]) send(key Key, l *lane[In, Out]) {
	c := l.forming
	if l.forming = nil; c.overdue != nil {
		c.overdue.Stop()
	}
	l.running++
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	go func() {
		defer cancel()
		c.outs = ls.Run(ctx, key, c.ins)
		ls.mu.Lock()
		defer ls.mu.Unlock()
		close(c.done)
		if l.running--; l.running == 0 && l.forming != nil {
			ls.send(key, l)
		} else if l.running == 0 {
			delete(ls.lanes, key)
		}
	}()
}

// Waiting returns how many callers' convoys have yet to leave.
func (ls *Lanes[Key, In, Out]) Waiting() (callers int) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, l := range ls.lanes {
		if l.forming != nil {
			callers += l.forming.callers
		}
	}
	return callers
}
