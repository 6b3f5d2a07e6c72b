package danger_test

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// beforeAndAfterGrowth returns a plan of four subregions, and the same with two more of 40 sensors.
func beforeAndAfterGrowth(t *testing.T, sensors ...int) (before, after *roster.Plan) {
	c := roster.DefaultConfig(0, 4)
	c.Sensors, c.Stretches = sensors, api.Stretches{{Name: "Weir", Subregions: api.Span(1, 2)}}
	before, err := roster.NewPlan(c)
	if err == nil {
		after, err = before.Amended(roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 2, Sensors: 40, From: 100}})
	}
	if err != nil {
		t.Fatal(err)
	}
	return before, after
}

func readBack(t *testing.T, plan *roster.Plan, rules *revision.Rules) *danger.Book {
	t.Helper()
	var stored revision.Rules
	if err := codec.Decode(codec.Encode(rules), &stored); err != nil {
		t.Fatal(err)
	}
	book, err := danger.Read(plan, &stored, plan.Start)
	if err != nil {
		t.Fatal(err)
	}
	return book
}

func checked(t *testing.T, plan *roster.Plan, rules ...api.Rule) *danger.Book {
	t.Helper()
	book, err := danger.NewBook(plan, rules)
	if err != nil {
		t.Fatal(err)
	}
	return book
}

func above(name, where string, limit float64) api.Rule {
	return api.Rule{Name: name, Subregions: where, Threshold: api.Threshold{Above: &limit}}
}

// limits writes each subregion's limits.
func limits(plan *roster.Plan, book *danger.Book) string {
	var all []string
	for s := range plan.Subregions() {
		var here []float64
		for _, r := range book.In(s) {
			here = append(here, *r.Above)
		}
		all = append(all, fmt.Sprint(here))
	}
	return strings.Join(all, "")
}

var longDescribed = api.Rule{Threshold: api.Threshold{Above: new(102.5), Share: 0.3333, Count: 10, Over: api.Duration(90 * time.Second), Within: 30.48}}

func TestRulesThatPassTheCheckAreReadBackTheSame(t *testing.T) {
	plan, _ := beforeAndAfterGrowth(t, 200, 200, 200, 200)
	book := checked(t, plan, longDescribed, above("", "weir", 0), above("b", "every 2 from 1", 90), above("c", "all", 90))
	if name := book.Rules()[0].Name; len(name) <= 100 {
		t.Fatalf("%q is not long", name)
	}
	for _, again := range []*danger.Book{readBack(t, plan, book.Stored()), readBack(t, plan, &revision.Rules{List: book.Rules()}), checked(t, plan, book.Rules()...)} {
		if !reflect.DeepEqual(again.Rules(), book.Rules()) {
			t.Errorf("%+v is read as %+v", book.Rules(), again.Rules())
		}
	}
}

func TestRulesFollowGrowthAsTheyWereMeant(t *testing.T) {
	before, after := beforeAndAfterGrowth(t, 200, 200, 200, 200)
	for _, c := range []struct {
		rules []api.Rule
		// expanded is how they are read if they were stored without a mark.
		literal, expanded string
	}{
		{[]api.Rule{above("a", "all", 1)}, "[1][1][1][1][1][1]", "[1][1][1][1][1][1]"},
		{[]api.Rule{above("a", "every 2 from 1", 1)}, "[][1][][1][][1]", "[][1][][1][][1]"},
		{[]api.Rule{above("a", "0-3", 1), above("a", "Weir", 2)}, "[1][2][2][1][][]", "[1][2][2][1][1][1]"},
		{[]api.Rule{above("a", "0,3", 1), above("a", "1-2", 2), above("b", "0-2", 3)}, "[1 3][2 3][2 3][1][][]", "[1 3][2 3][2 3][1][1][1]"},
	} {
		book := checked(t, before, c.rules...)
		literal, expanded := readBack(t, after, book.Stored()), readBack(t, after, &revision.Rules{List: book.Rules()})
		if limits(after, literal) != c.literal || limits(after, expanded) != c.expanded || len(literal.Unwatched()) != strings.Count(c.literal, "[]") {
			t.Errorf("%s: %s, and without the mark %s; unwatched are %v", c.literal, limits(after, literal), limits(after, expanded), literal.Unwatched())
		}
		if expanded.Mended(3) || expanded.Mended(4) != (c.literal != c.expanded) || literal.Mended(4) {
			t.Errorf("%s: mended in the wrong subregions", c.literal)
		}
	}
}

