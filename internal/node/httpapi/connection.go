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
	conn, _ := c.Context().Value(connectionKey{}).(*net.TCPConn)
	return conn
}

// multiplexed reports whether other calls may be using the connection too.
func (c *call) multiplexed() bool { return c.ProtoMajor > 1 }
