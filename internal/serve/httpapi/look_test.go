package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"example.com/levee/api"
)

// noteAt has a control process confirm a note about one of its subregions.
func (w *world) noteAt(control int, comment string) {
	w.Helper()
	note := fmt.Sprintf(`{"by":"ann","comment":%q,"subregions":"%d"}`, comment, w.plan.Owned(control).First)
	if resp, body := w.requestAt(control, http.MethodPost, "/v1/notes", operatorToken, note); resp.StatusCode != http.StatusOK {
		w.Fatal(body)
	}
}

func TestAListHasWhatAReplicaBeyondACutHasJustConfirmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.paced.Store(true) // just after the cut, the holders confirm a note to the twin, so its writer waits out their deadline
	w.twinsApart.Store(true)
	for i := range 5 {
		for wrote, reads := range map[int]int{0: 1, 3: 0} { // control 0 asks control 2 for the other shard's
			comment := fmt.Sprintf("patrol %d of %d", i, wrote)
			w.noteAt(wrote, comment)
			resp, body := w.requestAt(reads, http.MethodGet, "/v1/actions", operatorToken, "")
			if !strings.Contains(body, comment) && !strings.Contains(body, "unreachable") && resp.Header.Get(api.DegradedHeader) == "" {
				t.Fatalf("control %d lacks %q, with no mark", reads, comment)
			}
		}
	}
	w.eventually("storage vouches for the list", func() bool { return must(w.client(1).Actions(t.Context())).Unreachable == nil })
}

func TestAListNamesAShardWhoseOnlyReplicaHasJustBeenCutOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.paced.Store(true)
	w.cut[2].Store(true)
	w.eventually("its twin has taken over", func() bool { return w.controls[3].Led() >= w.plan.Owned(3).Len() })
	w.noteAt(3, "patrol sent")
	w.kill(3)
	if log := must(w.client(0).Actions(t.Context())); len(log.Actions)+len(log.Unreachable) == 0 {
		t.Error("the list lacks a confirmed note, and passes for whole")
	}
}
