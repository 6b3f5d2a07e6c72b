package httpapi

import (
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/httpapi/admit"
)

// shardStreamPath is where another process streams on a client's behalf.
const shardStreamPath = shardPrefix + "stream"

const (
	// A new reader has caught up once its next event is no older than caughtUp. It has longestOpening
	// for that and the first answer, which bounds the events that it keeps in memory meanwhile.
	caughtUp       = time.Second
	longestOpening = 2 * api.FirstAnswerPatience
)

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
	existing := s.Plan.SubregionsAt(s.Now())
	r, err := s.feeds.join(c, q)
	if err != nil {
		return err
	}
	// One that names no subregions ends when more begin, so that its client asks again and gets those too.
	tokenIsGood := s.stillAllowed(c)
	allowed := func() bool {
		return tokenIsGood() && (len(q.Subregions) > 0 || s.Plan.SubregionsAt(s.Now()) == existing)
	}
	conn, next, err := r.begin(c, allowed)
	if conn == nil {
		r.leave()
		return err
	}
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

// begin sends the headers and the first answer and, if that was slow, the events that
// queued behind it. It returns no outlet if the stream ends there.
func (r *reader) begin(c *call, allowed func() bool) (outlet, *feedChunk, error) {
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
	conn, err := c.openOutlet()
	if err != nil {
		return nil, nil, err
	}
	write := func() error {
		_, err := conn.Write(o.text)
		for err == nil && o.next.isReady() && time.Since(o.next.made) > caughtUp && allowed() {
			o.next, err = writeReady(conn, o.next)
		}
		return err
	}
	if c.whileRead(conn.SetWriteDeadline, time.Now().Add(longestOpening), write) != nil {
		o.next = nil // the reader has gone, and there is nobody to tell
	}
	return conn, o.next, nil
}
