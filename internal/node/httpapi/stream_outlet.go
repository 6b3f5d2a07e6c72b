package httpapi

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"time"

	"example.com/levee/api"
)

// sendBuffer bounds what the kernel keeps for a slow reader.
const sendBuffer = 64 << 10

// outlet is where a stream's events are written.
type outlet interface {
	io.Writer
	SetWriteDeadline(time.Time) error
}

// openOutlet begins a stream's response, and returns what must be written before the first event.
//
// Over HTTP/1.1 it takes the connection from net/http, whose goroutines and buffers would cost a
// stream several times what it needs. Over HTTP/2 the connection is shared, so the stream stays a response.
func (c *call) openOutlet() (out outlet, head []byte, err error) {
	c.header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold events back
	if conn := c.connection(); conn != nil {
		_ = conn.SetWriteBuffer(sendBuffer) // without it the system's own bound holds
	}
	response := http.NewResponseController(c.ResponseWriter)
	if c.multiplexed() {
		c.begin(http.StatusOK, api.StreamContentType)
		return flushingOutlet{c.ResponseWriter, response}, nil, nil
	}
	header := c.header().Clone()
	header.Set("Content-Type", api.StreamContentType)
	header.Set("Connection", "close")
	text := bytes.NewBufferString("HTTP/1.1 200 OK\r\n")
	_ = header.Write(text) // a Buffer cannot fail
	text.WriteString("\r\n")

	conn, _, err := response.Hijack()
	if err != nil {
		return nil, nil, err
	}
	c.status = http.StatusOK
	return conn, text.Bytes(), nil
}

// keepOpen has deliver run once the call has given back its permit, for as long as it likes.
func (s *Server) keepOpen(c *call, out outlet, deliver func()) {
	conn, taken := out.(net.Conn)
	if !taken {
		c.afterwards = deliver
		return
	}
	s.sockets.AddStreams(1)
	go func() {
		deliver()
		_ = plainConn(conn).Close() // TLS's farewell could block
		s.sockets.AddStreams(-1)
	}()
}

// flushingOutlet sends each write of a response at once.
type flushingOutlet struct {
	response io.Writer
	*http.ResponseController
}

func (o flushingOutlet) Write(text []byte) (int, error) {
	n, err := o.response.Write(text)
	if err != nil {
		return n, err
	}
	return n, o.Flush()
}

func plainConn(conn net.Conn) net.Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return conn
}
