package loadgen

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// OneList returns the network's rules and the districts' own as one list, in which each names just the subregions where it holds.
func OneList(rules *api.Rules, subregions int) (all []api.Rule) {
	if len(rules.Districts) == 0 {
		return rules.Rules
	}
	left := api.Span(0, subregions-1)
	for _, own := range rules.Districts {
		held, _ := api.ParseSubregions(own.Subregions) // it is empty if the list holds nowhere
		all = append(all, narrowed(own.Rules, held, subregions)...)
		left = slices.DeleteFunc(left, among(held))
	}
	return append(all, narrowed(rules.Rules, left, subregions)...)
}

func among(ascending []int) func(int) bool {
	return func(s int) bool {
		_, found := slices.BinarySearch(ascending, s)
		return found
	}
}

func narrowed(rules []api.Rule, to api.Subregions, subregions int) (all []api.Rule) {
	for _, r := range rules {
		named, _ := api.ParseSubregions(r.Subregions)
		if pattern, _ := roster.ParsePattern(r.Subregions); pattern.Every > 0 {
			named = pattern.In(subregions)
		}
		both := slices.DeleteFunc(slices.Clone(to), func(s int) bool { return r.Subregions != "" && !among(named)(s) })
		if len(both) > 0 {
			r.Subregions = both.String()
			all = append(all, r)
		}
	}
	return all
}
