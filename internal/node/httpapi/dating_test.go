package httpapi

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

// For all that it knows, the process has been suspended since it was last in step.
func TestAChangeIsRefusedUntilAnotherServerVouchesForItsDate(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	add := func() (int, string) {
		resp, body := w.request("POST", "/v1/tokens/add", operatorToken, `{"name": "dana", "role": "viewer"}`)
		return resp.StatusCode, body
	}
	w.cut[0].Store(true)
	if status, body := add(); status != http.StatusServiceUnavailable || !strings.Contains(body, "nothing was done") || len(w.controls[0].Actions()) > 0 {
		t.Fatalf("%d %s, and the log has %v", status, body, w.controls[0].Actions())
	}
	w.cut[0].Store(false)
	w.eventually("it takes the change", func() bool {
		status, _ := add()
		return status == http.StatusOK
	})
}

func TestAnotherShardRefusesAWindowFromAClockThatHasStopped(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := must(w.servers[0].resolve(alarming(7, 7)))
	for behind, refused := range map[time.Duration]bool{0: false, time.Minute: true} {
		part := w.servers[0].partOf(q, q.Subregions)
		part.Sent = part.Sent.Add(-behind)
		if err := w.servers[2].checkOwned(&part); (err != nil) != refused {
			t.Errorf("%v behind: %v", behind, err)
		}
	}
}
