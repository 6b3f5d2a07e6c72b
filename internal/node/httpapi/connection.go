package httpapi

import (
	"context"
	"net"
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

// multiplexed reports whether other calls may be using the connection too.
func (c *call) multiplexed() bool { return c.ProtoMajor > 1 }
