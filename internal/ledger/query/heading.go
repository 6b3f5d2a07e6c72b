package query

import (
	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/roster"
)

// Conclude makes the parts of an answer agree, gives it its heading, and drops what only served for that.
func Conclude(plan *roster.Plan, q api.Query, a *api.Answer) { ConcludeSharing(plan, q, a, nil) }

// ConcludeSharing is Conclude for an answer that has some of its gaps in a list.
func ConcludeSharing(plan *roster.Plan, q api.Query, a *api.Answer, shared *excerpt.List) {
	reconcile(plan, a, shared)
	a.Heading, a.Counted = heading(plan, &q, a, shared.Cuts()), a.Counted[:0]
}

// Heading returns the heading of an answer that has all its parts.
func Heading(plan *roster.Plan, q api.Query, a *api.Answer) api.Heading {
	return heading(plan, &q, a, nil)
}

func heading(plan *roster.Plan, q *api.Query, a *api.Answer, shared []excerpt.Cut) api.Heading {
	return api.Heading{
		Query: api.Question{Kind: q.Kind, Unit: api.Units[q.Kind], Above: q.Above, Below: q.Below, Min: q.Min, Max: q.Max,
			Sensors: q.Sensors.String(), KM: q.KM.String()},
		Network: plan.ID(), Totals: totalsOfAll(plan, a, shared),
	}
}

// totalsOfAll is totals for an answer that may have sheets of gaps.
func totalsOfAll(plan *roster.Plan, a *api.Answer, shared []excerpt.Cut) api.Totals {
	if len(a.GapSheets) > 0 {
		r := takeGapReader(plan)
		defer gapReaders.Put(r)
		r.cuts = append(r.cuts, shared...)
		shared = r.addAll(a)
	}
	return totals(api.Time(plan.Period.Milliseconds()), a, shared)
}
