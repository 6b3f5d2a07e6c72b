package cli

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/levee/api"
)

func TestAnAcknowledgementByAMergedIDShowsWhatItCovers(t *testing.T) {
	whole := api.Alarm{ID: "danger-2-1", Includes: []string{"danger-3-1"}, Kind: api.Danger, Raised: 7, Affected: []int{2, 3}}
	sent := make(chan api.AlarmNote, 1)
	status, stdout, stderr := runAgainst(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			replying(http.StatusOK, api.Alarms{Alarms: []api.Alarm{whole}})(w, r)
			return
		}
		var note api.AlarmNote
		_ = json.NewDecoder(r.Body).Decode(&note)
		sent <- note
		replying(http.StatusOK, api.Action{What: api.VerbAck})(w, r)
	}, "alarms", "ack", "danger-3-1")
	if status != 0 || !strings.Contains(stdout, whole.ID) {
		t.Fatalf("status %d: %s%s", status, stdout, stderr)
	}
	if note := <-sent; note.Shown == nil || note.Shown.Raised != whole.Raised {
		t.Errorf("it sent %+v", note)
	}
}

func TestEveryAnswerToAnAlarmPrintsItAndCoversNoMore(t *testing.T) {
	listed := api.Alarm{ID: "danger-2-1", Kind: api.Danger, Raised: 7, Affected: []int{2}, Reason: "The peak is 172 kPa."}
	for _, args := range [][]string{{"ack", "--json"}, {"clear"}, {"clear", "--json"}} {
		status, stdout, stderr := runAgainst(t, func(w http.ResponseWriter, r *http.Request) {
			var note api.AlarmNote
			if _ = json.NewDecoder(r.Body).Decode(&note); r.Method == http.MethodPost && (note.Shown == nil || note.Shown.Raised != listed.Raised) {
				t.Errorf("%v sends %+v", args, note)
			}
			replying(http.StatusOK, api.Alarms{Alarms: []api.Alarm{listed}})(w, r)
		}, append(append([]string{"alarms"}, args...), listed.ID)...)
		if status != 0 || !strings.Contains(stdout, listed.Reason) {
			t.Errorf("%v: status %d: %s%s", args, status, stdout, stderr)
		}
	}
}

func TestAlarmsTakeTwoLinesEachAndANationOpensOnItsGravest(t *testing.T) {
	danger := func(id, district string, subregion int, level api.Level, step int) api.Alarm {
		return api.Alarm{ID: id, Kind: api.Danger, District: district, Subregions: []int{subregion}, Step: step, Severity: api.Severity{Level: level, Rules: []string{"wet"}},
			Reason: "It is wet.", Detail: "The margin is 3 kPa."}
	}
	list := api.Alarms{Alarms: []api.Alarm{
		{ID: "over", Kind: api.Danger, District: "North", Subregions: []int{1}, Closed: new(api.Time), Severity: api.Severity{Level: api.LevelAction}},
		{ID: "node", Kind: api.NodeDown, District: "North", Subregions: []int{1}},
		danger("seep", "North", 2, api.LevelWarning, 0), danger("seen", "South", 40, api.LevelAction, 3),
		danger("flood", "South", 20, api.LevelAction, 0), danger("boil", "South", 30, api.LevelAction, 2),
	}}
	list.Alarms[3].Acknowledged = &api.Action{By: "ana"}
	_, stdout, stderr := runAgainst(t, replying(http.StatusOK, list), "alarms")
	paragraphs := strings.Split(strings.TrimSpace(stdout), "\n\n")
	var order []string
	for _, p := range paragraphs[min(2, len(paragraphs)):] {
		if order = append(order, strings.Fields(p)[0]); strings.Count(p, "\n") > 1 {
			t.Errorf("an alarm takes more than two lines: %s", p)
		}
	}
	if got := strings.Join(order, " "); got != "boil flood seep node seen over" {
		t.Fatalf("the order is %s in %s%s", got, stdout, stderr)
	}
	if table := strings.Join(strings.Fields(paragraphs[1]), " "); !strings.HasSuffix(table, "South danger (action) 3 2 20,30,40 North danger (warning) 2 2 1-2") {
		t.Errorf("the districts are %s", table)
	}
	if _, full, _ := runAgainst(t, replying(http.StatusOK, list), "alarms", "--full"); strings.Contains(stdout, "margin") || !strings.Contains(full, "margin") {
		t.Errorf("in full it is %s", full)
	}
}

func TestOneCommandAcknowledgesManyAlarmsAndNamesThoseThatFail(t *testing.T) {
	var acknowledged atomic.Int32
	status, stdout, stderr := runAgainst(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodGet:
			replying(http.StatusOK, api.Alarms{Alarms: []api.Alarm{{ID: r.URL.Query().Get("id"), Kind: api.Danger}}})(w, r)
		case strings.Contains(r.URL.Path, "danger-20-1"):
			replying(http.StatusForbidden, api.Problem{Status: http.StatusForbidden, Detail: "it is another district's"})(w, r)
		default:
			acknowledged.Add(1)
			replying(http.StatusOK, api.Action{What: api.VerbAck})(w, r)
		}
	}, "alarms", "ack", "danger-0-1", "danger-20-1", "danger-40-1", "danger-0-1")
	if status == 0 || acknowledged.Load() != 2 || !strings.Contains(stdout, "danger-40-1") || !strings.Contains(stderr, "danger-20-1") {
		t.Errorf("status %d after %d: %s%s", status, acknowledged.Load(), stdout, stderr)
	}
}
