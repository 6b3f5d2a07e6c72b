package sim

import (
	"context"
	"errors"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/alarm/trial"
	"example.com/levee/internal/ledger/query"
)

// TryRules has a replica of each shard try some rules on all the time so far.
func (s *Simulation) TryRules(ctx context.Context, rules []api.Rule) ([]api.TriedAlarm, error) {
	book, err := danger.NewBook(s.Plan, rules)
	if err != nil {
		return nil, err
	}
	var outcomes []trial.Outcome
	for _, share := range query.Split(s.Plan, api.Span(0, s.Plan.Subregions()-1)) {
		node, ready := s.replica(share.Shard).control, false
		q, err := query.Resolve(s.Plan, api.Query{Kind: "pressure", Subregions: share.Subregions, Last: time.Hour}, s.Now(), node.Watermark(s.Now()))
		q.NarrowToAccounted(s.Plan)
		pending := node.Begin(s.Now(), q, func() { ready = true })
		if err := errors.Join(err, s.RunUntil(ctx, s.Elapsed()+3*time.Second)); err != nil || !ready {
			return nil, errors.Join(err, errors.New("the query is not ready"))
		}
		for i := range share.Subregions {
			outcome, err := pending.Try(i, book, ctx.Err)
			if err != nil {
				return nil, err
			}
			outcomes = append(outcomes, outcome)
		}
	}
	return trial.Alarms(s.Plan, outcomes), nil
}
