package scenario

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

const namedLevee = `
danger:
  - {name: high, subregions: "Pump house,3", above: 90, share: 0.1, over: 90s}
values:
  floods: [{subregions: pump house, share: 0.3}]
  boils: [{km: 60.23, at: 1m, rise: 1m}]
  spikes: [{sensor: 24001, value: 172, at: 1m}]
layout:
  stretches: [{name: Pump house, subregions: 120-129}]
`

func TestStretchesBoilsAndRulesSurviveResizingAndYAML(t *testing.T) {
	s, err := Parse("named", []byte(namedLevee))
	if err != nil {
		t.Fatal(err)
	}
	if err := s.Resize(20); err != nil {
		t.Fatal(err)
	}
	text, _ := s.YAML()
	if s, err = Parse("again", text); err != nil {
		t.Fatal(err)
	}
	c := s.Config(0)
	if !slices.Equal(c.Stretches[0].Subregions, []int{12}) || s.Values.Floods[0].Subregions.String() != "12" || !strings.HasSuffix(c.Danger[0].Subregions, ",12") ||
		c.Danger[0].Over != api.Duration(90*time.Second) || s.Values.Boils[0].KM != 6.23 || s.Values.Spikes[0].Sensor != 2401 {
		t.Errorf("%s", text)
	}
}

func TestABoilIsLocalAndASpikeIsOneReading(t *testing.T) {
	s, err := Parse("local", []byte("values: {pressure: {spread: 0}, boils: [{km: 0.23, at: 1m, rise: 1m}], spikes: [{sensor: 901, value: 172, at: 1m}]}\nmobility: {min_speed: 0, max_speed: 0}"))
	if err != nil {
		t.Fatal(err)
	}
	plan, _ := s.Plan(0)
	field, _ := s.Field(plan)
	lifted, spikes := 0, 0
	for id := roster.SensorID(1); id < 1000; id += 2 {
		for period := range roster.Period(6) {
			v, _ := field.Sensor(id).Measure(period)
			x := field.Locate(id, 0).X
			switch inBoil := 215 <= x && x <= 245; {
			case v == 1720 && id == 901 && period == 2:
				spikes++
			case inBoil && period >= 4 && v == 1100:
				lifted++
			case v != 500 && (!inBoil || period < 2 || period >= 4):
				t.Errorf("sensor %d at %.0f m read %v in period %d", id, x, v.Float(), period)
			}
		}
	}
	if spikes != 1 || lifted == 0 {
		t.Errorf("%d spikes, %d readings in the boil", spikes, lifted)
	}
}

func TestBadNamesAndRulesNameTheirLine(t *testing.T) {
	for text, cause := range map[string]string{
		"values: {floods: [{subregions: Weir, share: 0.3}]}":                        `"Weir" is not a subregion or a name`,
		"layout: {stretches: [{name: all, subregions: 1}]}":                         "cannot name a stretch",
		"layout: {stretches: [{name: 7 locks, subregions: 1}]}":                     "cannot name a stretch",
		"layout: {stretches: [{name: A, subregions: 1}, {name: a, subregions: 2}]}": "two stretches",
		"layout: {stretches: [{name: A, subregions: 900}]}":                         "no subregion 900",
		"danger: [{above: 80, share: 5}]":                                           "share 5",
		"danger: [{above: 80, over: soon}]":                                         "such as 90s",
		"values: {boils: [{km: 101}]}":                                              "between 0 and 100",
		"values: {spikes: [{sensor: 99999, value: 172}]}":                           "not in the roster",
	} {
		if _, err := Parse("bad", []byte("seed: 2\n"+text)); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestRulesGoToAFileAndBack(t *testing.T) {
	status := &api.Status{Subregions: 200, Stretches: api.Stretches{{Name: "Pump house", Subregions: api.Span(12, 13)}}}
	rules, err := ParseRules("named", []byte(namedLevee), status)
	if err != nil || len(rules) != 1 || rules[0].Subregions != "3,12-13" {
		t.Fatalf("%+v, %v", rules, err)
	}
	rules = append(rules, api.Rule{Name: "dry: 0 # or less", Threshold: api.Threshold{Kind: "moisture", Below: new(0.0), Count: 3}})
	text, _ := RulesYAML(rules)
	if again, err := ParseRules("again", text, status); err != nil || !reflect.DeepEqual(again, rules) {
		t.Errorf("%s: %+v, %v", text, again, err)
	}
	if none, err := ParseRules("none", []byte("danger: []"), status); err != nil || len(none) > 0 {
		t.Errorf("an empty list: %v, %v", none, err)
	}
	for _, text := range []string{"", "rules: [{above: 80}]", "danger: [{above: 80, subregions: Weir}]", "danger: [{abov: 80}]"} {
		if _, err := ParseRules("bad", []byte(text), status); err == nil {
			t.Errorf("%q is taken", text)
		}
	}
}
