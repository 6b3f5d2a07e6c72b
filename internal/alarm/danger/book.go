package danger

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Book is the rules in force. It is immutable.
type Book struct {
	rules []api.Rule
	in    [][]*Rule
	// defaults is set if no list was given.
	defaults bool
	// mended has the subregions in which Read has put right what was stored.
	mended roster.Span

	// applied is how the network's rules came, and is zero for the scenario's.
	applied api.Action
	// own has the lists of the districts that have one. network is then the book without them, and
	// ruledBy the district whose list holds in each subregion, if any does.
	own     map[roster.DistrictID]ownRules
	network *Book
	ruledBy []roster.DistrictID
}

// NewBook checks the rules that somebody gives. Given none, it has the Defaults.
func NewBook(plan *roster.Plan, rules []api.Rule) (*Book, error) {
	if len(rules) > api.MaxRules {
		return nil, fmt.Errorf("%d danger rules: at most %d are allowed", len(rules), api.MaxRules)
	}
	return newBook(plan, rules, true)
}

// newBook holds the rules against the plan's size only if it is to be strict. A list that
// has been confirmed may be read under an earlier plan than its author's, or a later one.
func newBook(plan *roster.Plan, rules []api.Rule, strict bool) (*Book, error) {
	b := &Book{rules: []api.Rule{}, in: make([][]*Rule, plan.Subregions()), defaults: len(rules) == 0, mended: roster.Span{Last: -1}}
	if b.defaults {
		rules = Defaults(plan)
	}
	for i, given := range rules {
		if err := b.add(plan, given, strict, func(int) bool { return true }); err != nil {
			return nil, fmt.Errorf("danger rule %d: %w", i+1, err)
		}
	}
	b.shareBorders()
	return b, nil
}

// Rules returns the network's, in order.
func (b *Book) Rules() []api.Rule { return b.rules }

// In returns the rules of one subregion.
func (b *Book) In(s int) []*Rule { return b.in[s] }

// Unwatched returns the subregions that have no rule.
func (b *Book) Unwatched() (subregions []int) {
	for s, rules := range b.in {
		if len(rules) == 0 {
			subregions = append(subregions, s)
		}
	}
	return subregions
}

// CheckNames refuses a rule that is in force nowhere because another sort of rule has its name. To give a rule
// other figures in that way is what names are for, but a warning and an action that share one are a mistake.
func (b *Book) CheckNames(plan *roster.Plan) error {
	for i, r := range b.rules {
		_, subregions, _ := place(plan, r.Subregions) // it has been read before
		if !slices.ContainsFunc(subregions, func(s int) bool {
			return slices.ContainsFunc(b.in[s], func(o *Rule) bool {
				return o.Name == r.Name && o.Level == r.Level && SameClass(o.Threshold, r.Threshold)
			})
		}) {
			return fmt.Errorf("danger rule %d would be in force nowhere, since a later one of another level, kind or direction is also named %q: rename one, or leave it out", i+1, r.Name)
		}
	}
	return nil
}

// CheckLengths refuses a rule whose lengths could lie in three subregions, since only two are ever judged together.
func (b *Book) CheckLengths(plan *roster.Plan) error {
	for i, r := range b.rules {
		if r.Within > plan.Length && !b.defaults {
			return fmt.Errorf("danger rule %d: within %v is longer than a subregion: use %v at most, or leave it out to judge each subregion as a whole", i+1, r.Within, plan.Length)
		}
	}
	return nil
}

// CheckWindows refuses a rule whose window would always be partly deleted. Whatever sets rules or the retention must call it.
func (b *Book) CheckWindows(retention time.Duration) error {
	for district, own := range b.own {
		if err := (&Book{rules: own.list}).CheckWindows(retention); err != nil {
			return fmt.Errorf("district %s: %w", district.Name, err)
		}
	}
	for i, r := range b.rules {
		if time.Duration(r.Over) > retention && !b.defaults {
			return fmt.Errorf("danger rule %d: over %v is longer than readings are kept: use %v at most, or a retention of at least %[2]v", i+1, r.Over, api.Duration(retention))
		}
	}
	return nil
}

// add puts a rule in force in those of its subregions that the book is for.
func (b *Book) add(plan *roster.Plan, given api.Rule, strict bool, isFor func(s int) bool) error {
	r, err := newRule(plan, given)
	if err != nil {
		return err
	}
	var subregions []int
	if r.Subregions, subregions, err = place(plan, r.Subregions); err != nil {
		return err
	}
	for _, s := range subregions {
		if s >= len(b.in) {
			if strict {
				return fmt.Errorf("there is no subregion %d: the last is %d", s, len(b.in)-1)
			}
			break
		}
		if !isFor(s) {
			continue
		}
		here := r
		if r.Rise != nil && r.Count >= defaultRiseCount { // an author who asks for fewer means thin windows to count
			here = new(*r)
			here.usual = Usual(plan, s, r.Measures, r.Window())
		}
		b.in[s] = append(slices.DeleteFunc(b.in[s], func(o *Rule) bool { return o.Name == r.Name }), here)
		if strict && len(b.in[s]) > maxPerSubregion {
			return fmt.Errorf("subregion %d has more than %d rules", s, maxPerSubregion)
		}
	}
	b.rules = append(b.rules, r.Rule)
	return nil
}

// place reads a rule's subregions. It returns the text to keep, which has no names of stretches, since those
// can change, and the members, ascending. A pattern has at least its first, even if the plan lacks that.
func place(plan *roster.Plan, text string) (kept string, members []int, err error) {
	pattern, err := roster.ParsePattern(text)
	switch {
	case err != nil:
		return "", nil, err
	case text == "" || pattern == roster.Everywhere:
		return "", roster.Everywhere.In(plan.Subregions()), nil
	case pattern.First >= plan.Subregions():
		return pattern.String(), []int{pattern.First}, nil
	case pattern.Every > 0:
		return pattern.String(), pattern.In(plan.Subregions()), nil
	}
	list, err := plan.Names().Parse(text)
	return list.String(), list, err
}
