package httpapi

import (
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/shard/control"
)

// subregionRead is a read that gives one T for each subregion of a query, as a series or its peaks do.
type subregionRead[T any] struct {
	query *query.Query
	// cost and bytes are about what all of them take of a core, and of memory until they are sent.
	cost  time.Duration
	bytes int64
	// check, if set, may refuse the read once the storage nodes have replied.
	check func(*control.PendingQuery) error
	one   func(pending *control.PendingQuery, i int, pause func() error) (T, error)
	// labels returns an answer with a part for each. vouches reports whether one has any label but unavailable.
	labels  func([]T) *api.Answer
	vouches func(T) bool
}

// expect refuses a read for which the server has no time or memory.
func (r *subregionRead[T]) expect(s *Server, c *call) error {
	if err := s.admit(c, r.cost); err != nil {
		return err
	}
	return c.permit.Hold(r.bytes)
}

// anywhere reads any subregions, with ask if they are not all this shard's. It returns holding a core.
func (r *subregionRead[T]) anywhere(s *Server, c *call, ask func(*join.Joiner) ([]T, error)) ([]T, error) {
	if s.ownsAll(r.query.Subregions) {
		all, err := r.own(s, c)
		if err != nil {
			return nil, err
		}
		return all, c.permit.Work(c.Context())
	}
	if err := r.expect(s, c); err != nil {
		return nil, err
	}
	return ask(s.joiner(c, r.cost))
}

// reply is the body of this shard's reply to another process.
func (r *subregionRead[T]) reply(s *Server, c *call) ([]byte, error) {
	r.query.Delay(c.waited)
	all, err := r.own(s, c)
	if err != nil && !errors.Is(err, join.ErrHasty) {
		return nil, err
	}
	return codec.Encode(all), nil
}

// own reads subregions that must all be this shard's.
func (r *subregionRead[T]) own(s *Server, c *call) (all []T, _ error) {
	if err := s.checkShare(r.query, c.clockTrouble == nil); err != nil {
		return nil, err
	}
	if err := r.expect(s, c); err != nil {
		return nil, err
	}
	defer c.permit.Rest()
	pending, err := s.await(c, *r.query)
	if err == nil && r.check != nil {
		err = r.check(pending)
	}
	if err != nil {
		return nil, err
	}
	err = eachPart(s, c, len(r.query.Subregions), r.cost, func(i int, pause func() error) (T, error) {
		return r.one(pending, i, pause)
	}, func(one T) error {
		all = append(all, one)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if c.clockTrouble != nil && slices.ContainsFunc(all, r.vouches) {
		return nil, c.clockTrouble // as in answerShare
	}
	c.verdict = new(s.judge.Of(s.Now(), r.labels(all)))
	return all, nil
}

// announceLabels sets the headers that go with such a read, given an answer that has its labels. It returns the status.
func (s *Server) announceLabels(c *call, label api.Label, watermark api.Time, labels *api.Answer) (status int) {
	c.header().Set(api.LabelHeader, string(label))
	c.header().Set(api.WatermarkHeader, watermark.String())
	return s.mark(c, labels)
}

// takeFormat returns a request's parameters, with any names of stretches resolved, and apart from them its format. The first of some is the default.
func (s *Server) takeFormat(c *call, formats ...string) (params url.Values, format string, err error) {
	if params, err = c.params(); err != nil {
		return nil, "", err
	}
	given := params["format"]
	if format = formats[0]; given != nil {
		format = given[0]
	}
	if len(given) > 1 || !slices.Contains(formats, format) {
		return nil, "", problem(http.StatusBadRequest, "format=%.200s: use %s, once", format, strings.Join(formats, " or "))
	}
	params.Del("format")
	return params, format, s.resolveStretches(params)
}
