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
func (j *Joiner) Trends(q query.Series) (trends []api.Trend, _ error) {
	shares := query.Split(j.Plan, q.Subregions)
	result, err := j.ask(&gateway.Request{Kind: TrendsKind, Patience: j.Patience}, shares, func(subregions []int) []byte {
		return codec.Encode(&query.Series{Query: j.PartOf(q.Query, subregions), Stepping: q.Stepping})
	})
	if err != nil {
		return nil, err
	}
	if err := j.checkPlan(&q.Query, result); err != nil {
		return nil, err
	}
	for i, share := range shares {
		some, err := j.trendsIn(&q, share, result, &result.Replies[i])
		if err != nil {
			return nil, err
		}
		trends = append(trends, some...)
	}
	return trends, nil
}

func (j *Joiner) trendsIn(q *query.Series, share query.ShardSplit, result *gateway.Result, reply *gateway.Reply) (trends []api.Trend, _ error) {
	if reply.Outcome != gateway.Answered {
		detail, err := Failure(result, reply, j.ShortOfCPU())
		return q.Unanswered(j.Plan, share, detail), err
	}
	if err := codec.DecodeOwn(reply.Body, &trends); err != nil {
		return nil, err
	}
	if len(trends) == 0 {
		return nil, ErrHasty
	}
	if !slices.EqualFunc(trends, share.Subregions, func(t api.Trend, n int) bool { return t.Subregion == n && len(t.Steps) > 0 }) {
		return q.Unanswered(j.Plan, share, ""), nil
	}
	return trends, nil
}
