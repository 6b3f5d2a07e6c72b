package httpapi

import (
	"net"
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/httpapi/admit"
)

// shardStreamPath is where another process streams on a client's behalf.
const shardStreamPath = shardPrefix + "stream"

// stream serves GET /v1/readings/stream. Until the first answer it is an
// ordinary request, which can be refused with a status.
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
	s.keepOpen(c, conn, func() {
		defer r.leave()
		r.feed.feedChunks.deliver(conn, next, allowed)
	})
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

// begin sends the headers and the first answer. It returns no outlet if the stream ends there.
func (r *reader) begin(c *call) (outlet, *feedChunk, error) {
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
	conn, head, err := c.openOutlet()
	if err != nil {
		return nil, nil, err
	}
	_ = conn.SetWriteDeadline(time.Now().Add(mostBehind))
	write := func() error {
		_, err := (&net.Buffers{head, o.text}).WriteTo(conn)
		return err
	}
	if c.permit.Send(write, func() { _ = conn.SetWriteDeadline(time.Now()) }) != nil {
		o.next = nil // the reader has gone, and there is nobody to tell
	}
	return conn, o.next, nil
}
