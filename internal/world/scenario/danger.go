package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"

	"example.com/levee/api"
	"example.com/levee/internal/platform/plaintext"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/field"
)

// Rule is an api.Rule whose place moves when the scenario is resized.
type Rule struct {
	Name          string           `yaml:"name,omitempty"`
	Subregions    field.Subregions `yaml:"subregions,omitempty"`
	api.Threshold `yaml:",inline"`
}

// rules keeps a pattern as it is, so that it also covers subregions that are added.
func (s *Scenario) rules() (rules []api.Rule) {
	for _, r := range s.Danger {
		where := r.Subregions
		if pattern := where.Pattern(); pattern == roster.Everywhere {
			where = field.Subregions{}
		} else if pattern.First >= s.Layout.Subregions {
			where = field.ListOf(where.In(s.Layout.Subregions)...)
		}
		rules = append(rules, api.Rule{Name: r.Name, Threshold: r.Threshold, Subregions: where.String()})
	}
	return rules
}

func (s *Scenario) checkRulePlaces() error {
	for _, r := range s.Danger {
		if err := r.checkPlace(s.Layout.Subregions); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rule) checkPlace(subregions int) error {
	if r.Subregions.IsZero() {
		return nil
	}
	return r.Subregions.Check(subregions)
}

// ParseRules returns the danger list of a file in the form of a scenario, for a
// running network. It takes nothing else from the file, but refuses what no scenario could hold, since that
// may be part of a rule. The network checks the rules.
func ParseRules(name string, text []byte, network *api.Status) (_ []api.Rule, err error) {
	if len(text) <= MaxFileSize { // a longer one may have been cut short, and must still be refused
		if text, err = plaintext.Decode(text); err != nil {
			return nil, err
		}
	}
	settings, err := parseFile(name, text, 0)
	if err != nil {
		return nil, err
	}
	if settings, err = onlyRules(settings); err != nil {
		return nil, err
	}
	if len(settings) == 0 {
		return nil, errors.New(name + " has no danger list: `levee rules --yaml` prints one to start from")
	}
	s := &Scenario{Layout: Layout{Subregions: network.Subregions}}
	for _, set := range settings {
		if err := set.apply(s); err != nil {
			return nil, err
		}
		if len(s.Danger) > api.MaxRules {
			return nil, set.fail(fmt.Errorf("there may be %d rules at most", api.MaxRules))
		}
		if set.adds { // one rule
			added := &s.Danger[len(s.Danger)-1]
			added.Subregions.Resolve(network.Names())
			// A scenario's pattern moves to suit its size. Here it would be in force where it does not say.
			first := field.ListOf(added.Subregions.Pattern().First)
			if err := cmp.Or(added.checkPlace(network.Subregions), first.Check(network.Subregions)); err != nil {
				return nil, set.fail(err)
			}
		}
	}
	return s.rules(), nil
}

// onlyRules returns the settings of the danger list, if all others are a scenario's.
func onlyRules(settings []setting) (rules []setting, _ error) {
	var others []setting
	afterRule := false
	for _, s := range settings {
		key := ""
		if len(s.path) > 0 {
			key = s.path[0]
		}
		_, ofScenario := fieldOf(reflect.TypeFor[Scenario](), key)
		switch _, ofRule := fieldOf(reflect.TypeFor[Rule](), key); {
		case key == "danger" && !s.adds && s.value != nil && s.value.Type() == ast.NullType: // as in a file that was cut short
			return nil, s.fail(errors.New("the list is missing: for the default rules, write []"))
		case key == "danger":
			rules = append(rules, s)
		case ofRule && ofScenario && afterRule:
			s.path = nil
			return nil, s.fail(fmt.Errorf("%q follows a rule: indent it like that rule's other keys, or if it is the scenario's, put it before the danger list", key))
		case ofRule && !ofScenario:
			s.path = nil
			return nil, s.fail(fmt.Errorf("unknown key %q: it belongs to a rule, so indent it like that rule's other keys", key))
		default:
			others = append(others, s)
		}
		afterRule = key == "danger" && s.adds
	}
	_, err := apply(others)
	return rules, err
}

// RulesYAML returns a file that ParseRules reads.
func RulesYAML(rules []api.Rule) ([]byte, error) {
	var file struct {
		Danger []Rule `yaml:"danger"`
	}
	for _, r := range rules {
		rule := Rule{Name: r.Name, Threshold: r.Threshold}
		if r.Name == r.Description() {
			rule.Name = "" // it would not follow an edit
		}
		if err := rule.Subregions.UnmarshalText([]byte(r.Subregions)); err != nil {
			return nil, fmt.Errorf("rule %q: %w", r.Name, err)
		}
		file.Danger = append(file.Danger, rule)
	}
	return yaml.Marshal(file)
}
