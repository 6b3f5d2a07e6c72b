package revision

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Keyless says that some amendments were unsettled until a time. Sensors whose keys wait for the settlement took no
// reading before it: see KeylessUntil. It is a stored format.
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
//
// The first settlement of the growth decides. A later one comes from an author who had not heard of it, and keys may
// have been given out meanwhile. Of several with one number, the one that excuses least counts.
func (s *State) KeylessUntil(plan *roster.Plan, subregion int) roster.Time {
	edition, count := 0, plan.Origin().Subregions()
	for ; edition < min(s.Settled, plan.Edition()) && count <= subregion; edition++ {
		if g := s.Amendments[edition].Growth; g != nil {
			count += g.Subregions
		}
	}
	if edition == 0 || count <= subregion {
		return 0
	}
	growth := s.standing[s.editions[edition-1]]
	var first *entry
	var until roster.Time
	for _, e := range s.entries {
		if s.standing[e.id] == nil || !slices.Contains(e.Change.Settle, growth.id) {
			continue
		}
		if first == nil {
			first, until = &e, e.keylessUntil(growth)
		} else if e.Number == first.Number {
			until = min(until, e.keylessUntil(growth))
		}
	}
	return until
}

// keylessUntil returns what a settlement shows of one growth. That is nothing unless the keys had to wait for it.
// They did not for growth that was made without a turn, as by 0.3.0, nor after a restore, which gives out every key.
func (e *entry) keylessUntil(growth *entry) roster.Time {
	k := e.Change.Keyless
	if k == nil || k.After >= growth.Change.Amend.Edition || growth.Change.Turn == nil || growth.Era != e.Era {
		return 0
	}
	return k.Until
}
