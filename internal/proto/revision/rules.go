package revision

import (
	"cmp"
	"iter"
	"reflect"
	"slices"

	"example.com/levee/api"
)

// NewRules returns the change that applies some rules.
func NewRules(r *Rules) Change {
	if r.District.None() {
		return Change{Rules: r}
	}
	return Change{DistrictRules: r}
}

// rules returns those that a change applies, or nil.
func (c *Change) rules() *Rules { return cmp.Or(c.Rules, c.DistrictRules) }

// RuleChanges yields every set of danger rules that has been applied and is not void, the districts' too, in order, with how it came.
// Numbers cannot order two whose authors knew nothing of each other, so they go by their ranks.
func (s *State) RuleChanges() iter.Seq2[api.Action, *Rules] {
	var changes []*entry
	for _, e := range s.entries {
		if e.Change.rules() != nil && s.standing[e.id] != nil {
			changes = append(changes, s.standing[e.id])
		}
	}
	slices.SortStableFunc(changes, func(a, b *entry) int { return cmp.Compare(a.Change.rules().Rank, b.Change.rules().Rank) })
	changes = firstTries(changes)
	return func(yield func(api.Action, *Rules) bool) {
		for _, e := range changes {
			if !yield(e.action(), e.Change.rules()) {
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
		return e.Change.rules().Once && slices.ContainsFunc(earlier, func(first *entry) bool {
			return a.Repeats(first.action()) && reflect.DeepEqual(e.Change.rules().List, first.Change.rules().List)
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
