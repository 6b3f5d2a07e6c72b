package check

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

func TestAStragglerIsMissingIfAnEarlierAnswerHidIt(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(nanos(start), 3))
	if err != nil {
		t.Fatal(err)
	}
	const taken = start + second
	for name, tc := range map[string]struct {
		first   api.Answer
		missing int
	}{
		"a gap":       {api.Answer{Gaps: []api.Gap{{Sensor: 1, From: taken, To: taken}}}, 0},
		"unavailable": {api.Answer{Label: api.Unavailable}, 0},
		"another gap": {api.Answer{Gaps: []api.Gap{{Sensor: 3, From: taken, To: taken}}}, 1},
	} {
		c := chronicle{history: newWorld().checker(Options{}).history, told: &Told{new(scenario.Scenario), plan}, during: interval{start, start + minute},
			roll: roll{sensors: map[int][]entry{1: {{time: taken}}}, asked: map[string]bool{}}}
		q := loadgen.Query{Query: api.Query{Kind: plan.Kind(1).String(), Subregions: []int{0}, From: start, To: start + minute}}
		c.called(&loadgen.Exchange{Query: q, Answer: &tc.first})
		c.called(&loadgen.Exchange{Query: q, Answer: &api.Answer{Readings: []api.Reading{{Sensor: 1, Time: taken}}}})
		if got := c.rollCall(); got.Missing != tc.missing || got.Returned != 1-tc.missing {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAPlaceIsNewsOnlyOnceUnlessItHasRecovered(t *testing.T) {
	alarm := func(raised api.Time, why string, subregions ...int) *api.Alarm {
		a := &api.Alarm{ID: "a", Kind: api.Danger, Raised: start + raised, Subregions: subregions}
		a.Why = why
		return a
	}
	for name, tc := range map[string]struct {
		looks  []*api.Alarm
		marked bool
		want   News
	}{
		"it came within one notice": {[]*api.Alarm{alarm(0, "", 1), alarm(second, "", 1, 2), alarm(2*second, "", 1, 2)}, false, NothingNew},
		"it recovered":              {[]*api.Alarm{alarm(0, "", 1, 2), alarm(0, "", 1), alarm(minute, "", 1, 2)}, false, Return},
		"a marked list lacked it":   {[]*api.Alarm{alarm(0, "", 1, 2), alarm(0, "", 1), alarm(minute, "", 1, 2)}, true, NothingNew},
	} {
		k := asks{last: map[string]*lastAsk{}}
		for _, a := range tc.looks {
			k.see(a, 0, !tc.marked)
		}
		if len(k.all) != 2 || k.all[1].For != tc.want {
			t.Errorf("%s: %+v", name, k.all)
		}
	}
}
