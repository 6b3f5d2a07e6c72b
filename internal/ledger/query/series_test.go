package query

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func planOf(t *testing.T, subregions int) *roster.Plan {
	t.Helper()
	plan, err := roster.NewPlan(roster.DefaultConfig(1e18, subregions))
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestASeriesTakesItsBoundAsTheLimit(t *testing.T) {
	plan := planOf(t, 2)
	for values, normal := range map[roster.Range]roster.Range{
		roster.AllValues:                 plan.Scales[roster.Pressure].Normal,
		{Min: 601, Max: roster.MaxValue}: {Min: roster.MinValue, Max: 600},
		{Min: roster.MinValue, Max: 99}:  {Min: 100, Max: roster.MaxValue},
	} {
		if s := SeriesOf(plan, Query{Values: values}); s.Values != roster.AllValues || s.Stepping.Normal != normal {
			t.Errorf("%v gives %+v", values, s)
		}
	}
}

func TestASeriesHasStepsOnlyWhereTimeIsAccountedFor(t *testing.T) {
	const day = 24 * time.Hour
	plan := planOf(t, 2)
	for name, tc := range map[string]struct {
		// The window is a day from before the start, up to a day after the watermark.
		accounted, asked time.Duration
		subregions       int
		want             time.Duration
	}{
		"the usual most":             {6 * time.Hour, 0, 1, time.Minute},
		"more than that":             {6*time.Hour + time.Minute, 0, 1, 2 * time.Minute},
		"just enough room":           {198 * time.Minute, 0, 1000, time.Minute},
		"too little":                 {199 * time.Minute, 0, 1000, 2 * time.Minute},
		"whole periods":              {time.Hour, 61 * time.Second, 1, 90 * time.Second},
		"more than are made at once": {200 * time.Minute, time.Minute, 1000, time.Minute},
		"ten years":                  {3650 * day, 0, 200, 14 * day},
		"no time":                    {-time.Millisecond, time.Minute, 1, 2*day - time.Millisecond},
	} {
		watermark := plan.Start.Add(tc.accounted)
		s := SeriesOf(plan, Query{Subregions: make([]int, tc.subregions), From: plan.Start.Add(-day), To: watermark.Add(day), Watermark: watermark})
		_ = s.Divide(plan, api.SeriesQuery{Step: tc.asked}) // only a zone can be refused
		a := s.Answer(plan, nil)
		if a.StepSeconds != tc.want.Seconds() {
			t.Errorf("%s: a step of %v s", name, a.StepSeconds)
		}
		if tc.accounted > 0 && (a.From != a.Started-1 || a.To != a.Watermark) {
			t.Errorf("%s: it is from %v to %v", name, a.From, a.To)
		}
	}
}

func TestASeriesIsUnavailableWhereAShardGaveNoTrends(t *testing.T) {
	plan := planOf(t, 4)
	s := SeriesOf(plan, Query{From: plan.Start, To: plan.Start.Add(time.Hour)})
	missing := s.Unanswered(plan, ShardSplit{1, []int{2, 3}}, "")
	a := s.Answer(plan, append(missing, api.Trend{Label: api.Complete}))
	if a.Label != api.Unavailable || len(missing) != 2 {
		t.Fatalf("got %+v", a)
	}
	if step := missing[1].Steps[0]; step.Label != api.Unavailable || step.Reason != "no control process of shard 1 answered" {
		t.Errorf("its step is %+v", step)
	}
}
