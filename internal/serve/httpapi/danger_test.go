package httpapi

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestASeriesSumsUpTheReadingsOfEveryShard(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := alarming(0, 7)
	series := must(w.client(0).Series(t.Context(), api.SeriesQuery{Query: q, Step: 50 * time.Second}))
	if series.StepSeconds != 60 || *series.Query.Above != 80 || series.Label != api.Suspect || len(series.Subregions) != subregions {
		t.Fatalf("%+v", series)
	}
	for _, trend := range series.Subregions {
		for _, step := range trend.Steps {
			one := api.Query{Kind: "pressure", Subregions: []int{trend.Subregion}, From: step.From, To: step.To}
			a := must(w.client(2).Query(t.Context(), one))
			one.Above = q.Above
			if step.Label != a.Label || step.Count != len(a.Readings) || step.Over != len(w.produced(one)) {
				t.Errorf("subregion %d: %+v, but the answer is %s with %d rows", trend.Subregion, step, a.Label, len(a.Readings))
			}
		}
	}
	if lost := series.Subregions[1].Steps[1]; lost.Label != api.GapsExplained || lost.OverByBand != 1 || series.Subregions[1].Steps[0].Label != api.Complete {
		t.Errorf("the lost reading: %+v", series.Subregions[1])
	}

	w.kill(2)
	w.kill(3)
	w.dead[1].Store(true)
	for _, trend := range must(w.client(0).Series(t.Context(), api.SeriesQuery{Query: q})).Subregions {
		out := trend.Subregion == 1 || trend.Subregion >= 4
		if len(trend.Steps) != 3 || slices.ContainsFunc(trend.Steps, func(s api.Step) bool { return out != (s.Label == api.Unavailable) }) {
			t.Errorf("with a shard and a node down: %+v", trend)
		}
	}
}

func TestASeriesOfNoKnownTimeIsUnavailable(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, from := range []api.Time{start.Add(-time.Hour).Stamp(), start.Add(time.Hour).Stamp()} {
		series := must(w.client(0).Series(t.Context(), api.SeriesQuery{Query: api.Query{Kind: "pressure", From: from, To: from + 600_000}}))
		if steps := series.Subregions[0].Steps; series.Label != api.Unavailable || len(steps) != 1 || steps[0].Reason == "" {
			t.Errorf("from %v: %+v", from, series)
		}
	}
}

func TestRulesAreOnEveryReplicaAndShardOnceApplied(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	rules := []api.Rule{{Name: "low limit", Subregions: "Pump house", Threshold: api.Threshold{Above: new(85.0), Level: api.LevelAction}}}
	applied := must(w.client(0).ApplyRules(t.Context(), rules, api.Note{By: "ana", Comment: "spring tide"}))
	if applied.Rules[0].Subregions != "3-4" || applied.Applied.By != "ana" {
		t.Errorf("%+v", applied)
	}
	for i, node := range w.controls {
		if got := node.Rules(); !reflect.DeepEqual(got, applied) {
			t.Errorf("control %d has %+v", i, got)
		}
	}
	var found api.Alarm
	w.eventually("the rule is met", func() bool {
		alarms := must(w.client(1).Alarms(t.Context(), 3)).Alarms
		found = alarms[len(alarms)-1]
		return found.Kind == api.Danger
	})
	if found.Level != api.LevelAction || len(found.History) == 0 || !slices.Equal(found.Rules, []string{"low limit"}) || strings.Contains(found.Reason, "low limit") {
		t.Errorf("%+v", found)
	}
	if log := must(w.client(1).Actions(t.Context(), 0)).Actions; len(log) != 1 || log[0] != *applied.Applied {
		t.Errorf("the log: %+v", log)
	}
	if _, err := w.client(0).ApplyRules(t.Context(), []api.Rule{{}}, api.Note{}); err == nil || !strings.Contains(err.Error(), "danger rule 1") {
		t.Errorf("a rule with no limit: %v", err)
	}
	if resp, body := w.request("POST", "/v1/rules/apply", operatorToken, ""); resp.StatusCode != 400 {
		t.Errorf("no list: %s", body)
	}
	if now := must(w.client(0).Rules(t.Context())); !reflect.DeepEqual(now.Rules, applied.Rules) {
		t.Errorf("a refusal changed the rules: %+v", now)
	}
}

func TestNotesWindowsAndTheReport(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	c, markup := w.client(0), `<script>alert("boil")</script>`
	note := must(c.Note(t.Context(), api.PlacedNote{Note: api.Note{By: "ana", Comment: markup}, Subregions: "4"}))
	if _, err := c.Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: " "}}); err == nil || note.Subject != "subregion 4 (Pump house)" {
		t.Errorf("a blank note gave %v, after %+v", err, note)
	}
	cheat := must(c.Alarms(t.Context(), 3)).Alarms[0]
	for window, want := range map[api.Window][2]int{
		{}: {1, 1}, {Last: time.Hour}: {1, 1}, {To: note.At}: {1, 1}, {From: note.At}: {1, 0}, {To: cheat.Opened - 1}: {0, 0},
	} {
		w.eventually("the shard has the note", func() bool { return len(must(c.Actions(t.Context())).Actions) == 1 })
		if got := [2]int{len(must(c.AlarmsIn(t.Context(), window, 3)).Alarms), len(must(c.ActionsIn(t.Context(), window)).Actions)}; got != want {
			t.Errorf("%+v: %v alarms and actions", window, got)
		}
	}
	page := string(must(c.Report(t.Context(), api.Window{})))
	for _, text := range []string{"Note on subregion 4 (Pump house)", "&lt;script&gt;", cheat.ID, "Not acknowledged", "89.9 kPa",
		"out of sight or suspect", "nothing is known of"} {
		if !strings.Contains(page, text) {
			t.Errorf("the report lacks %q", text)
		}
	}
	for _, text := range []string{"<script", "src=", "href=", "ZgotmplZ", "NaN"} {
		if strings.Contains(page, text) {
			t.Errorf("the report has %q", text)
		}
	}
	for _, window := range []api.Window{{From: 1000, To: 2000}, {Last: time.Millisecond}} {
		if page := string(must(c.Report(t.Context(), window))); !strings.Contains(page, "no reading arrived") && window.To != 0 || strings.Contains(page, "accounted for.") {
			t.Errorf("%+v: a report of nothing is calm", window)
		}
	}
}
