package httpapi

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/stream"
)

// sendBuffer bounds what the kernel keeps for a slow reader. It also bounds what a round trip carries, so a vital stream, whose first
// answer may have 100 MB, goes without.
const sendBuffer = 64 << 10

// openOutlet begins a stream's response.
//
// Over HTTP/1.1 it takes the connection from net/http, whose goroutines and buffers would cost a
// stream several times what it needs. Over HTTP/2 the connection is shared, so the stream stays a response.
func (c *call) openOutlet() (stream.Outlet, error) {
	c.header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold events back
	response := http.NewResponseController(c.ResponseWriter)
	if c.multiplexed() {
		c.begin(http.StatusOK, api.StreamContentType)
		return flushingOutlet{c.ResponseWriter, response}, nil
	}
	header := c.header().Clone()
	header.Set("Content-Type", api.StreamContentType)
	header.Set("Connection", "close")
	chunked := c.ProtoAtLeast(1, 1)
	if chunked {
		header.Set("Transfer-Encoding", "chunked")
	}
	text := bytes.NewBufferString("HTTP/1.1 200 OK\r\n")
	_ = header.Write(text) // a Buffer cannot fail
	text.WriteString("\r\n")

	conn, _, err := response.Hijack()
	if err != nil {
		return nil, err
	}
	c.status = http.StatusOK
	return &takenOutlet{Conn: conn, head: text.Bytes(), chunked: chunked}, nil
}

// takenOutlet is a connection that was taken from net/http. It sends each write as a chunk,
// since some clients hand over nothing of a body without chunks until their buffer is full.
type takenOutlet struct {
	net.Conn
	// head goes before the first write.
	head []byte
	// chunked is false for HTTP/1.0, as some proxies speak it.
	chunked, broken bool
}

// framer gathers a write, and chunks writes to it in chunks.
type framer struct {
	*bufio.Writer
	chunks io.Writer
}

var framers = sync.Pool{New: func() any {
	w := bufio.NewWriterSize(nil, 17<<10)
	return &framer{w, httputil.NewChunkedWriter(w)}
}}

func (o *takenOutlet) Write(text []byte) (int, error) {
	w := framers.Get().(*framer)
	defer framers.Put(w)
	w.Reset(o.Conn)
	defer w.Reset(nil)
	body := io.Writer(w)
	if o.chunked {
		body = w.chunks
	}
	_, _ = w.Write(o.head) // w keeps the first error for Flush
	n, _ := body.Write(text)
	err := w.Flush()
	o.head, o.broken = nil, err != nil
	return n, err
}

// end tells a reader that still reads that the body is whole, and hangs up.
func (o *takenOutlet) end() {
	if o.chunked && !o.broken && o.SetWriteDeadline(time.Now().Add(time.Second)) == nil {
		_, _ = io.WriteString(o.Conn, "0\r\n\r\n")
	}
	_ = plainConn(o.Conn).Close() // TLS's farewell could block
}

// keepOpen has deliver run once the call has given back its permit, for as long as it likes.
func (s *Server) keepOpen(c *call, out stream.Outlet, deliver func()) {
	conn, taken := out.(*takenOutlet)
	if !taken {
		c.afterwards = deliver
		return
	}
	s.sockets.AddStreams(1)
	go func() {
		deliver()
		conn.end()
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
