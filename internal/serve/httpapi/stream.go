package httpapi

import (
	"example.com/levee/api"
	"example.com/levee/internal/serve/admit"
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
	if c.URL.Path == shardStreamPath {
		for _, name := range clientParameters {
			params.Del(name)
		}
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
