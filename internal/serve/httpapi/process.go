package httpapi

import (
	"context"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/stream"
	linkend "example.com/levee/internal/shard/outlet"
)

// process is all that differs between the two kinds of server: a controlProcess and a gatewayProcess. A handler that
// both kinds serve asks it, and never the Node, which a gateway lacks.
type process interface {
	ownShard
	addr() message.Addr
	// owned returns the subregions of the process's shard.
	owned() roster.Span
	// run does its work in the background, until ctx ends.
	run(ctx context.Context)
	// finish saves what is still unsaved, once the server takes no more requests.
	finish()

	// checkAfterAbsence has it learn of the revocations that it may have slept through, before it takes a token.
	checkAfterAbsence(c *call, r route) error
	// knowsTokens reports whether a token that it has never heard of is sure to be bad.
	knowsTokens() bool
	// vouchers returns the control processes that it asks whether it has all the revisions.
	vouchers() []int
	// dispatch serves a call whose token has been accepted.
	dispatch(r route, c *call) error

	// unready returns why a client should ask another server, or nil if this one can serve.
	unready() error
	// checkedWithin reads the clock, and fails unless that is known to be in step within some time.
	checkedWithin(patience time.Duration) (roster.Time, error)
	// verdictOn says whether another replica may have better parts of its own shard than an answer has.
	verdictOn(*api.Answer) linkend.Verdict
	// isWitness reports whether a shard that this process has lost counts as severed while another process reaches it.
	isWitness(other gateway.State, shard int) bool
	// refusedAs says why another process is refused for its release, or returns "".
	refusedAs(other message.Addr) string
	vitals() api.Vitals
	// describe adds what a status says of the process that gives it.
	describe(*api.Status)
}

// ownShard is what those handlers need of the process's own shard. A control.Node is one.
type ownShard interface {
	stream.Ledger
	Unchecked(wall roster.Time) roster.Time
	HeldUp() time.Duration
	Ready() bool
	Starved() bool
	KnowsRevisions() bool
	MayHaveLostRevisions() bool
	Spread(*revision.State) bool
}

func (s *Server) addr() message.Addr { return s.own.addr() }

func (s *Server) owned() roster.Span { return s.own.owned() }

func (s *Server) unready() error { return s.own.unready() }

func (s *Server) isGateway() bool { return s.addr().Role == message.Gateway }

// vouched reports whether a process that has caught up has no revision that this one then lacks.
func (s *Server) vouched(ctx context.Context) bool {
	return s.revisionSync.VouchedBy(ctx, s.own.vouchers())
}
