package query

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// A review is a question about a past window as a whole, such as its peaks. It goes by the earliest
// watermark, so that it takes one round, and no shard can find a slot missing that is not yet overdue.

// Peaks is a query for all values, and the limit for the time over.
type Peaks struct {
	Query
	Limit roster.Value
}

// Trial is a query's subregions and window, and the rules to try there. None stands for the default ones.
type Trial struct {
	Query
	Rules []api.Rule
}

// NarrowToAccounted cuts the window to the times that are accounted for, so that a label speaks for all of it.
// If it has none it stays as it is, and will be unavailable.
func (q *Query) NarrowToAccounted(plan *roster.Plan) (hasAny bool) {
	from, to := max(q.From, plan.Start.Add(-time.Millisecond)), min(q.To, q.Watermark)
	if from < to {
		q.From, q.To = from, to
	}
	return from < to
}

// Review returns the head of the reply, with its parts.
func (q *Query) Review(plan *roster.Plan, parts []api.Part) api.Review {
	r := api.Review{Watermark: q.Watermark.Stamp(), From: q.From.Stamp(), To: q.To.Stamp(), Started: plan.Start.Stamp(), Network: plan.ID(), Subregions: parts}
	for i := range parts {
		r.Label = parts[i].Label.Worse(r.Label)
	}
	return r
}

// UnansweredPart returns that of a subregion whose shard gave none.
func (q *Query) UnansweredPart(plan *roster.Plan, sh ShardSplit, subregion int, detail string) api.Part {
	return api.Part{Subregion: subregion, Label: api.Unavailable, Reason: sh.unanswered(detail), Started: StartedAfter(plan, subregion, q.From)}
}
