package httpapi

import (
	"net/http"
	"strings"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/peer"
)

// A gateway is a Server with no Node. It gathers the reads that span shards, so that no control process has to, and passes
// every other request on to a shard with the client's own token. So it decides nothing, and confirms nothing.

func (s *Server) isGateway() bool { return s.Node == nil }

// addr names the process.
func (s *Server) addr() message.Addr {
	if s.isGateway() {
		return message.GatewayAddr(peer.GatewayIndex(s.Index))
	}
	return message.ControlAddr(s.Index)
}

// ownShard is what the gathering routes need of the process's own shard. A control.Node is one.
type ownShard interface {
	RoundTrip() time.Duration
	Unchecked(wall roster.Time) roster.Time
	Level() resume.Level
	Known(query.Query) api.Entries
	Listen(func([]query.News))
	AwaitTurn()
	HeldUp() time.Duration
}

// emptyShard is a gateway's ownShard. It has no storage node to check its clock by, so it has the shards do that.
type emptyShard struct{}

func (emptyShard) RoundTrip() time.Duration               { return 0 }
func (emptyShard) Unchecked(wall roster.Time) roster.Time { return wall }
func (emptyShard) Level() resume.Level                    { return resume.Level{} }
func (emptyShard) Known(query.Query) api.Entries          { return api.Entries{} }
func (emptyShard) Listen(func([]query.News))              {}
func (emptyShard) HeldUp() time.Duration                  { return 0 }
func (emptyShard) AwaitTurn()                             {}

// owned returns the subregions of the process's shard.
func (s *Server) owned() roster.Span {
	if s.isGateway() {
		return roster.Span{First: 0, Last: -1}
	}
	return s.Plan.Owned(s.Index)
}

// gatheredPaths are those whose replies a server puts together from the shards' parts, with no shard of its own.
var gatheredPaths = map[string]bool{
	"/v1/readings": true, "/v1/readings/stream": true, "/v1/overview": true, "/v1/series": true, "/v1/latest": true,
	"/v1/status": true, consoleStatusPath: true, "/v1/alarms": true, "/v1/actions": true, "/v1/maintenance": true, "/v1/sensors": true, surveyPath: true,
}

// aboutAnyServer are the paths that a gateway answers by itself.
var aboutAnyServer = map[string]bool{
	"/v1/servers": true, "/v1/map": true, "/metrics": true, "/healthz": true, "/readyz": true, "/openapi.yaml": true, "unknown": true,
	"/debug/pprof/": true, "/debug/pprof/profile": true, exchangePath: true,
}

// isGathered is false for an answer that comes with a ticket, since only a control process signs.
func (c *call) isGathered() bool {
	withTicket := strings.Contains(c.URL.RawQuery, "keepable") && c.URL.Query().Has("keepable")
	return gatheredPaths[c.route.path] && !withTicket
}

// dispatchAtGateway serves a call whose token has been accepted.
func (s *Server) dispatchAtGateway(r route, c *call) (err error) {
	switch {
	case aboutAnyServer[r.path]:
		return s.serveAside(r, c)
	case r.path == "/v1/kept":
		return s.keptListAtGateway(c)
	case c.isGathered():
		// While every shard is still catching up, one may have a flood to show.
		if c.date, err = s.checkedNow(); err != nil && (!servedInSlowStart[r.path] || s.view.ClockAhead() != 0) {
			return err
		} else if err != nil {
			c.markDoubtful(api.CutOff)
		}
		if !r.labelled() && s.listLacksShard(c, r) {
			c.markDoubtful(api.Severed)
		}
		return s.serveAdmitted(r, c)
	case strings.HasPrefix(r.path, "/v1/backup"), r.path == "/v1/import", !strings.HasPrefix(r.path, "/v1/") && r.path != radioMapPath:
		return problem(http.StatusMisdirectedRequest, "%v has no store: send %s to a control process, which /v1/servers lists", s.addr(), r.path)
	}
	return s.passToShard(c)
}

// servers says where to send which request.
func (s *Server) servers(c *call) error {
	if _, err := c.only(); err != nil {
		return err
	}
	list := api.Servers{ShardSize: s.Plan.ShardSize, Replicas: s.Plan.Replicas, Control: []string{}, Standbys: []string{}, Gateways: []string{}}
	for _, index := range s.Plan.ActiveControls() {
		list.Control = append(list.Control, s.peers.AddressOf(index))
	}
	for _, index := range s.Plan.Standbys() {
		list.Standbys = append(list.Standbys, s.peers.AddressOf(index))
	}
	list.Gateways = append(list.Gateways, s.peers.Gateways()...)
	return c.writeJSON(http.StatusOK, &list)
}
