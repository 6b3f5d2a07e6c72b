package httpapi

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/serve/buffers"
)

// net/http writes the first 4 KB of a response by themselves, and TLS each 16 KB after that. Every write
// costs a pass through the network stack and wakes the client, so those of one piece are gathered into one.

const (
	// mostGathered takes an answer with some hundreds of gaps.
	mostGathered = 128 << 10
	// A write longer than any TLS record is a whole body, and is not copied.
	longestRecord = 17 << 10
)

type gatheringListener struct {
	net.Listener
	strangers *strangers
}

func (l gatheringListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if plain, ok := conn.(*net.TCPConn); ok {
		c := &gatheringConn{TCPConn: plain, quiet: transport.NewQuiet(plain), looks: newLookTimer(), visitor: l.strangers.admit(plain)}
		c.reads.change, c.writes.change = expiring(plain.SetReadDeadline), expiring(plain.SetWriteDeadline)
		return c, err
	}
	return conn, err
}

type gatheringConn struct {
	*net.TCPConn
	quiet   *transport.Quiet
	visitor *visitor
	// mu is never held while a write waits, since TLS may write from another goroutine, as when it closes.
	mu sync.Mutex
	// held lies in room. Both are nil unless writes are being gathered.
	room, held []byte
	// deadline is the one that was last set for writes. It is put off while there are extensions: see extendDeadline.
	deadline   time.Time
	extensions int
	// reads and writes keep the deadlines. looks serves each writeWatch in turn, unless calls share the connection.
	reads, writes lazyTimer
	looks         *lookTimer
	// turn is set while the connection has one of handshakeTurns.
	turn atomic.Pointer[chan struct{}]
}

func (c *gatheringConn) Read(p []byte) (int, error) {
	n, err := c.quiet.Read(p)
	c.visitor.hasRead(n)
	return n, err
}

func (c *gatheringConn) Write(p []byte) (int, error) {
	c.endTurn()
	c.mu.Lock()
	before := c.held
	if before != nil && len(p) <= longestRecord && len(before)+len(p) <= cap(before) {
		c.held = append(before, p...)
		c.mu.Unlock()
		return len(p), nil
	}
	c.held = before[len(before):]
	c.mu.Unlock()
	written, err := c.quiet.WriteBoth(before, p)
	if len(before) > 0 {
		c.reuse(before)
	}
	return max(0, written-len(before)), err
}

// reuse makes room of what has been sent, unless more has been put behind it.
func (c *gatheringConn) reuse(sent []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.held) == 0 && c.room != nil && &c.room[:1][0] == &sent[0] {
		c.held = c.room
	}
}

// gather calls write, which has about so many bytes, and then sends what that has written. After a failure the connection is closed.
func (c *gatheringConn) gather(size int, write func() error) error {
	const headers = 2 << 10
	room := buffers.Take(min(size+headers, mostGathered))
	defer buffers.Return(room)
	c.mu.Lock()
	c.room, c.held = *room, *room
	c.mu.Unlock()
	err := write()
	for held := c.take(); len(held) > 0; held = c.take() {
		if _, failed := c.quiet.WriteBoth(held, nil); failed != nil {
			err, _ = failed, c.Close()
		}
	}
	return err
}

// take returns what is held. If that is nothing, the gathering ends.
func (c *gatheringConn) take() (held []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if held, c.held = c.held, c.held[len(c.held):]; len(held) == 0 {
		c.room, c.held = nil, nil
	}
	return held
}

// gathered has a write leave in one piece, unless other calls share its connection.
func (c *call) gathered(size int, write func() error) func() error {
	conn, ok := c.Context().Value(connectionKey{}).(*gatheringConn)
	if !ok || c.multiplexed() {
		return write
	}
	return func() error { return conn.gather(size, write) }
}
