package httpapi

import (
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

func TestATrialIsTheSameAtEveryShardAndChangesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := api.TrialQuery{Window: api.Window{From: start.Stamp(), To: start.Add(100 * time.Second).Stamp()},
		Rules: []api.Rule{{Name: "wet", Subregions: "1,Pump house,6", Threshold: api.Threshold{Above: new(80.0), Count: 10, Level: api.LevelAction}}}}
	tried, far := must(w.client(0).TryRules(t.Context(), q)), must(w.client(3).TryRules(t.Context(), q))
	if !reflect.DeepEqual(tried.Alarms, far.Alarms) || len(tried.Alarms) != 2 || tried.Label != api.Suspect || !slices.Equal(tried.Unwatched, []int{0, 2, 5, 7}) {
		t.Fatalf("one shard gives %+v\nand the other %+v", tried, far)
	}
	for _, a := range tried.Alarms {
		want, label := []int{1, 3}, api.Suspect
		if a.Subregions[0] > 3 {
			want, label = []int{4, 6}, api.GapsExplained
		}
		if !slices.Equal(a.Subregions, want) || a.Label != label || a.Level != api.LevelAction || a.Closed != nil || len(a.Cells) != 2 || a.Stretches[0] != "Pump house" {
			t.Errorf("%+v", a)
		}
	}
	for _, sensor := range []int{lostSensor, deadSensor} {
		if !slices.ContainsFunc(tried.Gaps, func(g api.TrialGap) bool { return g.Sensor == sensor && g.Kind == "pressure" }) {
			t.Errorf("sensor %d has no gap among %+v", sensor, tried.Gaps)
		}
	}
	// The lost reading's band is below this limit, so it is no gap.
	q.Subregions, q.Rules = []int{1}, []api.Rule{{Threshold: api.Threshold{Above: new(95.0)}}}
	if calm := must(w.client(0).TryRules(t.Context(), q)); calm.Label != api.Complete || len(calm.Alarms)+len(calm.Gaps) > 0 || calm.Subregions[0].OutOfRange != 1 {
		t.Errorf("%+v", calm)
	}
	isDanger := func(a api.Alarm) bool { return a.Kind == api.Danger }
	if rules := must(w.client(0).Rules(t.Context())); rules.Rules[0].Name != "high" || slices.ContainsFunc(must(w.client(0).Alarms(t.Context())).Alarms, isDanger) {
		t.Errorf("the rules are now %+v, or have raised an alarm", rules)
	}
}

func TestATrialTakesTheMostRulesAndNamesAShardThatIsOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := api.TrialQuery{Window: api.Window{Last: time.Hour}}
	for i := range api.MaxRules {
		q.Rules = append(q.Rules, api.Rule{Name: fmt.Sprint(strings.Repeat("a long name ", 7), i%16), Threshold: api.Threshold{Above: new(80.0)}})
	}
	if tried := must(w.client(0).TryRules(t.Context(), q)); len(tried.Alarms) != 2 || len(tried.Alarms[0].Rules) != 16 {
		t.Errorf("%d alarms", len(tried.Alarms))
	}
	w.kill(2)
	w.kill(3)
	if tried := must(w.client(0).TryRules(t.Context(), q)); tried.Label != api.Unavailable || len(tried.Alarms) != 1 || tried.Subregions[4].Label != api.Unavailable {
		t.Errorf("%s, with %d alarms", tried.Label, len(tried.Alarms))
	}
}

func TestAViewerTriesRulesThroughAGateway(t *testing.T) {
	t.Parallel()
	w := newNation(t, 7)
	q := api.TrialQuery{Window: api.Window{From: start.Stamp(), To: start.Add(40 * time.Second).Stamp()}, Rules: []api.Rule{{Threshold: api.Threshold{Above: new(60.0)}}}}
	if tried := must(w.viaGateway(0, viewerToken).TryRules(t.Context(), q)); tried.Label == api.Unavailable || len(tried.Alarms) != 7 {
		t.Errorf("%+v", tried)
	}
}

func TestATrialOfATimeWithNoReadingsIsUnavailableAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	// The last seconds are later than the watermark, though a rule's window reaches back from them to before it.
	for _, window := range []api.Window{{Last: 5 * time.Second}, {From: 1, To: start.Stamp() - 1000}, {From: start.Add(time.Hour).Stamp(), To: start.Add(150 * 365 * api.Day).Stamp()}} {
		if tried := must(w.client(0).TryRules(t.Context(), api.TrialQuery{Window: window})); tried.Label != api.Unavailable || len(tried.Alarms) > 0 {
			t.Errorf("%+v", tried)
		}
	}
}

func TestATrialTakesTheRulesAsTheyAreListed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	if resp, body := w.request(http.MethodPost, "/v1/rules/apply", operatorToken, `{"rules": [{"name": "soaked", "above": 95}]}`); resp.StatusCode != http.StatusOK {
		t.Fatalf("%s %s", resp.Status, body)
	}
	_, listed := w.request(http.MethodGet, "/v1/rules", viewerToken, "")
	resp, body := w.request(http.MethodGet, "/v1/rules/trial?last=1h&rules="+url.QueryEscape("\n"+listed), viewerToken, "")
	if resp.StatusCode != http.StatusOK || !strings.Contains(body, `"soaked"`) {
		t.Errorf("%s: %s %s", listed, resp.Status, body)
	}
}

func TestABadTrialIsRefusedWithTheCause(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for rules, cause := range map[string]string{
		"":                                   "one list in JSON",
		"null":                               "rules is missing",
		"{}":                                 "rules is missing",
		"[] []":                              "more follows it",
		`{"above": 80}`:                      "one list in JSON",
		`[{"abvoe": 80}]`:                    "abvoe",
		`[{"above": 80, "below": 3}]`:        "give one of above, below and rise",
		`[{"above": 80, "over": "2h"}]`:      "use 1s to 1h",
		`[{"above": 80, "subregions": "9"}]`: "there is no subregion 9",
	} {
		if resp, body := w.request(http.MethodGet, "/v1/rules/trial?last=1h&rules="+url.QueryEscape(rules), viewerToken, ""); resp.StatusCode != http.StatusBadRequest || !strings.Contains(body, cause) {
			t.Errorf("%s: %s %s", rules, resp.Status, body)
		}
	}
	if resp, body := w.request(http.MethodGet, "/v1/rules/trial?rules=[]", viewerToken, ""); !strings.Contains(body, "the window is missing") {
		t.Errorf("%s %s", resp.Status, body)
	}
	s := &Server{Options: Options{Plan: must(roster.NewPlan(roster.DefaultConfig(start, 200))), Now: func() roster.Time { return start.Add(30 * api.Day) }}}
	q := query.Query{Subregions: api.Span(0, 199), From: start, To: start.Add(11 * api.Day)}
	if err := s.checkTrialSize(&q); err == nil || !strings.Contains(err.Error(), "try at most 250 hours") {
		t.Errorf("eleven days of 200 subregions: %v", err)
	}
}