func TestTheDefaultRulesFitSubregionsThatAreAdded(t *testing.T) {
	for _, sensors := range [][]int{{200, 200, 200, 200}, {12, 200, 12, 12}} {
		before, after := beforeAndAfterGrowth(t, sensors...)
		book := checked(t, before)
		// An earlier release stored its four, with every subregion of an uneven levee named.
		expanded := slices.DeleteFunc(slices.Clone(book.Rules()), func(r api.Rule) bool { return strings.HasPrefix(r.Name, "extreme") })
		for i := range expanded {
			if sensors[0] != sensors[1] && expanded[i].Subregions == "" {
				expanded[i].Subregions = "0,2-3"
			}
		}
		for _, stored := range []*revision.Rules{book.Stored(), {List: expanded}} {
			if got, want := readBack(t, after, stored).Rules(), checked(t, after).Rules(); !reflect.DeepEqual(got, want) {
				t.Errorf("%v: %+v gives %+v", sensors, stored, got)
			}
		}
		if copied := readBack(t, after, checked(t, before, book.Rules()...).Stored()); len(copied.In(5)) != 5 {
			t.Errorf("%v: a copy of the defaults gives an added subregion %d rules", sensors, len(copied.In(5)))
		}
	}
}

func TestAProcessWhosePlanIsBehindKeepsTheRulesForWhatItHas(t *testing.T) {
	before, after := beforeAndAfterGrowth(t, 200, 200, 200, 200)
	rules := []api.Rule{above("a", "3-5", 1), above("b", "every 3 from 5", 2)}
	if got := limits(before, readBack(t, before, checked(t, after, rules...).Stored())); got != "[][][][1]" {
		t.Error(got)
	}
	for _, r := range rules {
		if _, err := danger.NewBook(before, []api.Rule{r}); err == nil || !strings.Contains(err.Error(), "no subregion") {
			t.Errorf("%s: %v", r.Subregions, err)
		}
	}
}

func TestALengthOfAnySizeIsJudged(t *testing.T) {
	none := func(int) []danger.Reading { return nil }
	for _, within := range []float64{math.SmallestNonzeroFloat64, 1e-9, math.MaxFloat64} {
		r := rule(t, api.Threshold{Above: new(80.0), Count: 2, Within: within})
		if !r.MetWith(at(90, 7, 7), none) || r.MetWith(at(90, 7), none) {
			t.Errorf("within %v m", within)
		}
	}
	for _, endless := range []api.Threshold{{Above: new(80.0), Within: math.Inf(1)}, {Rise: new(math.Inf(1))}} {
		if _, err := danger.NewBook(planOf(t, 200), []api.Rule{{Threshold: endless}}); err == nil {
			t.Errorf("%v is taken", endless)
		}
	}
}

func TestALevelAndAKindMayBeInAnyCase(t *testing.T) {
	if r := rule(t, api.Threshold{Kind: "Moisture", Level: "ACTION", Above: new(80.0)}); r.Level != api.LevelAction || r.Kind != "moisture" || r.Measures != roster.Moisture {
		t.Errorf("%+v", r.Rule)
	}
}

