package httpapi

import (
	"context"
	"net"
	"sync"
	"time"
)

type connectionKey struct{}

// withConnection is for http.Server.ConnContext.
func withConnection(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, plainConn(conn))
}

// connection returns the call's, or nil in a test's own server.
func (c *call) connection() *net.TCPConn {
	if conn, ok := c.Context().Value(connectionKey{}).(*gatheringConn); ok {
		return conn.TCPConn
	}
	return nil
}

// visitor returns the account of the call's connection, or nil in a test's own server.
func (c *call) visitor() *visitor {
	if conn, ok := c.Context().Value(connectionKey{}).(*gatheringConn); ok {
		return conn.visitor
	}
	return nil
}

// multiplexed reports whether other calls may be using the connection too.
func (c *call) multiplexed() bool { return c.ProtoMajor > 1 }

// extendDeadline lets the reader of a call with readerGrace pause, until restore is called. HTTP/2 gives each
// write to a connection writePatience, whichever call it is for.
func (c *call) extendDeadline() (restore func()) {
	conn, ok := c.Context().Value(connectionKey{}).(*gatheringConn)
	if !ok || !c.multiplexed() || c.readerGrace == 0 {
		return func() {}
	}
	conn.changeDeadline(func() { conn.extensions++ })
	return sync.OnceFunc(func() { conn.changeDeadline(func() { conn.extensions-- }) })
}

func (c *gatheringConn) SetWriteDeadline(t time.Time) error {
	c.changeDeadline(func() { c.deadline = t })
	return nil
}

func (c *gatheringConn) changeDeadline(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if change(); c.extensions > 0 && !c.deadline.IsZero() {
		c.writes.set(c.deadline.Add(longReaderGrace))
	} else {
		c.writes.set(c.deadline)
	}
}
