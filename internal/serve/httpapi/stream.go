package httpapi

import (
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/stream"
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
	join := s.feeds.Join
	if c.URL.Path == shardStreamPath {
		join = s.feeds.JoinRelay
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
	r, err := join(c.client, q)
	if err != nil {
		return err
	}
	// One that names no subregions ends when more begin, so that its client asks again and gets those too.
	// So does one whose stretch is redefined.
	tokenIsGood := s.stillAllowed(c)
	allowed := func() bool {
		return tokenIsGood() && sameStretches() && (len(q.Subregions) > 0 || s.Plan.SubregionsAt(s.Now()) == existing)
	}
	conn, err := s.beginStream(c, r, allowed)
	if conn == nil {
		r.Leave()
		return err
	}
	s.keepOpen(c, conn, func() {
		defer r.Leave()
		r.Deliver(conn, allowed)
	})
	return nil
}

// beginStream sends the headers and the first answer. It returns no outlet if the stream ends there.
func (s *Server) beginStream(c *call, r *stream.Reader, allowed func() bool) (stream.Outlet, error) {
	request := stream.Call{
		Context: c.Context(), Permit: c.permit, MayGet: c.mayGet, WhileRead: c.whileRead,
		Hold: func(bytes int64) error { return hold(c, bytes) },
		Admit: func(cost time.Duration) error {
			if err := c.permit.Expect(min(queryCost+cost, longCost)); err != nil {
				return err
			}
			return c.permit.Work(c.Context())
		},
	}
	first, err := r.Await(request)
	if err != nil {
		return nil, err
	}
	if c.Method == http.MethodHead {
		c.begin(http.StatusOK, api.StreamContentType)
		return nil, nil
	}
	markRoundTrip(c, s.feeds.Distance())
	if conn := c.connection(); conn != nil && !r.IsVital() {
		_ = conn.SetWriteBuffer(sendBuffer) // without it the system's own bound holds
	}
	conn, err := c.openOutlet()
	if err != nil {
		return nil, err
	}
	r.Begin(request, first, conn, allowed)
	return conn, nil
}
