package httpapi

import (
	"context"
	"net"
	"sync"
)

// net/http sends a response's first 4 KB on their own, and TLS then sends 16 KB at a time. Each
// write crosses the network stack and wakes the client, which costs as much as gathering an
// answer. So while a piece is being sent, its writes are kept back until the last.

// corkedListener accepts TCP connections that can be corked: told to buffer their writes for a while.
type corkedListener struct {
	net.Listener
	room int
}

// These are the most bytes that a corked connection buffers. A write that does not fit flushes the
// buffer and is then sent without being copied.
const plainRoom, tlsRoom = 8 << 10, 64 << 10

func (l corkedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &corkedConn{TCPConn: tcp, room: l.room}, nil
	}
	return conn, err
}

type corkedConn struct {
	*net.TCPConn
	room int

	// mu is held across a write, since TLS may answer its peer from the goroutine that reads.
	mu sync.Mutex
	// kept is nil unless the connection is corked.
	kept *[]byte
}

func (c *corkedConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.kept == nil {
		return c.TCPConn.Write(b)
	}
	kept := *c.kept
	if len(kept)+len(b) <= cap(kept) {
		*c.kept = append(kept, b...)
		return len(b), nil
	}
	*c.kept = kept[:0]
	n, err := (&net.Buffers{kept, b}).WriteTo(c.TCPConn)
	return max(0, int(n)-len(kept)), err
}

// together calls write, and sends all that it wrote before returning. A nil connection only calls it.
func (c *corkedConn) together(write func() error) error {
	if c == nil {
		return write()
	}
	buf := takeBuffer(c.room)
	defer returnBuffer(buf)
	c.mu.Lock()
	c.kept = buf
	c.mu.Unlock()

	err := write()

	c.mu.Lock()
	defer c.mu.Unlock()
	kept := *buf
	*buf, c.kept = kept[:0], nil
	if err != nil || len(kept) == 0 {
		return err
	}
	_, err = c.TCPConn.Write(kept)
	return err
}

type corkKey struct{}

// withCork is for http.Server.ConnContext.
func withCork(ctx context.Context, conn net.Conn) context.Context {
	if corked, ok := plainConn(conn).(*corkedConn); ok {
		return context.WithValue(ctx, corkKey{}, corked)
	}
	return ctx
}

// connection returns the call's, or nil in a test's own server.
func (c *call) connection() *corkedConn {
	corked, _ := c.Context().Value(corkKey{}).(*corkedConn)
	return corked
}

// multiplexed reports whether other calls may be using the connection too.
func (c *call) multiplexed() bool { return c.ProtoMajor > 1 }

// cork returns nil unless the call has its connection to itself.
func (c *call) cork() *corkedConn {
	if c.multiplexed() {
		return nil
	}
	return c.connection()
}
