package join

import (
	"errors"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
)

// TrendsKind is the question for a shard's trends. Its body is a query.Series and its reply a list of api.Trend, in CBOR.
// The list is empty in place of hasty trends, since steps do not say when a missing slot was due.
const TrendsKind = "trends"

// ErrHasty says that a shard would miss a slot that is not yet overdue, as in query.Hasty.
var ErrHasty = errors.New("a replica has yet to account for the newest slots")

// Trends returns one for each subregion of a series that has been dated and divided.
func (j *Joiner) Trends(q query.Series) ([]api.Trend, error) {
	return eachSubregion[api.Trend]{
		kind:       TrendsKind,
		terms:      func(part query.Query) any { return &query.Series{Query: part, Stepping: q.Stepping} },
		isAbout:    func(t api.Trend, n int) bool { return t.Subregion == n && len(t.Steps) > 0 },
		unanswered: func(share query.ShardSplit, detail string) []api.Trend { return q.Unanswered(j.Plan, share, detail) },
	}.ask(j, &q.Query)
}

// eachSubregion is a kind of question whose reply is a list in CBOR, with one T for each subregion of the shard.
type eachSubregion[T any] struct {
	kind string
	// terms returns the question's body for one shard's part of the query.
	terms      func(part query.Query) any
	isAbout    func(_ T, subregion int) bool
	unanswered func(share query.ShardSplit, detail string) []T
}

func (e eachSubregion[T]) ask(j *Joiner, q *query.Query) (all []T, _ error) {
	shares := query.Split(j.Plan, q.Subregions)
	result, err := j.ask(&gateway.Request{Kind: e.kind, Patience: j.Patience}, shares, func(subregions []int) []byte {
		return codec.Encode(e.terms(j.PartOf(*q, subregions)))
	})
	if err != nil {
		return nil, err
	}
	if err := j.checkPlan(q, result); err != nil {
		return nil, err
	}
	for i, share := range shares {
		some, err := e.read(j, share, result, &result.Replies[i])
		if err != nil {
			return nil, err
		}
		all = append(all, some...)
	}
	return all, nil
}

func (e eachSubregion[T]) read(j *Joiner, share query.ShardSplit, result *gateway.Result, reply *gateway.Reply) (list []T, _ error) {
	if reply.Outcome != gateway.Answered {
		detail, err := Failure(result, reply, j.ShortOfCPU())
		return e.unanswered(share, detail), err
	}
	if err := codec.DecodeOwn(reply.Body, &list); err != nil {
		return nil, err
	}
	if len(list) == 0 {
		return nil, ErrHasty
	}
	if !slices.EqualFunc(list, share.Subregions, e.isAbout) {
		return e.unanswered(share, ""), nil
	}
	return list, nil
}
