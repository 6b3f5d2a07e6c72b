package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/export"
	"example.com/levee/internal/serve/problems"
)

func problem(status int, format string, args ...any) *api.Problem {
	return problems.New(status, format, args...)
}

func asProblem(err error) *api.Problem { return problems.In(err) }

func badRequest(err error) error { return problem(http.StatusBadRequest, "%v", err) }

// params returns the URL's parameters. Unlike URL.Query it drops none quietly.
func (c *call) params() (url.Values, error) {
	params, err := url.ParseQuery(c.URL.RawQuery)
	if err != nil {
		return nil, problem(http.StatusBadRequest, "cannot read the parameters: %v", err)
	}
	return params, nil
}

// only is params for a path that takes just these, once each.
func (c *call) only(names ...string) (url.Values, error) {
	params, err := c.params()
	for name, values := range params {
		switch {
		case len(names) == 0:
			return nil, problem(http.StatusBadRequest, "unknown parameter %s: %s takes none", name, c.URL.Path)
		case !slices.Contains(names, name):
			return nil, problem(http.StatusBadRequest, "unknown parameter %s: use %s", name, strings.Join(names, ", "))
		case len(values) > 1:
			return nil, problem(http.StatusBadRequest, "%s is given %d times: give it once", name, len(values))
		}
	}
	return params, err
}

// onlySubregions is subregions for a path that takes nothing else.
func (s *Server) onlySubregions(c *call) ([]int, error) {
	params, err := c.only("subregions")
	if err != nil {
		return nil, err
	}
	return s.subregions(params)
}

func (c *call) writeJSON(status int, v any) error {
	body, err := jsonLine(v)
	if err != nil {
		return err
	}
	if c.permit != nil {
		charge := c.permit.Hold
		if c.route != nil && !c.route.ledger { // its caller cannot ask for less
			charge = c.permit.Keep
		}
		if err := charge(int64(cap(body)) * 2); err != nil { // v may be as large
			return err
		}
	}
	return c.writeWhole(status, "application/json", body)
}

func jsonLine(v any) ([]byte, error) {
	body, err := json.Marshal(v)
	return append(body, '\n'), err
}

func (c *call) writeWhole(status int, contentType string, body []byte) error {
	if err := c.mayGet(); err != nil {
		return err
	}
	if len(body) >= leastCompressed && c.gzip.hasTime() {
		c.markCompressed()
		body = c.gzip.whole(body)
	}
	c.gzip = nil
	c.header().Set("Content-Length", strconv.Itoa(len(body)))
	c.begin(status, contentType)
	for piece := range slices.Chunk(body, 2*export.Piece) {
		if err := c.send(piece); err != nil {
			return err
		}
	}
	return nil
}

// problemOf puts a call's failure into the API's terms.
func (s *Server) problemOf(c *call, err error) (p *api.Problem) {
	var refusal *admit.Refusal
	switch {
	case errors.As(err, &p):
	case errors.As(err, &refusal):
		if p = overloadProblem(refusal); !refusal.Greedy {
			s.refusals.noteOverload()
		}
	case errors.Is(err, context.Canceled):
		p = problem(http.StatusRequestTimeout, "the client stopped waiting")
	default:
		s.Log.Error("request failed", "path", c.URL.Path, "error", err)
		p = problem(http.StatusInternalServerError, "%v", err)
	}
	return p
}

// refuse sends an error as an RFC 9457 problem.
func (s *Server) refuse(c *call, err error) {
	p := s.problemOf(c, err)
	s.Log.Debug("request refused", "path", c.URL.Path, "from", c.RemoteAddr, "status", p.Status, "detail", p.Detail)
	c.header().Del(api.LabelHeader)
	c.header().Del(api.WatermarkHeader)
	c.header().Del("Content-Encoding")
	if p.Status == http.StatusUnauthorized {
		c.header().Set("WWW-Authenticate", "Bearer")
	}
	if p.Temporary() {
		c.header().Set("Retry-After", "1")
		s.paceRefusal(c)
	}
	c.server = nil             // a refusal needs no token
	body, _ := json.Marshal(p) // strings and a number cannot fail
	_ = c.writeWhole(p.Status, "application/problem+json", append(body, '\n'))
}
