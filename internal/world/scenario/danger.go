package scenario

import (
	"errors"
	"fmt"
	"slices"

	"github.com/goccy/go-yaml"

	"example.com/levee/api"
	"example.com/levee/internal/world/field"
)

// Rule is an api.Rule whose place moves when the scenario is resized.
type Rule struct {
	Name          string           `yaml:"name,omitempty"`
	Subregions    field.Subregions `yaml:"subregions,omitempty"`
	api.Threshold `yaml:",inline"`
}

func (s *Scenario) rules() (rules []api.Rule) {
	for _, r := range s.Danger {
		rules = append(rules, api.Rule{Name: r.Name, Threshold: r.Threshold, Subregions: api.Subregions(r.Subregions.In(s.Layout.Subregions)).String()})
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
// running network. It takes nothing else from the file, and the network checks the rules.
func ParseRules(name string, text []byte, network *api.Status) ([]api.Rule, error) {
	settings, err := parseFile(name, text, 0)
	if err != nil {
		return nil, err
	}
	settings = slices.DeleteFunc(settings, func(s setting) bool { return len(s.path) == 0 || s.path[0] != "danger" })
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
			added.Subregions.Resolve(network.Stretches)
			if err := added.checkPlace(network.Subregions); err != nil {
				return nil, set.fail(err)
			}
		}
	}
	return s.rules(), nil
}

// RulesYAML returns a file that ParseRules reads.
func RulesYAML(rules []api.Rule) ([]byte, error) {
	var file struct {
		Danger []Rule `yaml:"danger"`
	}
	for _, r := range rules {
		rule := Rule{Name: r.Name, Threshold: r.Threshold}
		if err := rule.Subregions.UnmarshalText([]byte(r.Subregions)); err != nil {
			return nil, fmt.Errorf("rule %q: %w", r.Name, err)
		}
		file.Danger = append(file.Danger, rule)
	}
	return yaml.Marshal(file)
}
