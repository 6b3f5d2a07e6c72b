package revision

import (
	"iter"

	"example.com/levee/api"
)

// RuleChanges yields every set of danger rules that has been applied and is not void, in order, with how it came.
func (s *State) RuleChanges() iter.Seq2[api.Action, *Rules] {
	return func(yield func(api.Action, *Rules) bool) {
		for _, e := range s.entries {
			if e.Change.Rules != nil && s.standing[e.id] != nil && !yield(e.action(), e.Change.Rules) {
				return
			}
		}
	}
}
