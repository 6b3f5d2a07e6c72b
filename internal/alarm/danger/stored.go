package danger

import (
	"reflect"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// Stored returns the revision's part that puts the book in force. It holds what was meant,
// so the default rules, and those for all subregions or for a pattern, follow the network as it grows.
func (b *Book) Stored() *revision.Rules {
	if b.defaults {
		return &revision.Rules{Literal: true}
	}
	return &revision.Rules{List: b.rules, Literal: true, Chosen: true}
}

// First returns the rules that the network began with.
func First(plan *roster.Plan) (*Book, error) {
	return Read(plan, &revision.Rules{List: plan.Danger}, plan.Start)
}

// InForce returns the last rules that were applied and can be read, or else the first.
func InForce(plan *roster.Plan, state *revision.State) (*Book, error) {
	last, err := First(plan)
	if err != nil {
		return nil, err
	}
	for _, change := range Changes(plan, state) {
		if b, unreadable := last.After(plan, change); unreadable == nil {
			last = b
		}
	}
	return last, nil
}

// Read returns the rules that were stored at some time. It takes whatever Stored has given, under any edition of the plan.
func Read(plan *roster.Plan, stored *revision.Rules, at roster.Time) (*Book, error) {
	b, err := newBook(plan, stored.List, false)
	if err != nil || stored.Chosen || b.defaults {
		return b, err
	}
	// The list may be a copy of the default rules, or an expansion, for the subregions of its day.
	had := plan.SubregionsAt(at)
	meant, err := newBook(plan, nil, false)
	copied := err == nil && b.expands(meant, had)
	if stored.Literal {
		if copied && !slices.ContainsFunc(b.rules, isExtreme) {
			return meant, nil
		}
		return b, nil
	}
	if !copied {
		if meant, err = newBook(plan, append(b.generalized(plan, had), b.continued(plan, had)...), false); err != nil {
			return nil, err
		}
		if meant, err = newBook(plan, slices.Concat(meant.rules, meant.runningOn(plan, had)), false); err != nil {
			return nil, err
		}
	}
	switch all := (roster.Span{Last: plan.Subregions() - 1}); {
	case slices.ContainsFunc(stored.List, func(r api.Rule) bool { return len(r.Name) > maxName }):
		meant.mended = all
	case !reflect.DeepEqual(b.rules, meant.rules):
		meant.mended = roster.Span{First: had, Last: all.Last}
	}
	return meant, nil
}

func isExtreme(r api.Rule) bool { return strings.HasPrefix(r.Name, extreme) }

// Mended reports whether a subregion's readings may have gone unjudged by the release that stored the
// rules. That passed over a list with a long description, and took an expansion literally.
func (b *Book) Mended(s int) bool { return b.mended.Contains(s) }

// expands reports whether the book is the default one, as that stood in a network of at least so many subregions.
func (b *Book) expands(other *Book, had int) bool {
	same := func(a, b *Rule) bool { return a.Name == b.Name && reflect.DeepEqual(a.Threshold, b.Threshold) }
	for s, rules := range b.in {
		if s >= had {
			rules = slices.DeleteFunc(slices.Clone(rules), func(r *Rule) bool { return r.Subregions == "" })
			if len(rules) == 0 {
				continue
			}
		}
		earlier := slices.DeleteFunc(slices.Clone(other.in[s]), func(r *Rule) bool { return isExtreme(r.Rule) })
		if !slices.EqualFunc(b.in[s], other.in[s], same) && !slices.EqualFunc(b.in[s], earlier, same) {
			return false
		}
	}
	return true
}

// generalized returns the rules. Where those of one name between them cover the first so many subregions,
// the first of them is for all. That changes nothing in those subregions, since the others take its place.
// The first may be for one reach alone, so another whose range ran to the old end goes on beside it.
func (b *Book) generalized(plan *roster.Plan, had int) []api.Rule {
	covered := map[string]int{}
	for _, here := range b.in[:had] {
		for _, r := range here {
			covered[r.Name]++
		}
	}
	rules, toTheEnd := slices.Clone(b.rules), b.toTheEnd(had)
	for i, first := range b.rules {
		if covered[first.Name] != had {
			continue
		}
		rules[i].Subregions, covered[first.Name] = "", 0
		_, members, _ := place(plan, first.Subregions) // it has been read before
		for _, r := range toTheEnd {
			if r.Name == first.Name && !slices.Contains(members, had-1) && had < plan.Subregions() {
				rules = append(rules, goingOn(r, roster.Pattern{Every: 1, First: had}))
			}
		}
	}
	return rules
}

// continued returns rules for the subregions that were added to the first so many. A list that is all that a pattern
// such as "every 2" had in those may be that pattern.
func (b *Book) continued(plan *roster.Plan, had int) (rules []api.Rule) {
	for _, r := range b.rules {
		_, members, _ := place(plan, r.Subregions) // it has been read before
		if len(members) < 2 || members[len(members)-1] >= had {
			continue
		}
		pattern := roster.Pattern{Every: members[1] - members[0], First: members[0]}
		next := roster.Pattern{Every: pattern.Every, First: members[len(members)-1] + pattern.Every}
		if pattern.Every > 1 && slices.Equal(pattern.In(had), members) && next.First < plan.Subregions() {
			rules = append(rules, goingOn(r, next))
		}
	}
	return rules
}

// goingOn returns a rule for some added subregions. It has a name of its own, so it takes the place of no other rule.
func goingOn(r api.Rule, added roster.Pattern) api.Rule {
	r.Subregions = added.String()
	suffix := " (" + r.Subregions + ")"
	r.Name = strings.ToValidUTF8(r.Name[:min(len(r.Name), maxName-len(suffix))], "") + suffix
	return r
}

// runningOn returns rules for those subregions, of the ones added to the first so many, that have none.
// They get each rule that ran to the old end, since that may be a pattern such as "every 1 from 2".
func (b *Book) runningOn(plan *roster.Plan, had int) []api.Rule {
	bare := api.Subregions(slices.DeleteFunc(b.Unwatched(), func(s int) bool { return s < had }))
	if len(bare) == 0 {
		return nil
	}
	rules := b.toTheEnd(had)
	for i := range rules {
		rules[i].Subregions = bare.String()
	}
	return rules
}

// toTheEnd returns the rules whose list is a range to the last of so many subregions, or only that one.
// Of several with one name it returns the widest, since the others are its exceptions.
func (b *Book) toTheEnd(had int) (rules []api.Rule) {
	for first := range had {
		for _, r := range b.rules {
			taken := slices.ContainsFunc(rules, func(wider api.Rule) bool { return wider.Name == r.Name })
			if !taken && r.Subregions == api.Span(first, had-1).String() {
				rules = append(rules, r)
			}
		}
	}
	return rules
}
