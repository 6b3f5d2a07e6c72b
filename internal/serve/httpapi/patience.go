package httpapi

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/serve/admit"
)

// How long a write takes says little of its reader. The kernel wakes a writer only once a third
// of its buffer is free, and on a narrow link that can take minutes. So a client is given up
// when it has acknowledged no byte for writePatience.

const (
	// progressEvery is how often a write that waits is looked at.
	progressEvery = time.Second
	// mostUnsent takes 2 s at 64 kbit/s.
	mostUnsent = 16 << 10
)

// writeWatch moves a write's deadline on while its reader takes bytes.
type writeWatch struct {
	setDeadline func(time.Time) error
	taken       func() uint64
	// latest, unless zero, is the deadline however steady the reader.
	latest time.Time
	// grace is added to writePatience.
	grace time.Duration
	// timer is the connection's, or else made by start.
	timer     *lookTimer
	ownsTimer bool

	mu   sync.Mutex
	seen uint64
	over bool
}

// lookTimer calls a writeWatch's look.
type lookTimer struct {
	lazyTimer
	watch atomic.Pointer[writeWatch]
}

func newLookTimer() *lookTimer {
	t := new(lookTimer)
	t.change = func(come bool) {
		if w := t.watch.Load(); come && w != nil {
			go w.look()
		}
	}
	return t
}

func (w *writeWatch) start() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ownsTimer = w.timer == nil; w.ownsTimer {
		w.timer = newLookTimer()
	}
	now := time.Now()
	_ = w.setDeadline(now.Add(writePatience + w.grace)) // a test's recorder has no deadline
	w.timer.watch.Store(w)
	w.timer.set(now.Add(progressEvery))
}

func (w *writeWatch) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	deadline := time.Now().Add(writePatience + w.grace)
	if w.over || !w.latest.IsZero() && deadline.After(w.latest) {
		return
	}
	if taken := w.taken(); taken > w.seen {
		w.seen = taken
		_ = w.setDeadline(deadline)
	}
	w.timer.set(time.Now().Add(progressEvery))
}

func (w *writeWatch) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.over = true
	if w.ownsTimer {
		w.timer.stop()
	} else if w.timer.watch.CompareAndSwap(w, nil) {
		w.timer.set(time.Time{})
	}
}

// interrupt makes the write fail at once.
func (w *writeWatch) interrupt() {
	w.stop()
	_ = w.setDeadline(time.Now())
}

// whileRead gives up the call's core and calls write. The write fails once the client has stopped
// reading, or at the time latest if that is not zero.
func (c *call) whileRead(setDeadline func(time.Time) error, latest time.Time, write func() error) error {
	if conn := c.connection(); conn != nil && c.multiplexed() {
		transport.LimitUnsent(conn, mostUnsent) // HTTP/2 times each write to its connection as well
	}
	w := &writeWatch{setDeadline: setDeadline, taken: c.taken, latest: latest, grace: c.readerGrace}
	if conn, ok := c.Context().Value(connectionKey{}).(*gatheringConn); ok && !c.multiplexed() {
		w.timer = conn.looks
	}
	w.start()
	defer w.stop()
	restore := c.extendDeadline()
	defer restore()
	if c.permit == nil {
		return write()
	}
	err := c.permit.Send(write, func() {
		c.noteCutOff()
		restore()
		w.interrupt()
	})
	if errors.Is(err, admit.ErrFull) {
		c.noteCutOff()
	}
	return err
}

// noteCutOff lets another shard find out that its reply broke off for want of memory.
func (c *call) noteCutOff() {
	if c.server != nil {
		c.server.refusals.noteOverload()
	}
}

// taken returns how many bytes of the call's connection its client has acknowledged.
func (c *call) taken() uint64 {
	if conn := c.connection(); conn != nil {
		return transport.Acknowledged(conn)
	}
	return 0
}

// sendingWriter holds another package's handler to the same patience.
type sendingWriter struct {
	http.ResponseWriter
	call *call
	// err is that of the first write to fail.
	err error
}

func (w *sendingWriter) Write(piece []byte) (int, error) {
	if w.err == nil {
		w.err = w.call.send(piece)
	}
	return len(piece), w.err
}

// ServeHTTP bounds the last write of every response, which net/http makes once the handler has returned.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	defer s.logPanic(r)
	s.mux.ServeHTTP(w, r)
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writePatience)) // a test's recorder has no deadline
}
