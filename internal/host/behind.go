package host

import (
	"context"
	"io"
	"os"
	"sync/atomic"
	"time"
)

// markEvery is how often a process checks that it keeps up with its sockets.
const markEvery = 50 * time.Millisecond

// readMark finds out how far behind an overloaded process is in reading what
// has reached it. It sends itself a byte, which waits its turn as a storage
// node's reply would. A late timer would not show this: timers go first.
type readMark struct {
	origin time.Time
	// sent is when the last byte that has been read was sent, counted from origin.
	sent atomic.Int64
}

// newReadMark sends bytes until ctx ends. handle stands for what a reply must wait for once it is read.
func newReadMark(ctx context.Context, handle func()) (*readMark, error) {
	r, w, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	m := &readMark{origin: time.Now()}
	go func() {
		defer func() { _, _ = w.Close(), r.Close() }()
		mark := []byte{0}
		for ctx.Err() == nil {
			due := time.Since(m.origin) + markEvery
			// Another goroutine writes, so that this one waits in the poller.
			time.AfterFunc(markEvery, func() { _, _ = w.Write([]byte{0}) })
			_, _ = io.ReadFull(r, mark) // both ends are open
			handle()
			m.sent.Store(int64(due))
		}
	}()
	return m, nil
}

// behind returns how long something may have lain unread, to within markEvery.
func (m *readMark) behind() time.Duration {
	return max(0, time.Since(m.origin)-time.Duration(m.sent.Load())-markEvery)
}
