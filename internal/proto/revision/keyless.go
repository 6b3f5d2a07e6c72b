package revision

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Keyless says that the sensors which some amendments add had no keys until a time, and so took no reading. It is a stored format.
type Keyless struct {
	// After counts the amendments that had been settled before.
	After int
	Until roster.Time
}

// Settlement returns the change that settles all the amendments. Its author must have found, after unsettledAt, that nobody else has.
func (s *State) Settlement(plan *roster.Plan, unsettledAt roster.Time) Change {
	change := Change{Settle: s.Editions()}
	if slices.ContainsFunc(s.Amendments[s.Settled:], func(a roster.Amendment) bool {
		return a.Growth != nil && a.Growth.Subregions > 0 && plan.PeriodStart(a.Growth.From) < unsettledAt
	}) {
		change.Keyless = &Keyless{After: s.Settled, Until: unsettledAt}
	}
	return change
}

// KeylessUntil returns the time up to which the sensors of an added subregion are known to have had no keys, or 0.
func (s *State) KeylessUntil(plan *roster.Plan, subregion int) (until roster.Time) {
	edition, count := 0, plan.Origin().Subregions()
	for ; edition < min(s.Settled, plan.Edition()) && count <= subregion; edition++ {
		if g := s.Amendments[edition].Growth; g != nil {
			count += g.Subregions
		}
	}
	if edition == 0 || count <= subregion {
		return 0
	}
	for _, e := range s.entries {
		k, settles := e.Change.Keyless, e.Change.Settle
		if k != nil && s.standing[e.id] != nil && k.After < edition && edition <= len(settles) && settles[edition-1] == s.editions[edition-1] {
			until = max(until, k.Until)
		}
	}
	return until
}
