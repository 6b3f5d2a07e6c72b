package danger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// A subregion has its district's rules if any of those covers it, and otherwise the network's. So neither
// another's edit nor a new border leaves it without rules. The plans in this file have the settings in force.

// ownRules is the list that a district has applied.
type ownRules struct {
	list    []api.Rule
	applied api.Action
}

// Change is something that changes which rules hold where: a list that was applied, or a redrawing of the districts.
type Change struct {
	// Applied tells it from every other. Number rises from each to the next.
	Applied api.Action
	Number  uint64
	// rules is nil for a redrawing.
	rules *revision.Rules
	// rank is the time that puts it in order.
	rank api.Time
}

// Redraws reports whether it is a redrawing, and not a list.
func (c Change) Redraws() bool { return c.rules == nil }

// Changes returns them all, in order.
func Changes(plan *roster.Plan, state *revision.State) (all []Change) {
	for applied, rules := range state.RuleChanges() {
		all = append(all, Change{applied, rules.Edition(applied), rules, rules.Rank})
	}
	for _, a := range plan.Amendments() {
		if a.Redraw != nil {
			at := a.Redraw.At.Stamp()
			all = append(all, Change{Applied: api.Action{At: at, What: api.VerbSettings, Subject: fmt.Sprint("edition ", a.Edition)}, Number: uint64(at), rank: at})
		}
	}
	slices.SortStableFunc(all, func(a, b Change) int { return cmp.Compare(a.rank, b.rank) })
	return all
}

// After returns the book that follows from a change, or says why that cannot be read.
func (b *Book) After(plan *roster.Plan, c Change) (_ *Book, err error) {
	network, own := cmp.Or(b.network, b), maps.Clone(b.own)
	switch {
	case c.Redraws():
	case c.rules.District.None():
		if network, err = Read(plan, c.rules, roster.TimeOf(c.Applied.At.UTC())); err != nil {
			return nil, err
		}
		network.applied = c.Applied
	case len(c.rules.List) == 0:
		delete(own, c.rules.District)
	case own == nil:
		own = map[roster.DistrictID]ownRules{c.rules.District: {c.rules.List, c.Applied}}
	default:
		own[c.rules.District] = ownRules{c.rules.List, c.Applied}
	}
	// This is the last instant of the change's millisecond.
	end := roster.TimeOf((c.rank + 1).UTC()) - 1
	maps.DeleteFunc(own, func(d roster.DistrictID, _ ownRules) bool { return plan.HadEnded(d, end) })
	return network.with(plan, own, end)
}

// with returns a book of the network's rules with the districts' own in their places, by the borders of some time.
func (b *Book) with(plan *roster.Plan, own map[roster.DistrictID]ownRules, at roster.Time) (*Book, error) {
	if len(own) == 0 {
		return b, nil
	}
	districts := make([]roster.DistrictID, len(b.in))
	for s := range districts {
		districts[s] = plan.DistrictAt(s, at)
	}
	local := &Book{in: make([][]*Rule, len(b.in))}
	for district, rules := range own {
		for i, given := range rules.list {
			if err := local.add(plan, given, false, func(s int) bool { return districts[s] == district }); err != nil {
				return nil, fmt.Errorf("danger rule %d of district %s: %w", i+1, district.Name, err)
			}
		}
	}
	merged := new(*b)
	merged.in, merged.own, merged.network, merged.ruledBy = slices.Clone(b.in), own, b, districts
	for s, rules := range local.in {
		if len(rules) > 0 {
			merged.in[s] = rules
		} else {
			merged.ruledBy[s] = roster.DistrictID{}
		}
	}
	for s := range merged.in {
		if slices.ContainsFunc(local.in[max(0, s-1):min(s+2, len(local.in))], func(rules []*Rule) bool { return len(rules) > 0 }) {
			merged.shareBordersOf(s)
		}
	}
	return merged, nil
}

func (b *Book) hasDefaultsIn(s int) bool {
	return b.defaults && (b.ruledBy == nil || b.ruledBy[s].None())
}

// Listed returns the rules as the API gives them: the network's, and those of each district that has its own.
func (b *Book) Listed() *api.Rules {
	listed := &api.Rules{Rules: b.rules, Unwatched: b.Unwatched()}
	if b.applied.Revision != 0 {
		listed.Applied = new(b.applied)
	}
	held := map[roster.DistrictID]api.Subregions{}
	for s, district := range b.ruledBy {
		held[district] = append(held[district], s)
	}
	for district, own := range b.own {
		listed.Districts = append(listed.Districts, api.DistrictRules{District: district.Name, Subregions: held[district].String(), Rules: own.list, Applied: own.applied})
	}
	slices.SortFunc(listed.Districts, func(a, b api.DistrictRules) int { return cmp.Compare(a.District, b.District) })
	return listed
}

// StoredFor is Stored for the list that a district gives. An empty one brings back the network's rules.
func (b *Book) StoredFor(district roster.DistrictID) *revision.Rules {
	stored := b.Stored()
	stored.District = district
	return stored
}

// Named returns the subregions that the rules list one by one, and not by a pattern.
func (b *Book) Named() (subregions []int) {
	for _, r := range b.Stored().List {
		if listed, err := api.ParseSubregions(r.Subregions); err == nil {
			subregions = append(subregions, listed...)
		}
	}
	return subregions
}

// Within returns a list that means in some subregions what these rules do, and names no others.
func Within(plan *roster.Plan, rules []api.Rule, subregions api.Subregions) []api.Rule {
	narrowed := []api.Rule{}
	for _, r := range rules {
		_, members, _ := place(plan, r.Subregions) // it has been read before
		members = slices.DeleteFunc(members, func(s int) bool {
			_, inside := slices.BinarySearch(subregions, s)
			return !inside
		})
		if len(members) == 0 {
			continue
		}
		if _, err := api.ParseSubregions(r.Subregions); err == nil { // a pattern stays one
			r.Subregions = api.Subregions(members).String()
		}
		narrowed = append(narrowed, r)
	}
	return narrowed
}
