package revision

import (
	"cmp"
	"iter"
	"reflect"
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
	changes = firstTries(changes)
	return func(yield func(api.Action, *Rules) bool) {
		for _, e := range changes {
			if !yield(e.action(), e.Change.Rules) {
				return
			}
		}
	}
}

// firstTries drops the later tries of each request from changes of rules that are in order. A process that had not
// heard of the first try signs another, which must not undo what was applied between the two.
func firstTries(changes []*entry) []*entry {
	tried := map[string][]*entry{}
	return slices.DeleteFunc(changes, func(e *entry) bool {
		a := e.action()
		if a.RequestID == "" {
			return false
		}
		earlier := tried[a.RequestID]
		tried[a.RequestID] = append(earlier, e)
		return e.Change.Rules.Once && slices.ContainsFunc(earlier, func(first *entry) bool {
			return a.Repeats(first.action()) && reflect.DeepEqual(e.Change.Rules.List, first.Change.Rules.List)
		})
	})
}

// Edition rises from each set of rules to the next. Every rank is above the numbers that earlier releases went by.
func (r *Rules) Edition(applied api.Action) uint64 { return max(uint64(r.Rank), applied.Revision) }

// ranked returns the rules that an action applies, with their Rank.
func (s *State) ranked(rules Rules, a api.Action) *Rules {
	rules.Rank, rules.Once = a.At, a.RequestID != ""
	for _, known := range s.RuleChanges() {
		rules.Rank = max(rules.Rank, known.Rank+1)
	}
	return &rules
}
