package httpapi

import (
	"cmp"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/buffers"
	"example.com/levee/internal/serve/export"
	"example.com/levee/internal/serve/keeper"
	"example.com/levee/internal/serve/peer"
	linkend "example.com/levee/internal/shard/outlet"
)

// role is what a token may do. Each includes those before it.
type role int

const (
	anyone role = iota
	// poster can only post instruments' readings. A route that lets it change anything must refuse a viewer itself.
	poster
	viewer
	// desk is an operator's token that is limited to a district. A route that takes it must call refuseOutside.
	desk
	operator
)

func (r role) String() string {
	return [...]string{"anyone", "poster", "viewer", "operator", "operator"}[r]
}

// call is one request being served.
type call struct {
	http.ResponseWriter
	*http.Request
	bearer
	// server and route are set for a request from outside, whose token is checked again as it goes on.
	server *Server
	route  *route
	// client and permit are set on routes that need a token.
	client admit.Client
	permit *admit.Permit
	// admitted is set once the call has been to the shedder, so that it waits there only once.
	admitted bool
	// date is the present as the clock was judged, for a route that reads the ledger. A later reading may have leapt.
	date    roster.Time
	arrived time.Time
	// due is set for a round of a national stream, as in a join.Joiner.
	due roster.Time
	// waited is that of a question, and verdict is set for one whose reply has parts.
	waited  time.Duration
	verdict *linkend.Verdict
	// doubtedShards are other shards whose replies have come from a replica that doubted them, while another gave none.
	doubtedShards []int
	// clockTrouble is set if the call is served though the clock cannot be relied on, and is the refusal that others get.
	clockTrouble error
	// dateUnconfirmed is set if a change has been dated by the servers' word alone.
	dateUnconfirmed bool
	// revisedBefore is what the process knew when the request was read, and metStall is set if it had just been stalled then.
	revisedBefore *revision.State
	metStall      bool
	// absentBefore counts the process's absences until the token was last checked.
	absentBefore uint64
	// pulse is set while a client that has asked for that is told of long work.
	pulse *pulse
	// readerGrace is how much longer than writePatience its client may read nothing.
	readerGrace time.Duration
	// gzip is set if the response is to be compressed, unless it is small or there is no time.
	gzip *compressor
	// onMap is set if the answer is to have coordinates.
	onMap *api.Map
	// status is zero until the response has begun.
	status int
	// afterwards, if set, writes the rest of the response, which does not count towards the call's time.
	afterwards func()
}

type route struct {
	method, path string
	needs        role
	// ledger marks a route that reads the ledger. Its calls pass the main gate, and are refused until the
	// process has caught up, but see tooEarlyFor.
	ledger bool
	// serve returns an *api.Problem to refuse the request.
	serve func(*Server, *call) error
}

// reads reports whether the route gives something out, and changes nothing.
func (r *route) reads() bool { return r.method == http.MethodGet || r.path == "/v1/backup/pieces" }

