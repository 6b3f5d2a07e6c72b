package control

import (
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// Provable refuses a window whose evidence has expired, or soon will.
func Provable(plan *roster.Plan, q *query.Query, now roster.Time) error {
	if oldest := now.Add(2*plan.Period - plan.InForce().Retention); max(q.From, plan.Start) < oldest {
		return fmt.Errorf("the reports up to %v have expired or are about to, so nothing about them can be proven: ask for a later window", oldest)
	}
	return nil
}

// Provable is for a pending query that is ready. It also refuses what was deleted under a shorter retention.
func (t *PendingQuery) Provable() error {
	plan := t.node.Plan
	for _, s := range t.parts {
		if max(t.query.From, plan.Start) < s.Facts.Expired {
			return fmt.Errorf("the reports up to %v have expired, so nothing about them can be proven: ask for a later window", s.Facts.Expired)
		}
	}
	return nil
}

// LacksEvidence reports whether batches of the window of a pending query that is ready have
// been deleted, and their segments not read. The ledger may then have rows that nothing proves.
func (t *PendingQuery) LacksEvidence() bool {
	return slices.ContainsFunc(t.parts, func(s *assessment) bool { return s.Facts.UnreadIn(t.query.From, t.query.To) })
}

// Prove appends every part to an empty answer, once the pending query is ready, and
// returns the evidence from which they can be worked out again.
func (t *PendingQuery) Prove(a *api.Answer) ledger.Section {
	standings := make([]ledger.Standing, len(t.parts))
	for i := range standings {
		standings[i] = t.standing(i)
	}
	return t.node.prover.Prove(t.query, standings, a)
}
