package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/serve/buffers"
	"example.com/levee/internal/serve/export"
	"example.com/levee/internal/serve/problems"
)

// Any server takes any request, and passes on those that are another's business. It does so as a proxy would, with the
// client's own token. A control process passes a read that reaches past the shards beside it to a gateway. A gateway
// passes all that it does not gather to the shard that it is about.

// passedForHeader has the address of the client whose request has been passed on. Such a request is served where it
// arrives, so none goes round in a circle.
const passedForHeader = "Levee-Passed-For"

// passedHeaders are those of a request that go with it, and keptBack those of a response that do not.
var (
	passedHeaders = []string{"Authorization", "User-Agent", "Accept", "Accept-Encoding", "Content-Type", api.EraHeader, api.LastEventIDHeader, api.ProgressHeader}
	keptBack      = []string{"Connection", "Date", api.LoadHeader}
)

// IsFromServer reports whether a request says that another server has sent it, for itself or for a client.
func IsFromServer(r *http.Request) bool {
	return r.Header[passedForHeader] != nil || transport.IsPeerToken(tokenOf(r))
}

func (c *call) wasPassedOn() bool { return c.Request.Header[passedForHeader] != nil }

// host returns the client's address, and before it that of any server which has passed its request on.
func (c *call) host() string {
	host, _, _ := net.SplitHostPort(c.RemoteAddr)
	if c.wasPassedOn() {
		return host + " for " + c.Request.Header.Get(passedForHeader)
	}
	return host
}

// gatheredPaths are those whose replies a server puts together from the shards' parts, with no shard of its own.
var gatheredPaths = map[string]bool{
	"/v1/readings": true, "/v1/readings/stream": true, "/v1/overview": true, "/v1/series": true, "/v1/peaks": true, "/v1/rules/trial": true, "/v1/latest": true,
	"/v1/status": true, consoleStatusPath: true, "/v1/alarms": true, "/v1/actions": true, "/v1/maintenance": true, "/v1/sensors": true, surveyPath: true,
	instrumentsPath: true, instrumentReadingsPath: true, instrumentStreamPath: true,
}

// isGathered is false for an answer that comes with a ticket, since only a control process signs.
func (c *call) isGathered() bool {
	withTicket := strings.Contains(c.URL.RawQuery, "keepable") && c.URL.Query().Has("keepable")
	return gatheredPaths[c.route.path] && !withTicket
}

// passIfFar has a gateway serve a read that reaches past the shards beside this one. It reports whether that has dealt with it.
func (s *Server) passIfFar(c *call) (passed bool, err error) {
	gateways := s.peers.GatewayClient()
	// A status is about the process that gives it, and so only its far parts come from a gateway.
	if gateways == nil || c.wasPassedOn() || !c.isGathered() || c.Method == http.MethodPost || strings.HasSuffix(c.route.path, "/status") {
		return false, nil
	}
	named, err := s.subregionsNamedBy(c.URL.Query())
	if err != nil || s.isNear(named) {
		return false, nil //nolint:nilerr // the route says what is wrong
	}
	err = s.passOn(c, gateways, nil)
	unreached, failed := errors.AsType[unreachedError](err)
	switch refusal := problems.OverloadIn(err); {
	case refusal != nil:
		refusal.Everywhere = true // any other control process would ask the same gateways
		return true, refusal
	case !failed:
		return true, err
	case s.Plan.ShardOf(named[len(named)-1])-s.Plan.ShardOf(named[0]) <= 1:
		return false, nil // one or two shards cost little to ask
	}
	return true, problem(http.StatusServiceUnavailable, "no gateway can take this request, which reaches over more than two shards: ask about fewer subregions, or try again shortly. %v", unreached)
}

// isNear reports whether some subregions are all of this shard and those beside it.
func (s *Server) isNear(subregions []int) bool {
	return !slices.ContainsFunc(subregions, func(n int) bool { return !s.peers.IsBeside(s.Plan.ShardOf(n)) })
}

// subregionsNamedBy returns those that a request is about, in order.
func (s *Server) subregionsNamedBy(params url.Values) ([]int, error) {
	if subregion, named := api.SubregionOfAlarm(params.Get("id")); named && subregion < s.Plan.Subregions() {
		return []int{subregion}, nil
	}
	if params.Has("names") {
		return s.subregionsOfNames(params.Get("names"))
	}
	for _, name := range []string{"subregions", "district", "subregion"} {
		if params.Has(name) {
			return s.parseSubregions(params.Get(name))
		}
	}
	return s.subregions(nil)
}

