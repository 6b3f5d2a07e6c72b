package danger_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

func TestTheDefaultsFitEachSubregion(t *testing.T) {
	c := roster.DefaultConfig(0, 5)
	c.Sensors = []int{200, 12, 200, 3, 1}
	c.Scales[roster.Moisture].Normal.Min = 100
	plan, err := roster.NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	book, err := danger.NewBook(plan, nil)
	if err != nil {
		t.Fatal(err)
	}
	// Subregion 3 has one pressure sensor, and subregion 4 no moisture sensor.
	large, tiny := "20/2m 10/20s 9/2m 20/2m 9/2m", "7/12m 4/20s 4/2m 7/12m 4/2m"
	for s, want := range []string{large + " " + large, "7/2m 5/20s 5/2m 7/2m 5/2m 7/2m 5/20s 5/2m 7/2m 5/2m", large + " " + large, tiny + " 7/6m 4/20s 4/2m 7/6m 4/2m", tiny + " " + tiny} {
		var got []string
		for _, r := range book.In(s) {
			got = append(got, fmt.Sprint(r.Count, "/", r.Over))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("subregion %d has %v", s, got)
		}
	}
	if first, last := book.In(0)[0], book.In(0)[9]; first.Subregions != "" || book.In(1)[0].Subregions != "1" || last.Name != "extreme low moisture" || last.Measures != roster.Moisture || *last.Below != 5 {
		t.Errorf("the first is %+v, and the last %+v", first.Rule, last.Rule)
	}
	if even := danger.Defaults(planOf(t, 200)); even[0].Subregions != "" {
		t.Errorf("on an even levee: %+v", even)
	}
}

func TestTheLimitsOnRules(t *testing.T) {
	plan := planOf(t, 200)
	many := func(n, names int) (rules []api.Rule) {
		for i := range n {
			rules = append(rules, api.Rule{Name: fmt.Sprint(i % names), Threshold: api.Threshold{Above: new(80.0)}})
		}
		return rules
	}
	one := func(t api.Threshold) []api.Rule { return []api.Rule{{Threshold: t}} }
	named := func(length int) []api.Rule {
		return []api.Rule{{Name: strings.Repeat("n", length), Threshold: api.Threshold{Above: new(80.0)}}}
	}
	highest, lowest := roster.MaxValue, roster.MinValue
	for name, c := range map[string]struct{ within, beyond []api.Rule }{
		"in all":         {many(api.MaxRules, 1), many(api.MaxRules+1, 1)},
		"in a subregion": {many(16, 16), many(17, 17)},
		"a name":         {named(100), named(101)},
		"a short window": {one(api.Threshold{Above: new(80.0), Over: api.Duration(time.Second)}), one(api.Threshold{Above: new(80.0), Over: api.Duration(time.Second - 1)})},
		"a share":        {one(api.Threshold{Above: new(80.0), Share: 1, Level: api.LevelAction}), one(api.Threshold{Above: new(80.0), Share: -0.1})},
		"a length":       {one(api.Threshold{Above: new(80.0), Within: 1}), one(api.Threshold{Above: new(80.0), Within: -1})},
		"a rise":         {one(api.Threshold{Rise: new(0.05)}), one(api.Threshold{Rise: new(0.0)})},
		"a rise's share": {one(api.Threshold{Rise: new(1.0)}), one(api.Threshold{Rise: new(1.0), Share: 0.1})},
		"a high limit":   {one(api.Threshold{Above: new((highest - 1).Float())}), one(api.Threshold{Above: new(highest.Float())})},
		"a low limit":    {one(api.Threshold{Below: new((lowest + 1).Float())}), one(api.Threshold{Below: new(lowest.Float())})},
	} {
		_, within := danger.NewBook(plan, c.within)
		if _, beyond := danger.NewBook(plan, c.beyond); within != nil || beyond == nil {
			t.Errorf("%s: within the limit %v, and beyond it %v", name, within, beyond)
		}
	}
	if r := rule(t, api.Threshold{Rise: new(5.0)}); r.Name != "warning at pressure rising by 5 kPa a minute over 2m" {
		t.Errorf("it is named %q", r.Name)
	}
}

func TestWhatALengthHolds(t *testing.T) {
	// 19.5 m is 10 cells.
	r := rule(t, api.Threshold{Above: new(80.0), Share: 0.6, Count: 2, Within: 19.5})
	for name, c := range map[string]struct {
		readings []danger.Reading
		met      bool
	}{
		"the first cells":         {at(90, 0, 9), true},
		"a cell too many":         {at(90, 0, 10), false},
		"no shorter one at first": {slices.Concat(at(90, 0, 0), at(50, 9, 9)), false},
		"no reading of no place":  {append(at(90, 0), danger.Reading{Value: exactly(90)}), false},
	} {
		if r.Met(c.readings) != c.met {
			t.Errorf("%s: met is %v", name, !c.met)
		}
	}
	if whole := rule(t, api.Threshold{Above: new(80.0)}); !whole.Met([]danger.Reading{{Value: exactly(90)}}) {
		t.Error("a reading of no place does not count for its subregion")
	}
	if low := rule(t, api.Threshold{Below: new(12.0)}); low.Met(window(1, roster.Range{Min: 101, Max: 150})) {
		t.Error("a band that straddles a low limit is below it")
	}
}

func TestRulesThatDifferInAnyFieldAreNotTheSame(t *testing.T) {
	whole := func() api.Threshold {
		return api.Threshold{Kind: "pressure", Level: api.LevelAction, Above: new(1.0), Below: new(2.0), Rise: new(0.0), Share: 0.5, Count: 3, Over: 4, Within: 5}
	}
	higher := whole()
	if *higher.Above++; !danger.Same(whole(), whole()) || danger.Same(whole(), higher) {
		t.Error("limits are not compared by value")
	}
	for i := range reflect.TypeFor[api.Threshold]().NumField() {
		other := whole()
		if reflect.ValueOf(&other).Elem().Field(i).SetZero(); danger.Same(whole(), other) {
			t.Errorf("field %d makes no difference", i)
		}
	}
}
