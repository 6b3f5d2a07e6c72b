package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/frames"
	"example.com/levee/internal/serve/keeper"
	"example.com/levee/internal/serve/paging"
	"example.com/levee/internal/serve/peer"
	"example.com/levee/internal/serve/stream"
	"example.com/levee/internal/shard/control"
	linkend "example.com/levee/internal/shard/outlet"
)

// Options is what a Server needs from its process.
type Options struct {
	Plan *roster.Plan
	// Index is the process's number within its role. A gateway has no Node, and needs the Revisions that a Node would bring.
	Index     int
	Node      *control.Node
	Revisions *revision.Book
	Authority keys.Authority
	// Controls is each control process's base URL, by index. A network of one
	// shard needs none. CA is the PEM certificate that theirs chain to.
	Controls []string
	// Relocate, if set, gives Controls afresh after each revision, since that may move them.
	Relocate func() []string
	// Gateways, if set, gives their base URLs, by number.
	Gateways func() []string
	CA       string
	// OwnCertificate is from CA. A rekey replaces it, unless it is SharedCertificate, as all have one on a single machine.
	OwnCertificate    *tls.Certificate
	SharedCertificate bool
	// CertificateUnread says that OwnCertificate stands in for one that could not be read.
	CertificateUnread bool
	// Identity is what the process shows the others. Without one it uses Token.
	Identity *transport.Identity
	// Token may do everything. ViewerToken, if set, may only read. Both count until they are rotated.
	Token, ViewerToken string
	// Console, if set, serves every path that is not the API's.
	Console http.Handler
	// RadioMap, if set, fetches the simulator's view of a subregion for the
	// console. The server passes it on unread.
	RadioMap func(ctx context.Context, subregion int) (any, error)
	// Detour, if set, wraps what Serve serves. The simulator imitates a site's poor link with it.
	Detour func(http.Handler) http.Handler
	// DetourCalls is the same for the calls to other servers. The simulator cuts a gateway off with both.
	DetourCalls func(http.RoundTripper) http.RoundTripper
	// CopyStore, if set, copies the node's store into a folder that the caller then removes.
	CopyStore func() (dir string, err error)
	// Webhook is the URL that is told about alarms, or webhook.None. If empty, the one in the store stands. It replaces
	// the network's once for each WebhookOrder, and without one counts only if the network has none.
	// One that an amendment has set comes first. Muted turns any off, for this run.
	Webhook      string
	WebhookOrder revision.WebhookOrder
	Muted        bool
	// Wake is called after anything that may have moved Node.Due.
	Wake func()
	// Released counts the queries that have their replies from storage and wait for a core. It is called
	// with 1, under the node's lock, when the replies are in, and with -1 when the query gets a core or
	// gives up. The -1 may come first. It may be nil.
	Released func(change int)
	// Now is the clock, by default the system's.
	Now func() roster.Time
	// Overload, if set, returns how slowly the process reads its incoming messages, as a multiple of the
	// acceptable delay. It is at least 1.
	Overload func() float64
	// Lags, if set, gives how long a message has just waited to be read, about 20 times a second.
	Lags <-chan time.Duration
	// MakeWay is that of Limits, and may be nil.
	MakeWay func()
	// Widen, if set, is called before work is divided among the cores. It may raise their number in Limits.
	Widen func()
	// Limits defaults to DefaultLimits.
	Limits admit.Limits
	Log    *slog.Logger
}

