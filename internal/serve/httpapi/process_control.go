package httpapi

import (
	"context"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/oplog"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/paging"
	"example.com/levee/internal/serve/peer"
	"example.com/levee/internal/shard/budget"
	"example.com/levee/internal/shard/control"
	linkend "example.com/levee/internal/shard/outlet"
)

// controlProcess is a server that answers for a shard.
type controlProcess struct {
	*control.Node
	s *Server
}

// New returns a control process's server. It checks the options, and opens no connection.
func New(o Options) (*Server, error) {
	o.Revisions = o.Node.Revisions
	s := &Server{shard: o.Plan.Serves(o.Index)}
	s.own = controlProcess{o.Node, s}
	err := s.setUp(o)
	if err != nil {
		return nil, err
	}
	s.questions = questions()
	s.addShardMetrics()
	s.ownLog.actions = oplog.New()
	s.judge, s.pulses = linkend.NewJudge(o.Node), linkend.NewPulses(o.Node, func(work func()) { go work() })
	s.keeper = s.newKeeper()
	s.watch = &peer.Watch{Peers: s.peers, Node: o.Node, Revisions: o.Revisions, Now: s.Now, Wake: s.Wake, Exchange: s.exchangeWith}
	s.watch.Lag = func() time.Duration { return time.Duration((s.Overload() - 1) * float64(budget.UsualLag)) }
	s.webhook, err = paging.New(s.pagingOptions())
	return s, err
}

func (p controlProcess) addr() message.Addr { return message.ControlAddr(p.s.Index) }

func (p controlProcess) owned() roster.Span { return p.s.Plan.Owned(p.s.Index) }

func (p controlProcess) run(ctx context.Context) {
	s := p.s
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(s.onceAwake(ctx, s.watchFollowers))
	background.Go(s.onceAwake(ctx, s.webhook.Run))
	background.Go(s.onceAwake(ctx, s.webhook.ShareAddress))
	background.Go(s.onceAwake(ctx, s.webhook.PostLists))
	background.Go(s.onceAwake(ctx, s.watchControls))
	background.Go(func() { s.watchCertificates(ctx) })
	background.Go(s.onceAwake(ctx, func(context.Context) { s.watchShardsNearby() }))
	background.Go(s.onceAwake(ctx, s.attend))
	background.Go(s.onceAwake(ctx, s.keeper.Run))
	background.Go(s.onceAwake(ctx, s.awaitRelief))
	background.Go(func() { s.watchClaims(ctx) })
}

func (p controlProcess) finish() { p.s.keeper.Close(p.s.Plan.Deadline) }

func (p controlProcess) checkAfterAbsence(c *call, r route) error { return p.s.checkAtShard(c, r) }

// knowsTokens reads the clock first, since that is how a process finds that it has been paused.
func (p controlProcess) knowsTokens() bool {
	p.Clock(p.s.Now())
	return p.s.knowsRevisions() && len(p.s.presentDoubts()) == 0
}

func (p controlProcess) vouchers() []int { return p.s.peers.Near() }

func (p controlProcess) dispatch(r route, c *call) error { return p.s.dispatchAtShard(r, c) }

func (p controlProcess) unready() error { return p.s.unreadyShard() }

func (p controlProcess) checkedWithin(patience time.Duration) (roster.Time, error) {
	return p.s.checkedByStorage(patience)
}

func (p controlProcess) verdictOn(a *api.Answer) linkend.Verdict { return p.s.judge.Of(p.s.Now(), a) }

// isWitness goes by the process's twins.
func (p controlProcess) isWitness(other gateway.State, shard int) bool {
	return shard != p.s.shard && other.Shard == p.s.shard && other.Control != p.s.Index
}

func (p controlProcess) refusedAs(other message.Addr) string { return p.OtherRelease(other) }

func (p controlProcess) vitals() api.Vitals { return p.s.shardVitals() }

func (p controlProcess) describe(status *api.Status) {
	s := p.s
	verdict, by := s.Node.Clock(s.Now())
	status.Control, status.Clock = s.Index, api.ClockStatus{State: verdict.String(), OffsetSeconds: by.Seconds(), Reason: s.Node.ClockTrouble(verdict, by)}
	status.Unlinked, status.Linkless = s.Node.Unlinked()
	if s.webhook.Active() {
		status.Webhook = new(s.webhook.State())
	}
}
