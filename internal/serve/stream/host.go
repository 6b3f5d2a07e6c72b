// Package stream runs standing queries, and writes their events to readers.
//
// A feed runs one query for all its readers. It has two sources. News brings each reading at once: from the ledger of the
// process's own shard, and from each other shard by a relay, which is a stream of that shard's. Twice a second a round
// asks the query like any other, and its answer gives the label. [query.Feed] turns both into changes, whose text all
// readers share. Each [Reader] adds its own place, and what it missed in a break.
//
// Invariants:
//   - A label rests on a round with probes of its own, and a reader's first answer on one begun after it came.
//   - A label that has been held up is left out, and the next says what that one said was missed.
//   - A reader that falls behind is dropped. It is never sent less.
//   - No shard can hold up the labels of a national feed, or the news of another shard: see national.go.
package stream

import (
	"context"
	"io"
	"iter"
	"log/slog"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
)

// Options is what the feeds need from their server.
type Options struct {
	Host
	Ledger  Ledger
	Sources Sources
	Plan    *roster.Plan
	// Index, Shard and Owned are the server's own. A gateway has no shard.
	Index, Shard int
	Owned        roster.Span
	Limits       admit.Limits
	MostStreams  int
	Log          *slog.Logger
	Now          func() roster.Time
}

// Ledger is the server's own shard. A control.Node is one.
type Ledger interface {
	// Listen has a function told, under the ledger's lock, where there is news. Known returns that news.
	Listen(func([]query.News))
	Known(query.Query) api.Entries
	Level() resume.Level
	// AwaitTurn returns once the process has shown that it runs.
	AwaitTurn()
	// RoundTrip is the longest to one of the shard's storage nodes.
	RoundTrip() time.Duration
}

// Sources chooses the replica from which a relay takes a shard's news. A gateway's core does so.
type Sources interface {
	Source(shard, avoid int) (control int)
	HasBetterSource(shard, source int) bool
}

// Host is the server, which answers the feeds' queries as it does any others.
type Host interface {
	// Resolve fixes a query's window by the clock, and Cost estimates its work.
	Resolve(api.Query) (query.Query, error)
	Cost(*query.Query) time.Duration
	// StreamOf returns what stands for a query in its readers' ids.
	StreamOf(api.Query) uint32
	// AdmitFeed may refuse a new one.
	AdmitFeed(admit.Client) error
	// Ask answers a query, and returns holding a core. due is as in a join.Joiner.
	Ask(ctx context.Context, who admit.Client, q query.Query, due roster.Time) (Answer, error)
	// NoteLoss says that a round has given no label in time.
	NoteLoss(Loss)
	// Footprint returns the memory that an answer keeps.
	Footprint(*api.Answer) int64
	// Follow reads a stream at another control process from an id on, over one connection. An error is the last.
	Follow(ctx context.Context, who admit.Client, control int, q api.StreamQuery, lastID string) iter.Seq2[api.Event, error]
	// Missed asks a control process, which may be this one, what a reader has missed.
	Missed(ctx context.Context, who admit.Client, control int, r resume.Request) (resume.Reply, error)
	// Patience is how long another shard may take, and FarTrip the longest round trip that one has to storage.
	Patience() time.Duration
	FarTrip() time.Duration
	// WasSlow reports whether a shard has been slow to reply within some time.
	WasSlow(shard int, within time.Duration) bool
}

// Answer is a host's answer to a round.
type Answer struct {
	*api.Answer
	// Mark says in a label whether another server may know better.
	Mark func(*api.Labeling)
	// Rest gives up the core. Release gives back all that the answer holds, which may then no longer be used.
	Rest, Release func()
}

// Call is a reader's request, until its first answer has been sent.
type Call struct {
	Context context.Context
	Permit  *admit.Permit
	// Admit returns once the call has a core for so much work.
	Admit func(cost time.Duration) error
	// Hold charges it for an answer of so many bytes.
	Hold func(bytes int64) error
	// MayGet fails once the call's token would no longer be taken.
	MayGet func() error
	// WhileRead gives up the core and calls write, which fails once the client has stopped reading, or at the time latest.
	WhileRead func(setDeadline func(time.Time) error, latest time.Time, write func() error) error
}

// Outlet is where a stream's events are written.
type Outlet interface {
	io.Writer
	SetWriteDeadline(time.Time) error
}
