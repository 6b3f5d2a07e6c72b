package field

import (
	"fmt"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Subregions is where on the levee an event happens: a list
// ("3,40-55") or a pattern that suits a network
// of any size ("all", "every 10 from 5"). The zero value names none. A list may
// name stretches ("3,Pump house"), and then has no members until it is resolved.
type Subregions struct {
	list    api.Subregions
	pattern roster.Pattern
	named   string
}

// ListOf returns the set of those subregions.
func ListOf(subregions ...int) Subregions {
	return Subregions{list: slices.Compact(slices.Sorted(slices.Values(subregions)))}
}

// Every returns the set of every n-th subregion from first on.
func Every(n, first int) Subregions {
	return Subregions{pattern: roster.Pattern{Every: n, First: first}}
}

// IsZero reports whether the set was left out.
func (s Subregions) IsZero() bool { return s.pattern.Every == 0 && len(s.list) == 0 && !s.Named() }

// Named reports whether the set has names that are yet to be resolved.
func (s Subregions) Named() bool { return s.named != "" }

// Resolve replaces names by their subregions, if the stretches have them all.
func (s *Subregions) Resolve(stretches api.Stretches) {
	if list, err := stretches.Parse(s.named); err == nil {
		*s = Subregions{list: list}
	}
}

// Listed returns the subregions that are named one by one: none for a pattern.
func (s Subregions) Listed() []int { return s.list }

// Pattern returns the set's pattern, which is zero for a list.
func (s Subregions) Pattern() roster.Pattern { return s.pattern }

// In returns the members in a network of n subregions, ascending. A pattern
// that would begin past the end has the last subregion as its one member.
func (s Subregions) In(n int) []int {
	if s.pattern.Every == 0 {
		return s.list
	}
	return roster.Pattern{Every: s.pattern.Every, First: min(s.pattern.First, n-1)}.In(n)
}

// On returns the members in a network that may have grown, ascending. Growth adds members only among the new
// subregions, since processes that started before and after it must agree on every value.
func (s Subregions) On(plan *roster.Plan) []int {
	if s.pattern.Every == 0 {
		return s.list
	}
	members := slices.Concat(s.In(plan.Origin().Subregions()), s.pattern.In(plan.Subregions()))
	slices.Sort(members)
	return slices.Compact(members)
}

// Check says why the set does not suit a network of n subregions.
func (s Subregions) Check(n int) error {
	switch {
	case s.IsZero():
		return fmt.Errorf(`subregions are missing: write them as "3,40-55", "every 10 from 5" or "all"`)
	case s.Named():
		return fmt.Errorf(`%q is not a subregion or a name in layout.stretches or layout.districts: use the form "3,40-55,Pump house"`, s.named)
	case len(s.list) > 0 && s.list[len(s.list)-1] >= n:
		return fmt.Errorf("there is no subregion %d: the last is %d", s.list[len(s.list)-1], n-1)
	}
	return nil
}

// Move returns the set with each listed subregion moved. A pattern stays.
func (s Subregions) Move(to func(subregions []int) []int) Subregions {
	if s.pattern.Every > 0 {
		return s
	}
	return ListOf(to(s.list)...)
}

func (s Subregions) String() string {
	switch {
	case s.Named():
		return s.named
	case s.pattern.Every == 0:
		return s.list.String()
	}
	return s.pattern.String()
}

// MarshalText implements encoding.TextMarshaler.
func (s Subregions) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText is the inverse of String. It takes a list in brackets too.
func (s *Subregions) UnmarshalText(text []byte) (err error) {
	*s = Subregions{}
	list := strings.Trim(string(text), "[] \n")
	s.pattern, err = roster.ParsePattern(string(text))
	switch {
	case err != nil || s.pattern.Every > 0 || strings.TrimSpace(string(text)) == "":
	case slices.ContainsFunc(strings.Split(list, ","), api.IsStretchName):
		s.named = list
	default:
		s.list, err = api.ParseSubregions(list)
	}
	return err
}