// An earlier release stored `every 2` as the list that it came to, which an operator may also have written.
func TestAListThatMayHaveBeenAPatternGoesOnIntoAddedSubregions(t *testing.T) {
	before, grown := beforeAndAfterGrowth(t, 200, 200, 200, 200)
	long := longDescribed
	long.Subregions = "1,3"
	for want, list := range map[string][]api.Rule{
		"[80][][80][][80][]":             {above("wet", "0,2", 80)},
		"[][102.5][][102.5][][102.5]":    {long},
		"[90][80][90][80][80 90][80]":    {above("wet", "all", 80), above("wet", "0,2", 90)},
		"[80][60][80][60][80 80][80 60]": {above("wet", "0,2", 80), above("wet", "1,3", 60)},
		"[1][1][2][2][2][2]":             {above("a", "0-1", 1), above("b", "2-3", 2)},
		"[1][2][2][3][2][2]":             {above("a", "0", 1), above("b", "1-3", 2), above("b", "3", 3)},
		"[][][][2][2][2]":                {above("b", "3", 2)},
		"[1][1 2][1][1][1][1]":           {above("a", "0-3", 1), above("b", "1", 2)},
		"[1][][1 2][2][1][2]":            {above("a", "0,2", 1), above("b", "2-3", 2)},
		"[1][1 2][2][][][]":              {above("a", "0-1", 1), above("b", "1-2", 2)},
	} {
		stored := checked(t, before, list...)
		book := readBack(t, grown, &revision.Rules{List: stored.Rules()})
		if got := limits(grown, book); got != want || limits(grown, checked(t, grown, book.Rules()...)) != want {
			t.Errorf("%s, want %s", got, want)
		}
		if len(book.In(4))+len(book.In(5)) > 0 && !book.Mended(4) {
			t.Errorf("%s: what was missed is not judged again", want)
		}
		if marked := readBack(t, grown, stored.Stored()); !reflect.DeepEqual(marked.Rules(), stored.Rules()) {
			t.Errorf("%s: a list with the mark is read as %+v", want, marked.Rules())
		}
	}
}

func TestAddedSubregionsGetTheLastReachsLimitToo(t *testing.T) {
	before, grown := beforeAndAfterGrowth(t, 200, 200, 200, 200)
	for want, list := range map[string][]api.Rule{
		"[200][80][80][80][200 80][200 80]": {above("wet", "0", 200), above("wet", "1-3", 80)},
		"[60][80][80][90][60 80][60 80]":    {above("wet", "0", 60), above("wet", "1-3", 80), above("wet", "3", 90)},
		"[200][80][80][80][80][80]":         {above("wet", "1-3", 80), above("wet", "0", 200)},
		"[80][80][80][200][80][80]":         {above("wet", "0-3", 80), above("wet", "3", 200)},
	} {
		stored := &revision.Rules{List: checked(t, before, list...).Rules()}
		if got := limits(grown, readBack(t, grown, stored)); got != want {
			t.Errorf("%s, want %s", got, want)
		}
		if got := len(readBack(t, before, stored).Rules()); got != len(list) {
			t.Errorf("%s: before the growth there are %d rules", want, got)
		}
	}
}

func TestKnownIssueAddedSubregionsCanGetMoreRulesThanCanBeApplied(t *testing.T) {
	before, grown := beforeAndAfterGrowth(t, 200, 200, 200, 200)
	var list []api.Rule
	for i := range 9 {
		list = append(list, above(fmt.Sprint("wet ", i), "0-1", float64(90+i)), above(fmt.Sprint("wet ", i), "2-3", float64(80+i)))
	}
	_, err := danger.NewBook(grown, readBack(t, grown, &revision.Rules{List: checked(t, before, list...).Rules()}).Rules())
	known.IssueIf(t, err != nil, "the rules in force are refused when they are applied again")
}

func TestACopyOfTheOldDefaultRulesGainsTheOneForABoil(t *testing.T) {
	for _, sensors := range [][]int{{200, 200, 200, 200}, {12, 200, 12, 12}} {
		plan, _ := beforeAndAfterGrowth(t, sensors...)
		four := slices.DeleteFunc(slices.Clone(checked(t, plan).Rules()), func(r api.Rule) bool { return strings.HasPrefix(r.Name, "extreme") })
		edited := slices.Clone(four)
		edited[0].Count++
		for stored, want := range map[*revision.Rules]int{{List: four, Literal: true}: 5, {List: edited, Literal: true}: 4, checked(t, plan, four...).Stored(): 4} {
			if got := len(readBack(t, plan, stored).In(0)); got != want {
				t.Errorf("%+v gives %d rules", stored, got)
			}
		}
	}
}
