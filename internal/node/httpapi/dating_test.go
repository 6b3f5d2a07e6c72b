package httpapi

import (
	"net/http"
	"strings"
	"testing"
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
