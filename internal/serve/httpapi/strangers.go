package httpapi

import (
	"container/list"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
)

// Until a request has shown a token, nothing says whose share it counts against. So all connections share one budget
// for what they have sent before that, and for the requests that need no token. Going over it closes the connection
// that has been quiet longest. To refuse the newest instead would let strangers shut out a caller who has a token.

// These are in bytes of memory.
const (
	strangersBudget = 192 << 20
	// connectionBytes is for a connection's goroutines and buffers, with TLS. requestBytes is for those of a request.
	connectionBytes, requestBytes = 32 << 10, 32 << 10
	// perByteRead is what net/http makes of a byte at worst, which is in a header of many short lines.
	perByteRead = 24
	// fieldBytes is what a header field takes beyond its text.
	fieldBytes = 128
	// heavyFrom is more than an ordinary caller is charged on its way to showing a token.
	heavyFrom = 160 << 10
)

// These are in bytes as they are sent.
const (
	// ordinaryRequest is what a connection that has shown a token may send uncharged, before it shows one again.
	ordinaryRequest = 1 << 10
	// mostReadAhead is how much of its later requests a connection's buffers may have when one ends.
	mostReadAhead = 32 << 10
)

// strangers is that budget.
type strangers struct {
	budget int64

	mu sync.Mutex
	// The class that takes more loses a connection, so that a flood of one sort does not drive out the other.
	light, heavy chargeClass
}

func newStrangers() *strangers { return &strangers{budget: strangersBudget} }

// chargeClass has *visitor, the longest quiet first.
type chargeClass struct {
	list.List
	bytes int64
}

// visitor is a connection's account with the budget.
type visitor struct {
	strangers *strangers
	conn      io.Closer
	// vouching counts its requests in progress that have shown a token. Their client answers for the connection meanwhile.
	vouching atomic.Int32

	mu sync.Mutex
	// known is set once any request has shown a token.
	known, closed bool
	// read counts the bytes that have come since then, and serving is the memory of its requests that have shown none.
	read, serving int64
	// wanted is what it last asked to be charged.
	wanted int64

	// These are under the strangers' lock, which is taken after mu.
	charged int64
	class   *chargeClass
	place   *list.Element
}

func (s *strangers) admit(conn io.Closer) *visitor {
	v := &visitor{strangers: s, conn: conn}
	v.update(func() {})
	return v
}

// update makes a change, and charges for the outcome. A nil visitor, as in a test's own server, is not charged.
func (v *visitor) update(change func()) {
	if v == nil {
		return
	}
	v.mu.Lock()
	change()
	var evicted []*visitor
	if bytes := v.bytes(); bytes > 0 || v.wanted > 0 {
		v.wanted, evicted = bytes, v.strangers.charge(v, bytes)
	}
	v.mu.Unlock()
	for _, other := range evicted {
		_ = other.conn.Close()
	}
}

func (v *visitor) bytes() int64 {
	switch {
	case v.closed || v.vouching.Load() > 0:
		return 0
	case v.known:
		return v.serving + perByteRead*max(0, v.read-ordinaryRequest)
	}
	return connectionBytes + v.serving + perByteRead*v.read
}

func (v *visitor) hasRead(bytes int) {
	if v != nil && bytes > 0 && v.vouching.Load() == 0 {
		v.update(func() { v.read += int64(bytes) })
	}
}

// saidHello says that what has been read so far was a TLS hello, and no header.
func (v *visitor) saidHello() { v.update(func() { v.read = 0 }) }

func (v *visitor) leave() { v.update(func() { v.closed = true }) }

// serve accounts for a request until done is called.
func (v *visitor) serve(c *call) (done func()) {
	if c.role > anyone || c.root {
		v.update(func() {
			v.known, v.read = true, 0
			v.vouching.Add(1)
		})
		return func() { v.update(func() { v.vouching.Add(-1) }) }
	}
	bytes := requestBytes + headerBytes(c.Request)
	v.update(func() { v.serving += bytes })
	return func() { v.update(func() { v.serving, v.read = v.serving-bytes, min(v.read, mostReadAhead) }) }
}

// headerBytes returns the memory of a request's header. Over HTTP/2 a few bytes can stand for a long one.
func headerBytes(r *http.Request) int64 {
	bytes := 2 * len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			bytes += len(name) + len(value) + fieldBytes
		}
	}
	return int64(bytes)
}

// charge sets what a visitor takes, and returns those that must be closed to keep within the budget.
func (s *strangers) charge(v *visitor, bytes int64) (evicted []*visitor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.set(v, bytes)
	for s.light.bytes+s.heavy.bytes > s.budget {
		class := &s.light
		if s.heavy.bytes > s.light.bytes {
			class = &s.heavy
		}
		quietest := class.Front().Value.(*visitor)
		s.set(quietest, 0)
		evicted = append(evicted, quietest)
	}
	return evicted
}

func (s *strangers) set(v *visitor, bytes int64) {
	if v.class != nil {
		v.class.Remove(v.place)
		v.class.bytes -= v.charged
	}
	v.charged, v.class, v.place = bytes, nil, nil
	if bytes == 0 {
		return
	}
	v.class = &s.light
	if bytes >= heavyFrom {
		v.class = &s.heavy
	}
	v.class.bytes += bytes
	v.place = v.class.PushBack(v)
}