// Server is an http.Handler.
type Server struct {
	Options
	// shard is peer.NoShard at a gateway, whose Index is negative: see peer.GatewayIndex.
	shard        int
	own          process
	peers        *peer.Peers
	watch        *peer.Watch
	revisionSync peer.Sync
	// These are of the built-in tokens as they were first.
	operatorHash, viewerHash revision.TokenHash
	// askingAboutToken is held while other processes are asked about a token, so that strangers can cause one such round at a time.
	askingAboutToken sync.Mutex
	peerTokens       peerTokens
	// passGate is for the requests that are passed on, so that a server which hangs fills no other.
	gate, sideGate, passGate *admit.Gate
	strangers                *strangers
	shedder                  admit.Shedder
	looks                    lookLanes
	refusals                 *refusalPace
	compression              compression
	spared                   atomic.Bool
	awaiting                 awaiting
	sockets                  *transport.SocketTable
	feeds                    *stream.Feeds
	streamsEnded             atomic.Bool
	metrics                  *metrics
	mux                      *http.ServeMux
	certificate              atomic.Pointer[tls.Certificate]
	certificateDue           atomic.Bool
	webhook                  *paging.Pager
	stalls                   *stallDetector // nil until Serve
	absences                 absences
	refill                   refill
	// timedAfter counts the sleeps since which another server has agreed with the clock.
	timedAfter atomic.Uint64
	// sending counts the answers that are being sent as they are made.
	sending atomic.Int32
	// Tests lower these constants.
	longFrom, pieceRows, mostToCut, maxEntries int
	// life is a random id of this start of the process.
	life     uint64
	ownLog   ownLog
	lastOpen lastOpen
	keeper   *keeper.Keeper
	lists    sharedLists
	// fan is how reads reach other shards, and questions are those that this one answers.
	fan        *frames.Gateway
	questions  map[string]question
	slowShards slowShards
	places     join.Places
	// judge and pulses are nil at a gateway.
	judge  *linkend.Judge
	pulses *linkend.Pulses
	// closing ends when Close is called.
	closing context.Context
	close   context.CancelFunc
	// granting is held while a token is added.
	granting sync.Mutex
	// shelf has the instruments in force.
	shelf instrument.Shelf
	// saving is full while a goroutine saves the revisions, so that a disk which hangs keeps only one.
	saving chan struct{}
	// backingUp is held while a copy of the store exists.
	backingUp sync.Mutex
}

// setUp makes the parts that both kinds of process have.
func (s *Server) setUp(o Options) error {
	switch {
	case o.Token == "" || o.Token == o.ViewerToken:
		return errors.New("the API needs an operator token that differs from the viewer token")
	case (o.Plan.Shards() > 1 || s.shard == peer.NoShard) && len(o.Controls) < o.Plan.Controls():
		return fmt.Errorf("the plan has %d control processes, but %d addresses are given", o.Plan.Controls(), len(o.Controls))
	}
	o.setDefaults()
	o.Limits.HeldUp = s.own.HeldUp
	o.Plan = o.Plan.Following(o.Revisions.Amendments)
	s.Options, s.peerTokens.identity = o, o.Identity
	s.gate, s.passGate, s.refusals = admit.New(o.Limits), admit.New(o.Limits), newRefusalPace()
	s.life, s.longFrom, s.pieceRows, s.mostToCut, s.maxEntries = rand.Uint64(), longFrom, pieceRows, mostToCut, maxEntries
	s.sideGate, s.strangers = admit.New(sideLimits(o.Limits)), newStrangers()
	s.saving = make(chan struct{}, 1)
	s.operatorHash, s.viewerHash = revision.HashOf(o.Token), revision.HashOf(o.ViewerToken)
	s.fan = s.newGateway()
	s.closing, s.close = context.WithCancel(context.Background())
	s.lists.begin()
	s.peers = peer.New(s.peerOptions())
	s.revisionSync = peer.NewSync(s.peers, o.Revisions, o.Wake)
	o.Revisions.Watch(func(state *revision.State) {
		if err := s.peers.Redial(state); err != nil {
			s.Log.Error("cannot call the other control processes as the revisions say", "error", err)
		}
	})
	err := s.peers.Redial(o.Revisions.State())
	if err != nil {
		return err
	}
	s.sockets = transport.NewSocketTable(s.peers.Files)
	s.feeds = stream.New(s.streamOptions())
	s.metrics = newMetrics(s)
	s.peers.Failures = s.metrics.shardFailures
	s.looks.Run = s.takeLook
	s.mux = s.newMux()
	return nil
}

