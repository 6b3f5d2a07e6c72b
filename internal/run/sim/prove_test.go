package sim

import (
	"context"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/proof"
	"example.com/levee/internal/shard/control"
	"example.com/levee/internal/shard/view"
)

// ProveAndVerify has a replica prove its answer to a query within one shard,
// and checks the proof with the Authority's keys. It returns no verdict if the
// server would refuse the query, or no replica lasts until the answer.
func (s *Simulation) ProveAndVerify(ctx context.Context, asked api.Query) (*proof.Verdict, error) {
	shard := 0
	if len(asked.Subregions) > 0 {
		shard = s.Plan.ShardOf(asked.Subregions[0])
	}
	h := s.replica(shard)
	if h == nil {
		return nil, nil
	}
	node, ready := h.control, false
	q, err := query.Resolve(s.Plan, asked, s.now, node.Watermark(s.now))
	if err != nil || control.Provable(s.Plan, &q, s.now) != nil {
		return nil, err
	}
	pending := node.Begin(s.now, q, func() { ready = true })
	if err := s.RunUntil(ctx, s.Elapsed()+3*time.Second); err != nil || !ready || h.control != node || pending.Provable() != nil {
		return nil, err
	}
	statement := proof.Attestation{Query: asked.Values().Encode(), Issued: s.now, Network: s.Plan.Config, Answer: *q.EmptyAnswer()}
	for _, n := range view.Sources(s.Plan, q.Subregions) {
		statement.AddKeys(n, node.StorageKeys(n))
	}
	statement.Sections = append(statement.Sections, pending.Prove(&statement.Answer))
	statement.Answer.Heading = query.Heading(s.Plan, asked, &statement.Answer)
	text, err := proof.Sign(&statement, s.authority)
	if err != nil {
		return nil, err
	}
	return proof.Verify(text, s.public.Authority, &s.authority)
}
