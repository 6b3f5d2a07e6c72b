package scenario

import (
	"strings"
	"testing"

	"example.com/levee/api"
)

func TestSlipsOfTheHandAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"":                                         "is empty",
		"# to be written\n":                        "is empty",
		"seed: 4\nradio:\n\tloss: 0.1\n":           "line 3: it is indented with a tab",
		"radio:\n  loss: 0.1\n  \trange: 50\n":     "line 3: it is indented with a tab",
		"seed:\u00a04\nradio: {loss: 0.1}\n":       "line 1: it has a no-break space",
		"seed: 4\nradio:\n\u00a0\u00a0loss: 0.1\n": "line 3: it has a no-break space",
		"danger:\n-\u202fabove: 90\n":              "line 2: it has a no-break space",
		"danger:\n- above: 90\n  level:\n":         "line 3: danger.level: the value is missing",
		"danger:\n- above: 90\n  kind: ~\n":        "danger.kind: the value is missing",
		"danger:\n- above: 90\n  below:\n":         "danger.below: the value is missing",
	} {
		if _, err := Parse("mine.yaml", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
	const fine = "extends: calm\ndescription: 5\u00a0km of levee\ndeployment:\n  webhook:\n"
	if _, err := Parse("mine.yaml", []byte(fine)); err != nil {
		t.Error(err)
	}
}

func TestRulesAreTakenUpToTheLimit(t *testing.T) {
	parse := func(n int) ([]api.Rule, error) {
		return ParseRules("rules.yaml", []byte("danger:\n"+strings.Repeat("- {above: 90, subregions: 1}\n", n)), &api.Status{Subregions: 2})
	}
	if rules, err := parse(api.MaxRules); err != nil || len(rules) != api.MaxRules {
		t.Errorf("got %d rules, %v", len(rules), err)
	}
	if _, err := parse(5 * api.MaxRules); err == nil || !strings.Contains(err.Error(), "line 1002: danger: there may be 1000 rules") {
		t.Errorf("got %v", err)
	}
}