func (s *Server) peerOptions() peer.Options {
	return peer.Options{
		Plan: s.Plan, Index: s.Index, Shard: s.shard, ControlURLs: s.ControlURLs, GatewayURLs: s.Gateways,
		Identity: s.Identity, Token: s.Token, CA: s.CA, Certified: s.OwnCertificate != nil && !s.SharedCertificate,
		Through: s.DetourCalls, Redialled: s.fan.Redial, Log: s.Log,
	}
}

func (s *Server) pagingOptions() paging.Options {
	return paging.Options{
		Plan: s.Plan, Node: s.Node, Index: s.Index, Authority: s.Authority,
		Given: s.Webhook, Order: s.WebhookOrder, Muted: s.Muted,
		Controls: s.controlStates, Now: s.Now, Wake: s.Wake, Log: s.Log,
		Count: func(outcome webhook.Outcome) { s.metrics.deliveries.WithLabelValues(string(outcome)).Inc() },
	}
}

func (o *Options) setDefaults() {
	if o.Released == nil {
		o.Released = func(int) {}
	}
	if o.Wake == nil {
		o.Wake = func() {}
	}
	if o.Overload == nil {
		o.Overload = func() float64 { return 1 }
	}
	if o.Now == nil {
		o.Now = func() roster.Time { return roster.TimeOf(time.Now()) }
	}
	if o.Limits.Cores == nil {
		o.Limits = DefaultLimits()
	}
	o.Limits.MakeWay = o.MakeWay
	if o.Widen == nil {
		o.Widen = func() {}
	}
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
}

// protocols has HTTP/2, over which a browser's tabs can keep more than six streams between them.
var protocols = []string{"h2", "http/1.1"}

// Serve answers requests, watches the other control processes and delivers the webhook until ctx ends. The
// certificate may be nil only on loopback: tokens must not cross a network in the clear.
func (s *Server) Serve(ctx context.Context, l net.Listener, certificate *tls.Certificate) error {
	if l = (gatheringListener{l, s.strangers}); certificate != nil {
		l = tls.NewListener(l, &tls.Config{
			GetCertificate: s.showCertificate(certificate), GetConfigForClient: handshakeTurns(s.cores(), s.MakeWay),
			MinVersion: tls.VersionTLS12, NextProtos: protocols,
		})
	} else if addr, ok := l.Addr().(*net.TCPAddr); ok && !addr.IP.IsLoopback() {
		return errors.Join(fmt.Errorf("the API at %v is not on loopback, so it needs a TLS certificate", addr), l.Close())
	}
	web := &http.Server{
		// net/http reads a body that the handler ignores, and only ReadTimeout bounds that.
		Handler: s, ReadTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		// Room for a whole frame is taken as soon as its length has been read, so frames have the least size that HTTP/2 allows.
		// A request beyond MaxConcurrentStreams waits in its client without end, so that is more than the gates let any client have.
		HTTP2:     &http.HTTP2Config{WriteByteTimeout: writePatience, MaxReadFrameSize: 16 << 10, MaxConcurrentStreams: s.sockets.MostStreams() + s.Limits.Seats},
		ConnState: s.sockets.Track, ConnContext: withConnection, DisableGeneralOptionsHandler: true,
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
	}
	if s.Detour != nil {
		web.Handler = s.Detour(s)
	}
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.stalls = new(stallDetector)
	background.Go(func() { s.stalls.run(ctx) })
	background.Go(func() { s.shed(ctx) })
	background.Go(func() { s.own.run(ctx) })
	defer s.own.finish()
	background.Go(func() {
		<-ctx.Done()
		s.endStreams()
		s.Close()
		grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.Plan.Deadline)
		defer cancel()
		if web.Shutdown(grace) != nil {
			_ = web.Close()
		}
	})
	s.Log.Info("API listening", "address", l.Addr().String(), "tls", certificate != nil)
	if err := web.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Ready reports whether the server would pass /readyz.
func (s *Server) Ready() bool { return s.unready() == nil }

// Close breaks the server's links to other shards, and theirs to it. Serve calls it when it ends.
func (s *Server) Close() {
	s.close()
	s.fan.Close()
}

// ControlURLs returns where the control processes are now.
func (o *Options) ControlURLs() []string {
	if o.Relocate != nil {
		return o.Relocate()
	}
	return o.Controls
}