// routes is the public API. A test holds it to api/openapi.yaml.
var routes = []route{
	{"GET", "/v1/readings", viewer, true, seenThrough((*Server).readings)},
	{"GET", "/v1/readings/stream", viewer, true, (*Server).stream},
	{"GET", "/v1/overview", viewer, true, seenThrough((*Server).overview)},
	{"GET", "/v1/series", viewer, true, seenThrough((*Server).series)},
	{"GET", "/v1/peaks", viewer, true, seenThrough((*Server).peaks)},
	{"GET", "/v1/latest", viewer, true, seenThrough((*Server).latestReadings)},
	{"GET", "/v1/proof", viewer, true, (*Server).proof},
	{"GET", "/v1/export/readings", viewer, true, (*Server).exportReadings},
	{"GET", "/v1/export/records", viewer, true, (*Server).exportRecords},
	{"GET", "/v1/evidence", viewer, true, (*Server).evidence},
	{"GET", "/v1/status", viewer, true, (*Server).status},
	{"GET", "/v1/alarms", viewer, true, (*Server).alarms},
	{"POST", "/v1/alarms/{id}/ack", desk, true, actOnAlarm(api.VerbAck)},
	{"POST", "/v1/alarms/{id}/clear", desk, true, actOnAlarm(api.VerbClear)},
	{"GET", "/v1/rules", viewer, true, (*Server).rules},
	{"GET", "/v1/rules/trial", viewer, true, seenThrough((*Server).tryRules)},
	{"POST", "/v1/rules/apply", desk, true, (*Server).applyRules},
	{"GET", instrumentsPath, viewer, true, (*Server).instrumentList},
	{"GET", instrumentReadingsPath, viewer, true, (*Server).instrumentReadings},
	{"GET", instrumentStreamPath, viewer, true, (*Server).instrumentStream},
	{"GET", "/v1/instruments/schedules", poster, true, (*Server).instrumentSchedules},
	{"POST", "/v1/instruments/apply", desk, true, (*Server).applyInstruments},
	{"POST", postPath, poster, true, (*Server).post},
	{"GET", "/v1/map", viewer, false, (*Server).drawing},
	{"GET", "/v1/servers", viewer, false, (*Server).servers},
	{"GET", "/v1/settings", viewer, false, (*Server).settings},
	{"GET", "/v1/webhook/secret", desk, false, (*Server).webhookSecret},
	{"GET", "/v1/backup", operator, false, (*Server).backup},
	{"POST", "/v1/backup/pieces", operator, false, (*Server).backupPieces},
	{"POST", "/v1/import", operator, true, (*Server).importSalvage},
	{"GET", "/v1/maintenance", viewer, true, (*Server).maintenance},
	{"GET", "/v1/sensors", viewer, true, (*Server).sensors},
	{"POST", "/v1/sensors/{id}/retire", desk, true, actOnSensor(api.VerbRetire)},
	{"POST", "/v1/sensors/{id}/enroll", desk, true, actOnSensor(api.VerbEnroll)},
	{"POST", "/v1/sensors/{id}/revoke", operator, true, (*Server).revokeSensor},
	{"GET", "/v1/actions", viewer, true, (*Server).actions},
	{"GET", "/v1/kept", viewer, true, (*Server).keptList},
	{"GET", "/v1/kept/{id}", viewer, true, (*Server).keptAnswer},
	{"POST", "/v1/notes", desk, true, (*Server).note},
	{"GET", "/v1/report", viewer, true, (*Server).report},
	{"GET", "/v1/tokens", operator, true, (*Server).tokens},
	{"POST", "/v1/tokens/add", operator, true, (*Server).addToken},
	{"POST", "/v1/tokens/{name}/revoke", operator, true, (*Server).revokeToken},
	{"GET", "/v1/revisions", operator, false, (*Server).revisions},
	{"POST", "/v1/revisions/add", operator, false, (*Server).takeRevisions},
	{"GET", "/metrics", viewer, false, (*Server).scrape},
	{"GET", "/healthz", anyone, false, (*Server).liveness},
	{"GET", "/readyz", anyone, false, (*Server).readiness},
	{"GET", "/openapi.yaml", anyone, false, func(_ *Server, c *call) error { return c.text("application/yaml", api.OpenAPI) }},
}

// privateRoutes are for other control processes, the console and Levee's developers.
var privateRoutes = []route{
	shardMissed.route(), shardAlarmAction.route(), shardSensorAction.route(), shardRevoke.route(),
	shardNote.route(), shardPost.route(), shardAttended.route(), shardRecalled.route(), shardImport.route(), shardImportPosts.route(), shardPollStorage.route(),
	{"GET", shardStreamPath, operator, true, (*Server).stream},
	{"POST", keptPath, operator, false, (*Server).exchangeKept},
	{"POST", storedPath, operator, false, (*Server).sayIfStored},
	{"GET", peer.ReissuesPath, anyone, false, (*Server).tellReissues},
	{"POST", surveyPath, operator, true, (*Server).surveyForControl},
	{"POST", exchangePath, operator, false, (*Server).exchange},
	{"POST", revision.CanvassPath, operator, false, (*Server).vote},
	{"POST", revision.ProposePath, operator, false, (*Server).takeProposal},
	{"POST", keeper.HandOverPath, operator, false, (*Server).takeOverKept},
	{"GET", consoleStatusPath, viewer, true, (*Server).status},
	{"GET", radioMapPath, viewer, true, (*Server).radioMap},
	{"GET", "/debug/pprof/", operator, false, func(_ *Server, c *call) error { return c.delegate(pprof.Index) }},
	{"GET", "/debug/pprof/profile", operator, false, func(_ *Server, c *call) error { return c.delegate(pprof.Profile) }},
}

