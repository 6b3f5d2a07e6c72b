package httpapi

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/httpapi/admit"
)

const (
	// sendBuffer bounds what the kernel keeps for a slow reader.
	sendBuffer = 64 << 10

	// shardStreamPath is where another process streams on a client's behalf.
	shardStreamPath = shardPrefix + "stream"
)

// stream serves GET /v1/readings/stream. Until the first answer it is an
// ordinary request, which can be refused with a status. It then takes the
// connection from net/http, whose goroutines and buffers would cost a stream
// several times what it needs.
func (s *Server) stream(c *call) error {
	params, err := c.params()
	if err != nil {
		return err
	}
	if c.URL.Path == shardStreamPath { // these have named the call's client
		params.Del("client")
		params.Del("duty")
	}
	if err := s.resolveStretches(params); err != nil {
		return err
	}
	q, err := api.ParseStreamQuery(params)
	if err != nil {
		return badRequest(err)
	}
	r, err := s.feeds.join(c, q)
	if err != nil {
		return err
	}
	conn, next, err := r.begin(c)
	if conn == nil {
		r.leave()
		return err
	}
	allowed := s.stillAllowed(c)
	s.sockets.AddStreams(1)
	go func() {
		r.feed.feedChunks.deliver(conn, next, allowed)
		_ = plainConn(conn).Close() // TLS's farewell could block
		s.sockets.AddStreams(-1)
		r.leave()
	}()
	return nil
}

// reader is one stream's place at a feed.
type reader struct {
	feed   *feed
	client admit.Client
	// opening gets the first events.
	opening chan opening
}

// opening is a whole answer and its label, and where the feed's events go on from there.
type opening struct {
	text []byte
	next *feedChunk
}

// begin sends the headers and the first answer. It returns no connection if the stream ends there.
func (r *reader) begin(c *call) (net.Conn, *feedChunk, error) {
	var o opening
	select {
	case o = <-r.opening:
	case <-r.feed.ended:
		return nil, nil, r.feed.err
	case <-c.Context().Done():
		return nil, nil, c.Context().Err()
	}
	if err := c.permit.Hold(int64(len(o.text))); err != nil {
		return nil, nil, err
	}
	if c.Method == http.MethodHead {
		c.begin(http.StatusOK, api.StreamContentType)
		return nil, nil, nil
	}
	header := c.header().Clone()
	header.Set("Content-Type", api.StreamContentType)
	header.Set("Connection", "close")
	header.Set("X-Accel-Buffering", "no") // nginx would otherwise hold events back
	head := bytes.NewBufferString("HTTP/1.1 200 OK\r\n")
	_ = header.Write(head) // a Buffer cannot fail
	head.WriteString("\r\n")

	conn, _, err := http.NewResponseController(c.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	c.status = http.StatusOK
	if tcp, ok := plainConn(conn).(interface{ SetWriteBuffer(bytes int) error }); ok {
		_ = tcp.SetWriteBuffer(sendBuffer) // without it the system's own bound holds
	}
	_ = conn.SetWriteDeadline(time.Now().Add(mostBehind))
	write := func() error {
		_, err := (&net.Buffers{head.Bytes(), o.text}).WriteTo(conn)
		return err
	}
	if c.permit.Send(write, func() { _ = conn.SetWriteDeadline(time.Now()) }) != nil {
		o.next = nil // the reader has gone, and there is nobody to tell
	}
	return conn, o.next, nil
}

func plainConn(conn net.Conn) net.Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return conn
}
