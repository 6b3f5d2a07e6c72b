package stream

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/ledger/resume"
)

// mostBehind is how long after an event was made a reader must have taken it.
// It bounds the events that a slow reader keeps in memory.
const mostBehind = 10 * time.Second

// chunk is the text of some events.
type chunk struct {
	// ready is set once the rest is. next is nil if the feed has ended.
	ready atomic.Bool
	text  []byte
	// label is set if one follows the text.
	label *feedLabel
	made  time.Time
	next  *chunk
}

func (p *chunk) isReady() bool { return p != nil && p.ready.Load() }

// bytes returns the most that a reader is usually sent of it.
func (p *chunk) bytes() int {
	if p.label == nil {
		return len(p.text)
	}
	return len(p.text) + len(p.label.text) + resume.LongestID
}

// chunks is a linked list to which one feed appends, and which each reader follows at its
// own pace. Chunks that the slowest reader has passed are garbage.
//
// Readers are woken one at a time, each by the one before. Thousands woken together would fill
// Go's run queue, and probes and queries would wait behind them. Readers wait in order, so
// once one wakes to find nothing new, all the rest are up to date too.
type chunks struct {
	// tail is the empty chunk that the feed will fill next. Only the feed uses it.
	tail  *chunk
	added *sync.Cond
}

func newChunks() *chunks {
	return &chunks{tail: new(chunk), added: sync.NewCond(new(sync.Mutex))}
}

func (ps *chunks) add(text []byte, label *feedLabel, now time.Time) {
	p := ps.tail
	ps.tail = new(chunk)
	p.text, p.label, p.made, p.next = text, label, now, ps.tail
	ps.release(p)
}

// end lets the readers finish. Nothing may be added afterwards.
func (ps *chunks) end() { ps.release(ps.tail) }

func (ps *chunks) release(p *chunk) {
	ps.added.L.Lock()
	p.ready.Store(true)
	ps.added.L.Unlock()
	ps.added.Signal()
}

func (ps *chunks) await(p *chunk) {
	if p.isReady() {
		return
	}
	ps.added.L.Lock()
	for !p.isReady() {
		ps.added.Wait()
	}
	ps.added.L.Unlock()
	ps.added.Signal()
}

// deliver writes every chunk from p on, until the feed ends, the token is
// revoked, or the reader has gone or fallen behind. It leaves out nothing but stale labels.
func (ps *chunks) deliver(conn Outlet, p *chunk, to *place, allowed func() bool) {
	for p != nil {
		ps.await(p)
		if !allowed() || conn.SetWriteDeadline(p.made.Add(mostBehind)) != nil {
			return
		}
		var err error
		if p, err = writeReady(conn, p, to); err != nil || p == nil {
			return
		}
		if to.writeOwed(conn, func(written int) bool { return written == 0 || !p.isReady() }) != nil {
			return
		}
	}
}

var gathered = sync.Pool{New: func() any { return new([16 << 10]byte) }}

// writeReady writes a chunk, and returns the next that it has not written.
// Small ones that are waiting go in the same write, since that is nearly all
// of the cost: the busier the server, the less it spends on each event.
func writeReady(conn Outlet, p *chunk, to *place) (_ *chunk, err error) {
	room := gathered.Get().(*[16 << 10]byte)
	defer gathered.Put(room)
	text := room[:0]
	fits := func(more int) bool { return len(text)+more <= len(room) }
	// add writes at once what does not fit. So a label after a long change is looked at only once that has gone.
	add := func(more []byte) (err error) {
		if fits(len(more)) {
			text = append(text, more...)
			return nil
		}
		if len(text) > 0 {
			_, err = conn.Write(text)
		}
		if text = room[:0]; err == nil {
			_, err = conn.Write(more)
		}
		return err
	}
	for first := true; err == nil && (first || p.isReady() && fits(p.bytes())); first, p = false, p.next {
		if err = add(p.text); err == nil && p.label != nil {
			err = to.sendLabel(p.label, add)
		}
	}
	if err == nil && len(text) > 0 {
		_, err = conn.Write(text)
	}
	return p, err
}