// shardFor returns the shard of the alarm, sensor, kept answer or first subregion that a request names. If it names none, any will do.
func (s *Server) shardFor(c *call, body []byte) int {
	params := c.URL.Query()
	var placed api.PlacedNote
	switch path := c.route.path; {
	case strings.HasPrefix(path, "/v1/alarms/"):
		params = url.Values{"id": {c.PathValue("id")}}
	case strings.HasPrefix(path, "/v1/sensors/"), path == "/v1/evidence" && !params.Has("subregion"):
		if id, err := s.sensor(cmp.Or(c.PathValue("id"), params.Get("sensor"))); err == nil {
			home, _ := s.Plan.Home(id)
			return s.Plan.ShardOf(home)
		}
	case path == "/v1/kept/{id}":
		if found := s.findKept(c, []string{c.PathValue("id")}); len(found) > 0 {
			return found[c.PathValue("id")].shard
		}
	case path == postPath:
		if shard, found := s.shardOfPost(body); found {
			return shard
		}
	case path == "/v1/notes" && json.Unmarshal(body, &placed) == nil && placed.Subregions != "":
		params = url.Values{"subregions": {placed.Subregions}}
	}
	if named, err := s.subregionsNamedBy(params); err == nil && len(named) < s.Plan.Subregions() {
		return s.Plan.ShardOf(named[0])
	}
	return s.anyShard()
}

// anyShard returns the first that has a process which is up.
func (s *Server) anyShard() int {
	for shard := range s.Plan.Shards() {
		if slices.ContainsFunc(s.Plan.ProcessesOf(shard), s.peers.States.IsUp) {
			return shard
		}
	}
	return 0
}

// passToShard has a request served by a process of the shard that it is about.
func (s *Server) passToShard(c *call) (err error) {
	var body []byte
	if c.Method == http.MethodPost {
		if err := s.refuseStale(c); err != nil && !c.route.reads() {
			return err
		}
		if body, err = c.readBody(writePatience, maxRevisions); err != nil {
			return err
		}
		if len(bytes.TrimSpace(body)) == 0 && !c.route.reads() {
			body = []byte("{}") // which says the same, and lets it be known whether a server has taken it
		}
	}
	shard := s.shardFor(c, body)
	err = s.passOn(c, s.peers.ShardClient(shard), body)
	unreached, failed := errors.AsType[unreachedError](err)
	switch {
	case !failed:
		return err
	case errors.Is(unreached.error, client.ErrMayHaveActed):
		return problem(http.StatusServiceUnavailable, "no control process of shard %d has confirmed this; it may still take effect, and with a request_id it is safe to repeat: %v", shard, unreached)
	}
	return problem(http.StatusServiceUnavailable, "no control process of shard %d could do this: %v", shard, unreached)
}

// unreachedError says that no server has given a response to pass back.
type unreachedError struct{ error }

// passOn sends a request to one of some servers, and its response back to the client as it comes.
func (s *Server) passOn(c *call, to *client.Client, body []byte) (err error) {
	c.client = c.clientOf(c.route.path)
	if c.permit, err = s.passGate.Enter(c.client); err != nil {
		return err
	}
	defer c.leave()
	if err := c.permit.Keep(int64(len(body)) + passedBytes); err != nil {
		return err
	}
	c.keepWaiting()
	ctx, cancel := context.WithCancel(c.Context())
	defer cancel()
	defer context.AfterFunc(s.closing, cancel)()
	out := (&http.Request{Method: c.Method, URL: c.URL, Header: http.Header{}}).WithContext(s.traced(ctx, c, cancel))
	for _, name := range passedHeaders {
		if value := c.Request.Header.Get(name); value != "" {
			out.Header.Set(name, value)
		}
	}
	out.Header.Set(passedForHeader, c.host())
	resp, err := to.Forward(out, body, !c.route.reads())
	if refusal := problems.OverloadIn(err); refusal != nil {
		return refusal
	} else if err != nil {
		return cmp.Or[error](c.Context().Err(), unreachedError{err})
	}
	defer resp.Body.Close()
	return c.passBack(resp)
}

// traced passes on the word that long work goes on. It gives a request up if the process has stalled by the time that
// the body is asked for: its client may have moved on, and the shard would date the change too late.
func (s *Server) traced(ctx context.Context, c *call, cancel func()) context.Context {
	absent, pulse := c.absentBefore, c.pulse
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got100Continue: func() {
			if s.absent() != absent {
				cancel()
			}
		},
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			pulse.beat()
			return nil
		},
	})
}

// passedBytes is about what a request takes while it is passed on.
const passedBytes = 2 * export.Piece

func (c *call) passBack(resp *http.Response) error {
	for name, values := range resp.Header {
		if !slices.Contains(keptBack, name) {
			c.header()[name] = values
		}
	}
	// The server that answers has judged the token, and goes on doing so.
	c.server = nil
	if resp.Header.Get(api.ReadingsHeader) != "" {
		c.readerGrace = longReaderGrace
	}
	c.begin(resp.StatusCode, resp.Header.Get("Content-Type"))
	buf := buffers.Take(export.Piece)
	defer buffers.Return(buf)
	for piece := (*buf)[:cap(*buf)]; ; {
		n, readErr := resp.Body.Read(piece)
		if err := c.send(piece[:n]); err != nil || errors.Is(readErr, io.EOF) {
			return err
		} else if readErr != nil {
			return readErr
		}
	}
}
