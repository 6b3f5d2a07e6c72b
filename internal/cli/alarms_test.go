package cli

import (
	"encoding/json"
	"net/http"
	"strings"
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
