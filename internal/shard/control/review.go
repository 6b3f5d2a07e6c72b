package control

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/alarm/trial"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// Peak is the ledger's, for the query's i-th subregion, once the pending query is ready. Different ones may be asked for at the same time.
func (t *PendingQuery) Peak(i int, limit roster.Value, between func() error) (api.PeakPlace, error) {
	return t.node.ledger.Peak(t.query, limit, t.query.Subregions[i], t.standing(i), between)
}

// Try is as Peak, for what some rules would have done in the query's window. The rules say which kinds and values are read.
func (t *PendingQuery) Try(i int, book *danger.Book, between func() error) (trial.Outcome, error) {
	plan, s := t.node.Plan, t.query.Subregions[i]
	begins := max(t.assessed(i).Facts.Expired, plan.StartOf(s)).Stamp() - 1
	return (&trial.Trial{
		Plan: plan, Ledger: t.node.ledger, Book: book, Subregion: s, Pause: between,
		Ends:     danger.Span{From: t.query.From, To: t.query.To},
		Readable: danger.Span{From: query.Instant(begins), To: min(t.query.Watermark, plan.PeriodStart(plan.End()).Add(-time.Millisecond))},
		Ask: func(kind roster.Kind, values roster.Range, window danger.Span, counted bool) (*api.Answer, error) {
			q := t.query
			if q.Kind, q.Values, q.From, q.To, q.Bordering = kind, values, window.From, window.To, nil; counted {
				q.CountUpTo = q.To
			}
			a := q.EmptyAnswer()
			return a, t.For(q).AppendPart(i, a, nil, between)
		},
	}).Run()
}
