// Package logs keeps a process's own output from ever holding up its work, or filling its disk.
package logs

import (
	"io"
	"sync"
	"time"
)

const (
	// maxQueued bounds the bytes that wait. More are lost.
	maxQueued = 256 << 10
	// stuckAfter is how long a write may take before it counts as failing.
	stuckAfter = 5 * time.Second
	// retryEvery is how often a write that has failed is tried again.
	retryEvery = 2 * time.Second
	// flushPatience is how long a process that is ending waits for its last lines.
	flushPatience = time.Second
)

// Queue is an io.Writer that neither blocks nor fails. It passes lines on in order, once that can be done, and loses those that find it full.
type Queue struct {
	to io.Writer

	mu     sync.Mutex
	queued []byte
	// drained is nil unless a goroutine is writing, and is closed when that ends. It began its present write at began.
	drained chan struct{}
	began   time.Time
	failed  bool
}

// NewQueue returns a Queue that writes to w.
func NewQueue(w io.Writer) *Queue { return &Queue{to: w} }

func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.queued) < maxQueued {
		q.queued = append(q.queued, line...)
	}
	if q.drained == nil {
		q.drained, q.began = make(chan struct{}), time.Now()
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.queued) > 0 {
		lines := q.queued
		q.queued, q.began = nil, time.Now()
		q.mu.Unlock()
		n, err := q.to.Write(lines)
		q.mu.Lock()
		if q.failed = err != nil; q.failed {
			if q.queued = append(lines[n:], q.queued...); len(q.queued) > 2*maxQueued {
				q.queued = lines[n:]
			}
			q.mu.Unlock()
			time.Sleep(retryEvery)
			q.mu.Lock()
		}
	}
	close(q.drained)
	q.drained = nil
}

// Failing reports whether the last write failed, or the present one is stuck.
func (q *Queue) Failing() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.failed || q.drained != nil && time.Since(q.began) >= stuckAfter
}

// Flush waits a moment for what is queued to be written.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained, failed := q.drained, q.failed
	q.mu.Unlock()
	if drained != nil && !failed {
		select {
		case <-drained:
		case <-time.After(flushPatience):
		}
	}
}
