package keeper

import (
	"cmp"
	"reflect"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
)

const noon api.Time = 1_800_000_000_000

func TestTheQuestionCoversWhatRaisedTheAlarm(t *testing.T) {
	now := roster.TimeOf(noon.UTC())
	plan, err := roster.NewPlan(roster.DefaultConfig(now.Add(-100*time.Hour), 8))
	if err != nil {
		t.Fatal(err)
	}
	danger := func(ago time.Duration, rules ...api.Threshold) (events []alarm.Event) {
		for _, rule := range rules {
			e := alarm.Event{Finding: alarm.Finding{Kind: api.Danger, Cause: rule.String(), Extent: alarm.Extent{Level: 1}},
				Measure: &alarm.Measure{Rule: &rule, Peak: &api.Peak{Kind: rule.Kind, Time: before(noon, ago*3/4)}}}
			if ago > 0 {
				e.Kind, e.During = alarm.LateDanger, alarm.Span{From: now.Add(-ago), To: now.Add(-ago / 2)}
			}
			events = append(events, e)
		}
		return events
	}
	above := func(limit float64) api.Threshold {
		return api.Threshold{Kind: "pressure", Above: &limit, Over: api.Duration(2 * time.Minute)}
	}
	here := api.Subregions{3}
	for name, c := range map[string]struct {
		events []alarm.Event
		want   api.Query
		back   time.Duration
	}{
		"the mildest limit": {danger(0, above(120), above(70), above(95)), api.Query{Kind: "pressure", Above: new(70.0), Subregions: here}, window},
		"a long rule": {danger(0, api.Threshold{Kind: "moisture", Below: new(5.0), Over: api.Duration(time.Hour)}),
			api.Query{Kind: "moisture", Below: new(5.0), Subregions: here}, time.Hour},
		"a rise":    {danger(0, above(80), api.Threshold{Kind: "pressure", Rise: new(5.0)}), api.Query{Kind: "pressure", Subregions: here}, window},
		"late":      {danger(time.Hour, above(80)), api.Query{Kind: "pressure", Above: new(80.0), Subregions: here}, 62 * time.Minute},
		"days late": {danger(72*time.Hour, above(80)), api.Query{Kind: "pressure", Above: new(80.0), Subregions: here, To: before(noon, 42*time.Hour)}, 66 * time.Hour},
		"over since yesterday": {danger(36*time.Hour, above(80)),
			api.Query{Kind: "pressure", Above: new(80.0), Subregions: here, To: before(noon, 18*time.Hour)}, 36*time.Hour + 2*time.Minute},
		"at its peak today": {danger(28*time.Hour, above(80)), api.Query{Kind: "pressure", Above: new(80.0), Subregions: here}, longestWindow},
		"a silence":         {[]alarm.Event{{Finding: alarm.Finding{Kind: api.Silence}}}, api.Query{Kind: "pressure", Above: new(80.0), Subregions: here}, window},
		"nothing":           {nil, api.Query{Kind: "pressure", Above: new(80.0)}, window},
		"no place":          {[]alarm.Event{{Finding: alarm.Finding{Kind: api.Clock, Process: "control 1"}}}, api.Query{Kind: "pressure", Above: new(80.0)}, window},
	} {
		log := alarm.NewLog(3)
		for _, e := range c.events {
			e.At, e.Step = now, alarm.Raise
			log.Add(e)
		}
		c.want.From, c.want.To = before(noon, c.back), cmp.Or(c.want.To, noon)
		if got := About(plan, log.Episodes(), noon).Values(); !reflect.DeepEqual(got, c.want.Values()) {
			t.Errorf("%s: %v, and not %v", name, got, c.want.Values())
		}
	}
}
