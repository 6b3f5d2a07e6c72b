package httpapi

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/peer"
	linkend "example.com/levee/internal/shard/outlet"
)

// gatewayProcess is a server with no shard and no store. It gathers the reads that span shards, so that no control process has
// to, and passes every other request on to a shard with the client's own token. So it decides nothing, and confirms nothing.
type gatewayProcess struct {
	emptyShard
	s    *Server
	view *peer.View
}

// NewGateway is New for a gateway.
func NewGateway(o Options) (*Server, error) {
	o.Index = peer.GatewayIndex(o.Index)
	s, view := &Server{shard: peer.NoShard}, new(peer.View)
	s.own = gatewayProcess{s: s, view: view}
	if err := s.setUp(o); err != nil {
		return nil, err
	}
	view.Peers, view.Links, view.Sync, view.Now = s.peers, s.fan, s.revisionSync, s.Now
	return s, nil
}

func (p gatewayProcess) addr() message.Addr { return message.GatewayAddr(peer.GatewayIndex(p.s.Index)) }

func (gatewayProcess) owned() roster.Span { return roster.Span{First: 0, Last: -1} }

func (p gatewayProcess) run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { p.s.followOpenAlarms(ctx) })
	p.view.Run(ctx)
}

func (gatewayProcess) finish() {}

// aboutAnyServer are the paths that a gateway answers by itself.
var aboutAnyServer = map[string]bool{
	"/v1/servers": true, "/v1/map": true, "/metrics": true, "/healthz": true, "/readyz": true, "/openapi.yaml": true, "unknown": true,
	"/debug/pprof/": true, "/debug/pprof/profile": true, exchangePath: true,
}

func (p gatewayProcess) dispatch(r route, c *call) (err error) {
	s := p.s
	switch {
	case aboutAnyServer[r.path]:
		return s.serveAside(r, c)
	case r.path == "/v1/kept":
		return s.keptListAtGateway(c)
	case c.isGathered():
		// While every shard is still catching up, one may have a flood to show.
		if c.date, err = s.checkedNow(); err != nil && (!servedInSlowStart[r.path] || p.view.ClockAhead() != 0) {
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

func (gatewayProcess) verdictOn(*api.Answer) linkend.Verdict { return linkend.Verdict{} }

func (gatewayProcess) refusedAs(message.Addr) string { return "" }

// isWitness goes by the processes beside the shard.
func (p gatewayProcess) isWitness(other gateway.State, shard int) bool {
	shards := p.s.Plan.Shards()
	apart := (other.Shard - shard + shards) % shards
	return apart == 1 || apart == shards-1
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
func (emptyShard) Ready() bool                            { return true }
func (emptyShard) Starved() bool                          { return false }
func (emptyShard) KnowsRevisions() bool                   { return false }
func (emptyShard) MayHaveLostRevisions() bool             { return false }
func (emptyShard) Spread(*revision.State) bool            { return false }
