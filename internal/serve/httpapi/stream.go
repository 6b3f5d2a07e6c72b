package httpapi

import (
	"cmp"
	"net/http"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/admit"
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
	sameStretches := s.whileMeansTheSame(params.Get("subregions"))
	if err := s.resolveStretches(params); err != nil {
		return err
	}
	q, err := api.ParseStreamQuery(params)
	if err != nil {
		return badRequest(err)
	}
	q.LastEventID = c.Request.Header.Get(api.LastEventIDHeader)
	existing := s.Plan.SubregionsAt(s.Now())
	r, err := s.feeds.join(c, q)
	if err != nil {
		return err
	}
	// One that names no subregions ends when more begin, so that its client asks again and gets those too.
	// So does one whose stretch is redefined.
	tokenIsGood := s.stillAllowed(c)
	allowed := func() bool {
		return tokenIsGood() && sameStretches() && (len(q.Subregions) > 0 || s.Plan.SubregionsAt(s.Now()) == existing)
	}
	conn, next, err := r.begin(c, allowed)
	if conn == nil {
		r.leave()
		return err
	}
	s.keepOpen(c, conn, func() {
		defer r.leave()
		r.feed.feedChunks.deliver(conn, next, &r.place, allowed)
	})
	return nil
}

// reader is one stream's place at a feed.
type reader struct {
	feed   *feed
	client admit.Client
	place  place
	// opening gets the first events.
	opening chan *opening
}

// opening is a whole answer and its label, from which the feed's events go on. Readers who join together share one.
type opening struct {
	answer []byte
	label  *feedChunk
	// The answer has what was taken after from. Nothing was taken until after started.
	from, started api.Time
	// unanswered are the shards that it lacks.
	unanswered []int

	mu sync.Mutex
	// missed has what its readers are owed, by their ids.
	missed map[string][]owed
}

// begin sends the headers and the first answer and, if that was slow, the events that
// queued behind it. It returns no outlet if the stream ends there.
func (r *reader) begin(c *call, allowed func() bool) (outlet, *feedChunk, error) {
	c.permit.Vacate() // a crowd would otherwise leave no seat for the round that it waits for
	var o *opening
	select {
	case o = <-r.opening:
	case <-r.feed.ended:
		return nil, nil, r.feed.err
	case <-c.Context().Done():
		return nil, nil, c.Context().Err()
	}
	if err := cmp.Or(c.mayGet(), c.permit.Hold(int64(len(o.answer)))); err != nil {
		return nil, nil, err
	}
	if c.Method == http.MethodHead {
		c.begin(http.StatusOK, api.StreamContentType)
		return nil, nil, nil
	}
	markRoundTrip(c, r.feed.feeds.server.Node.RoundTrip())
	conn, err := c.openOutlet()
	if err != nil {
		return nil, nil, err
	}
	r.place.open(r.feed, o)
	next := o.label
	write := func() error {
		_, err := conn.Write(o.answer)
		if err == nil && len(r.place.owed) > 0 {
			_ = c.permit.Hold(0) // it fails only if the next write will
			r.place.await()
			if err := c.mayGet(); err != nil {
				return err
			}
			err = r.place.writeOwed(conn, func(written int) bool { return written < bytesBeforeLabel })
		}
		for err == nil && (next == o.label || next.isReady() && time.Since(next.made) > caughtUp && allowed()) {
			next, err = writeReady(conn, next, &r.place)
		}
		return err
	}
	if c.whileRead(conn.SetWriteDeadline, time.Now().Add(longestOpening), write) != nil {
		next = nil // the reader has gone, and there is nobody to tell
	}
	return conn, next, nil
}
