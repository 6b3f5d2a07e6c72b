package scenario

import (
	"reflect"
	"strings"
	"testing"

	"example.com/levee/api"
)

func TestARulesFileWithAStrayKeyIsRefusedAtItsLine(t *testing.T) {
	for text, cause := range map[string]string{
		"# Spring tide\n\ndanger:\n# - above: 100\n":                      "the list is missing",
		"danger:\n- above: 100\nlevel: action\n":                          "indent it",
		"danger:\n- above: 100\nname: wet\n":                              "indent it",
		"danger:\n- above: 100\nsubregions: 3\n":                          "indent it",
		"danger:\n- above: 100\nDanger:\n- above: 120\n":                  `unknown key "Danger"`,
		"danger: [{above: 100}]\nlayout:\n  danger: [{above: 120}]\n":     `unknown key "danger"`,
		"danger:\n- above: 100\n- {above: 9, subregions: every 2 from 6}": "no subregion 6",
	} {
		if _, err := ParseRules("rules.yaml", []byte(text), &api.Status{Subregions: 6}); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), "line 3") {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestARuleKeepsItsNameInAFileThatWindowsHasSaved(t *testing.T) {
	rules, err := ParseRules("rules.yaml", []byte("danger:\r\n- {name: \xe9\xe9n, above: 100}\r\n"), &api.Status{Subregions: 6})
	if err != nil || len(rules) != 1 || rules[0].Name != "één" {
		t.Errorf("%+v, %v", rules, err)
	}
}

func TestPatternsInRulesAreNotExpanded(t *testing.T) {
	const text = "extends: calm\nlayout: {subregions: 6}\ndanger: [{above: 1, subregions: all}, {above: 2, subregions: every 2 from 1}]"
	want := []api.Rule{{Threshold: api.Threshold{Above: new(1.0)}}, {Subregions: "every 2 from 1", Threshold: api.Threshold{Above: new(2.0)}}}
	status := &api.Status{Subregions: 6}
	rules, err := ParseRules("rules.yaml", []byte(text), status)
	if err != nil || !reflect.DeepEqual(rules, want) {
		t.Fatalf("%+v, %v", rules, err)
	}
	if s, err := Parse("scenario.yaml", []byte(text)); err != nil || !reflect.DeepEqual(s.Config(0).Danger, want) {
		t.Errorf("as a scenario: %v", err)
	}
	rules[0].Name = rules[0].Description()
	file, _ := RulesYAML(rules)
	if again, err := ParseRules("again", file, status); err != nil || !reflect.DeepEqual(again, want) {
		t.Errorf("%s: %+v, %v", file, again, err)
	}
}