func (s *Server) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	for _, table := range [][]route{routes, privateRoutes} {
		for _, r := range table {
			mux.Handle(r.path, s.handler(r))
		}
	}
	mux.HandleFunc(linkPath, s.serveLink)
	unknown := s.handler(route{path: "unknown", serve: func(_ *Server, c *call) error {
		return problem(http.StatusNotFound, "there is nothing at %s: /openapi.yaml lists the paths", c.URL.Path)
	}})
	mux.Handle("/v1/", unknown)
	if s.Console != nil {
		mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
			c := &call{ResponseWriter: w, Request: r}
			defer c.visitor().serve(c)()
			_ = c.delegate(s.Console.ServeHTTP) // only the connection can fail
		})
	} else {
		mux.Handle("/", unknown)
	}
	return mux
}

// writePatience is how long a client may read nothing of a response.
const writePatience = 10 * time.Second

func (s *Server) handler(r route) http.HandlerFunc {
	observe := s.metrics.route(r.path)
	return func(w http.ResponseWriter, req *http.Request) {
		began := time.Now()
		state := s.Revisions.State()
		c := &call{ResponseWriter: w, Request: req, bearer: s.bearerOf(state, tokenOf(req)), revisedBefore: state, arrived: began}
		c.server, c.route, c.absentBefore = s, &r, s.absent()
		defer c.visitor().serve(c)()
		c.metStall = s.stalls != nil && s.stalls.draining(began)
		// A cached answer would keep its label after a node has died.
		w.Header()["Cache-Control"] = noStore
		w.Header()["X-Content-Type-Options"] = noSniff
		if allowOtherOrigins(w, req) {
			return
		}
		err := s.dispatch(r, c)
		cutOff := err != nil && c.status != 0
		if err != nil && !cutOff {
			s.refuse(c, err)
		}
		observe(c.status, time.Since(began))
		if c.afterwards != nil {
			c.afterwards()
		}
		if cutOff {
			// The connection ends without the closing chunk, so the client knows.
			panic(http.ErrAbortHandler)
		}
	}
}

var noStore, noSniff = []string{"no-store"}, []string{"nosniff"}

func (s *Server) dispatch(r route, c *call) error {
	if !strings.HasSuffix(r.path, "/readings") { // which goes by its cost
		bell.LongWork()
	}
	if err := cmp.Or(c.checkHeader(), s.refuseOtherEra(c)); err != nil {
		return err
	}
	if r.needs > anyone && c.role > anyone {
		if err := s.checkAfterAbsence(c, r); err != nil {
			return err
		}
	}
	switch {
	case !r.allows(c.Method):
		c.header().Set("Allow", strings.Join(r.methods(), ", "))
		return problem(http.StatusMethodNotAllowed, "%s takes %s, not %s", c.URL.Path, strings.Join(r.methods(), " or "), c.Method)
	case c.root && strings.HasPrefix(r.path, "/v1/revisions") && s.isGateway():
		return s.passToShard(c)
	case c.root && strings.HasPrefix(r.path, "/v1/revisions"):
		return s.serveAside(r, c) // so the root can always replace a token that is lost or stolen
	case c.role == anyone && r.needs > anyone:
		if err := s.refuseUnheardOf(c); err != nil {
			return err
		}
		return c.unauthorized()
	case c.role < r.needs && c.role == desk:
		return problem(http.StatusForbidden, "this needs an operator's token for the whole network, and yours is limited to district %s", c.district.Name)
	case c.role < r.needs && c.role == poster:
		return problem(http.StatusForbidden, "a poster's token may only post instruments' readings")
	case c.role < r.needs:
		return problem(http.StatusForbidden, "this needs the operator token; the viewer token may only read")
	case strings.HasPrefix(r.path, shardPrefix) && r.needs > anyone && !s.isPeer(c):
		return problem(http.StatusForbidden, "this is for control processes")
	}
	return s.own.dispatch(r, c)
}

