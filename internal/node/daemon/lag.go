package daemon

import (
	"context"
	"io"
	"os"
	"sync/atomic"
	"time"
)

const (
	// markEvery is how often a process checks that it keeps up with its sockets.
	markEvery = 50 * time.Millisecond
	// A lag fades by one part in fading at each check, so by half in half a second.
	fading = 15

	// Up to usualLag a process is not overloaded.
	usualLag = 10 * time.Millisecond
	// A probe and its reply wait their turn many times, and for a storage node
	// that may be short of the same cores. So a reply gets graceFactor times the lag, up to mostGrace.
	graceFactor = 30
	mostGrace   = 4 * time.Second
)

// lagMeter finds out how long an overloaded process takes to read what has
// reached it. It sends itself a byte, which waits its turn as a storage node's
// reply would. A late timer would not show this: timers go first.
type lagMeter struct {
	origin time.Time
	// due is when the byte that has yet to be read was to be sent, counted from origin.
	due atomic.Int64
	// worst is the longest that recent ones took.
	worst atomic.Int64
	// samples gets how long each took, if it has room.
	samples chan time.Duration
}

// newLagMeter sends bytes until ctx ends. handle stands for what a reply must wait for once it is read.
func newLagMeter(ctx context.Context, handle func()) (*lagMeter, error) {
	r, w, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	m := &lagMeter{origin: time.Now(), samples: make(chan time.Duration, 1)}
	go func() {
		defer func() { _, _ = w.Close(), r.Close() }()
		for mark := make([]byte, 1); ctx.Err() == nil; {
			m.due.Store(int64(time.Since(m.origin) + markEvery))
			// Another goroutine writes, so that this one waits in the poller.
			time.AfterFunc(markEvery, func() { _, _ = w.Write([]byte{0}) })
			_, _ = io.ReadFull(r, mark) // both ends are open
			handle()
			select {
			case m.samples <- m.overdue():
			default:
			}
			worst := min(m.lag(), mostGrace/graceFactor*2) // a pause is soon forgotten
			m.worst.Store(int64(worst - worst/fading))
		}
	}()
	return m, nil
}

func (m *lagMeter) overdue() time.Duration {
	return max(0, time.Since(m.origin)-time.Duration(m.due.Load()))
}

func (m *lagMeter) lag() time.Duration { return max(time.Duration(m.worst.Load()), m.overdue()) }

// overload returns how many times usualLag the process lags, and at least 1.
func (m *lagMeter) overload() float64 { return max(1, float64(m.lag())/float64(usualLag)) }

// grace returns how much longer than the deadline a storage node's reply may take, if it may have lain in its socket for so long.
func (m *lagMeter) grace(unread time.Duration) time.Duration {
	return m.overdue() + min(mostGrace, unread+graceFactor*max(0, m.lag()-usualLag))
}
