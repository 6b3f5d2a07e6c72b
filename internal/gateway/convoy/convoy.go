// Package convoy has callers who wait together share one piece of work, which begins after the last of them came.
//
// So unlike a single flight, nobody is given the result of work that was already under way. That is what
// lets an answer rest on probes that were sent after its query arrived.
package convoy

import (
	"context"
	"math"
	"sync"
	"time"
)

// crowd is the fewest callers who are worth a pause.
const crowd = 4

// Lanes keeps those with different keys apart, so that they never wait for each other. It is safe for concurrent use.
type Lanes[Key comparable, In, Out any] struct {
	// Run does a convoy's work, and returns an Out for each In. Its context ends when all callers have left.
	Run func(ctx context.Context, key Key, ins []In) []Out
	// Rests has a lane pause after every convoy, for its mostWait. It is for work that is quick but costly, and that callers keep asking for.
	Rests bool

	mu    sync.Mutex
	lanes map[Key]*lane[In, Out]
}

type lane[In, Out any] struct {
	// forming is the only convoy that can be joined.
	forming *convoy[In, Out]
	running int
	// pause is set for a moment after a convoy that had company. The next leaves when that is over, or it has so many callers.
	pause    *time.Timer
	expected int
}

type convoy[In, Out any] struct {
	ins      []In
	callers  int
	mostWait time.Duration
	overdue  *time.Timer
	// cancel is set when it leaves, and outs before done is closed.
	cancel context.CancelFunc
	outs   []Out
	done   chan struct{}
}

// Join returns the results for ins. Their convoy leaves once the lane is free, or its first caller has waited for mostWait.
func (ls *Lanes[Key, In, Out]) Join(ctx context.Context, key Key, mostWait time.Duration, ins ...In) ([]Out, error) {
	ls.mu.Lock()
	l := ls.lane(key)
	if l.forming == nil {
		l.forming = &convoy[In, Out]{mostWait: mostWait, done: make(chan struct{})}
	}
	c, first := l.forming, len(l.forming.ins)
	c.ins = append(c.ins, ins...)
	c.callers++
	if l.running == 0 && c.callers >= l.expected {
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
	l.pause, l.expected = nil, 0
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	go func() {
		defer cancel()
		began := time.Now()
		c.outs = ls.Run(ctx, key, c.ins)
		ls.mu.Lock()
		defer ls.mu.Unlock()
		close(c.done)
		if l.running--; l.running == 0 && ls.Rests {
			ls.awaitReturns(key, l, math.MaxInt/2, c.mostWait)
		} else if l.running == 0 {
			ls.awaitReturns(key, l, c.callers, min(c.mostWait, time.Since(began)/2))
		}
	}()
}

// awaitReturns gives the callers who have been served a moment to come again. Otherwise
// a crowd splits into halves that take turns, and the work is done twice as often.
func (ls *Lanes[Key, In, Out]) awaitReturns(key Key, l *lane[In, Out], served int, moment time.Duration) {
	if l.expected = served; l.forming != nil {
		l.expected += l.forming.callers
	}
	goOn := func() {
		if l.forming != nil {
			ls.send(key, l)
		} else {
			delete(ls.lanes, key)
		}
	}
	if l.expected < crowd {
		goOn()
		return
	}
	var pause *time.Timer
	pause = time.AfterFunc(moment, func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		if l.pause == pause {
			goOn()
		}
	})
	l.pause = pause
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