// dispatchAtShard serves a call whose token a control process has accepted.
func (s *Server) dispatchAtShard(r route, c *call) error {
	if passed, err := s.passIfFar(c); passed {
		return err
	}
	switch {
	case r.needs >= desk && strings.HasPrefix(r.path, "/v1/") && s.tooEarlyFor(r):
		return s.notReady() // it may not know yet that the token is revoked
	case !r.ledger:
		if err := s.takeDistrict(c); err != nil {
			return err
		}
		s.markIfBehind(c, r)
		return s.serveAside(r, c)
	case s.tooEarlyFor(r):
		return s.notReady()
	}
	if err := s.refuseOnWrongClock(c, r.path); err != nil {
		return err
	}
	s.markIfBehind(c, r)
	// If the clock slept too, those waits are when the revisions that were missed arrive.
	if err := s.checkAgain(c); err != nil {
		return err
	}
	return s.serveAdmitted(r, c)
}

// serveAdmitted takes a call through the main gate.
func (s *Server) serveAdmitted(r route, c *call) (err error) {
	c.client = c.clientOf(r.path)
	c.permit, err = s.gate.Enter(c.client)
	if err != nil {
		return err
	}
	defer c.leave()
	if err := c.takeForm(); err != nil {
		return err
	}
	if err := s.takeDistrict(c); err != nil {
		return err
	}
	if !strings.HasSuffix(r.path, "/stream") { // its readers share the text of its events
		c.gzip = s.compressorFor(c)
	}
	if err := r.serve(s, c); err != nil {
		return s.checkRefusal(c, err)
	}
	if !c.gzip.inPieces() {
		return nil
	}
	return c.send(c.gzip.end())
}

// leave gives back the permit, so that a refusal can be sent without holding it.
func (c *call) leave() {
	c.permit.Leave()
	c.permit = nil
}

func (c *call) header() http.Header { return c.ResponseWriter.Header() }

// begin sends the status line and headers.
func (c *call) begin(status int, contentType string) {
	c.header().Set("Content-Type", contentType)
	if c.gzip.begin() {
		c.markCompressed()
	}
	c.status = status
	c.WriteHeader(status)
}

func (c *call) markCompressed() {
	c.header().Set("Content-Encoding", "gzip")
	c.header().Set("Vary", "Accept-Encoding")
}

// send writes a piece of the body, without holding a core or waiting for ever.
func (c *call) send(piece []byte) error {
	if err := c.mayGet(); err != nil {
		return err
	}
	return c.sendUnchecked(piece)
}

// sendUnchecked is send, whether or not the token still holds.
func (c *call) sendUnchecked(piece []byte) error {
	if c.gzip.inPieces() {
		room := buffers.Take(export.Piece + len(piece)/4)
		defer buffers.Return(room)
		piece = c.gzip.appendPiece(*room, piece)
	}
	write := func() error {
		_, err := c.ResponseWriter.Write(piece)
		if flusher, ok := c.ResponseWriter.(interface{ FlushError() error }); ok && err == nil {
			return flusher.FlushError()
		}
		return err
	}
	return c.whileRead(http.NewResponseController(c.ResponseWriter).SetWriteDeadline, time.Time{}, c.gathered(len(piece), write))
}

func (c *call) text(contentType, body string) error {
	return c.writeWhole(http.StatusOK, contentType, []byte(body))
}

// delegate fails if a write has, so that a part of the response does not pass for the whole.
func (c *call) delegate(h http.HandlerFunc) error {
	if err := c.mayGet(); err != nil {
		return err
	}
	c.status = http.StatusOK
	w := &sendingWriter{ResponseWriter: c.ResponseWriter, call: c}
	h(w, c.Request)
	return w.err
}
