package stream

import (
	"context"
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const plenty = 1 << 30

func gateOf(seats int, bytes int64) *admit.Gate { return admit.New(limitsOf(seats, bytes)) }

func limitsOf(seats int, bytes int64) admit.Limits {
	return admit.Limits{Cores: func() int { return 1 }, Seats: seats, Bytes: bytes, Backlog: time.Hour}
}

// newCall returns one that has a core to itself, and whose client always reads.
func newCall(ctx context.Context) Call {
	return Call{
		Context: ctx, Permit: must(gateOf(8, plenty).Enter(admit.Client{})),
		Admit: func(time.Duration) error { return nil }, Hold: func(int64) error { return nil }, MayGet: func() error { return nil },
		WhileRead: func(_ func(time.Time) error, _ time.Time, write func() error) error { return write() },
	}
}

func standing(first, last int) api.StreamQuery {
	return api.StreamQuery{Query: api.Query{Kind: "pressure", Above: new(80.0), Subregions: api.Span(first, last), Last: 100 * time.Second}}
}

const subregions = 8

// testHost is the first process of two shards, an hour after their start. Its fields say what it answers.
type testHost struct {
	plan *roster.Plan
	now  roster.Time
	// refusal is given to every round, unless it is nil.
	refusal error
	known   api.Entries
	farTrip time.Duration
	// slow is set if the other shard has lately been slow to reply.
	slow bool
	// stuck, unless it is nil, is closed when the process runs again.
	stuck chan struct{}
	// released counts the answers that have been given back.
	released atomic.Int32
}

func newHost() (*testHost, *Feeds) {
	start := roster.TimeOf(time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC))
	config := roster.DefaultConfig(start, subregions)
	config.ShardSize = subregions / 2
	h := &testHost{plan: must(roster.NewPlan(config)), now: start.Add(time.Hour)}
	return h, New(Options{
		Host: h, Ledger: h, Sources: h, Plan: h.plan, Owned: h.plan.Owned(0), Limits: limitsOf(8, plenty), MostStreams: 64, Log: slog.New(slog.DiscardHandler),
		Now: func() roster.Time { return h.now },
	})
}

// answerNow returns a fresh answer about subregion 0.
func (h *testHost) answerNow(readings ...api.Reading) Answer {
	return h.give(&api.Answer{Label: api.Complete, To: h.now.Stamp(), Subregions: []api.Part{{Label: api.Complete}}, Readings: readings})
}

func (h *testHost) give(a *api.Answer) Answer {
	return Answer{Answer: a, Mark: func(l *api.Labeling) { l.Degraded = a.Label == api.Unavailable }, Rest: func() {}, Release: func() { h.released.Add(1) }}
}

func (h *testHost) Ask(context.Context, admit.Client, query.Query, roster.Time) (Answer, error) {
	if h.refusal != nil {
		return Answer{}, h.refusal
	}
	return h.answerNow(), nil
}

func (h *testHost) Resolve(q api.Query) (query.Query, error) {
	return query.Resolve(h.plan, q, h.now, h.now.Add(-h.plan.Lag))
}

// Cost is a millisecond for each subregion and hour.
func (h *testHost) Cost(q *query.Query) time.Duration {
	return time.Duration(q.To.Sub(q.From).Hours() * float64(len(q.Subregions)) * float64(time.Millisecond))
}

func (h *testHost) Follow(context.Context, admit.Client, int, api.StreamQuery, string) iter.Seq2[api.Event, error] {
	return func(func(api.Event, error) bool) {}
}

func (h *testHost) Missed(context.Context, admit.Client, int, resume.Request) (resume.Reply, error) {
	return resume.Reply{Late: query.Late{Entries: h.known}}, nil
}

func (h *testHost) WasSlow(shard int, _ time.Duration) bool { return h.slow && shard == 1 }

func (h *testHost) AwaitTurn() {
	if h.stuck != nil {
		<-h.stuck
	}
}

func (h *testHost) Source(shard, _ int) int       { return h.plan.ReplicasOf(shard)[0] }
func (h *testHost) HasBetterSource(int, int) bool { return false }
func (h *testHost) StreamOf(api.Query) uint32     { return 1 }
func (h *testHost) AdmitFeed(admit.Client) error  { return nil }
func (h *testHost) NoteLoss(Loss)                 {}
func (h *testHost) Footprint(*api.Answer) int64   { return 0 }
func (h *testHost) Patience() time.Duration       { return 3 * h.plan.Deadline }
func (h *testHost) FarTrip() time.Duration        { return h.farTrip }
func (h *testHost) Listen(func([]query.News))     {}
func (h *testHost) Known(query.Query) api.Entries { return h.known }
func (h *testHost) Level() resume.Level           { return resume.Level{} }
func (h *testHost) RoundTrip() time.Duration      { return 0 }
