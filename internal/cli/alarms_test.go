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
