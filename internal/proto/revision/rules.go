package revision

import (
	"cmp"
	"iter"
	"slices"

	"example.com/levee/api"
)

// RuleChanges yields every set of danger rules that has been applied and is not void, in order, with how it came.
// Numbers cannot order two whose authors knew nothing of each other, so they go by their ranks.
func (s *State) RuleChanges() iter.Seq2[api.Action, *Rules] {
	var changes []*entry
	for _, e := range s.entries {
		if e.Change.Rules != nil && s.standing[e.id] != nil {
			changes = append(changes, s.standing[e.id])
		}
	}
	slices.SortStableFunc(changes, func(a, b *entry) int { return cmp.Compare(a.Change.Rules.Rank, b.Change.Rules.Rank) })
	return func(yield func(api.Action, *Rules) bool) {
		for _, e := range changes {
			if !yield(e.action(), e.Change.Rules) {
				return
			}
		}
	}
}

// Edition rises from each set of rules to the next. Every rank is above the numbers that earlier releases went by.
func (r *Rules) Edition(applied api.Action) uint64 { return max(uint64(r.Rank), applied.Revision) }

// ranked returns rules that are applied at a time, with their Rank.
func (s *State) ranked(rules Rules, at api.Time) *Rules {
	rules.Rank = at
	for _, known := range s.RuleChanges() {
		rules.Rank = max(rules.Rank, known.Rank+1)
	}
	return &rules
}
