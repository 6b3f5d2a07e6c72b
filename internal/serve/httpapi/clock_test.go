package httpapi

import (
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAReplicaWithAWrongClockStandsAside(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	readiness := func() (int, string) {
		resp, body := w.request("GET", "/readyz", "", "")
		return resp.StatusCode, body
	}
	for _, c := range []struct {
		skew  time.Duration
		state string
	}{{-time.Minute, "slow"}, {30 * 365 * 24 * time.Hour, "fast"}} {
		w.skew[0].Store(int64(c.skew))
		w.eventually("it says so", func() bool {
			status, body := readiness()
			return status == http.StatusServiceUnavailable && strings.Contains(body, c.state)
		})
		for _, request := range []string{"GET /v1/readings?kind=pressure&last=30s&subregions=5", "GET /v1/sensors", "POST /v1/sensors/1/retire"} {
			method, path, _ := strings.Cut(request, " ")
			if resp, body := w.request(method, path, operatorToken, "{}"); resp.StatusCode != http.StatusServiceUnavailable || !strings.Contains(body, "clock of control 0") {
				t.Errorf("%s: %s %s", request, resp.Status, body)
			}
		}
		if got := must(w.client(0).Status(t.Context())).Clock; got.State != c.state || math.Abs(got.OffsetSeconds-c.skew.Seconds()) > 2 {
			t.Errorf("%v off, its status says %+v", c.skew, got)
		}
		if got := must(w.client(0, 1).Status(t.Context())); got.Control != 1 {
			t.Errorf("the client stayed with control %d", got.Control)
		}
		// Control 2 asks control 0 first about subregion 0.
		for _, controls := range [][]int{{0, 1}, {2}} {
			if a := must(w.client(controls...).Query(t.Context(), alarming(0, 0))); a.Label != api.Complete {
				t.Errorf("through %v: %+v", controls, a.Subregions)
			}
		}
	}
	w.skew[0].Store(0)
	w.eventually("it answers again", func() bool {
		a, err := w.client(0).Query(t.Context(), alarming(0, 0))
		status, _ := readiness()
		return err == nil && a.Label == api.Complete && status == http.StatusOK
	})
}

func TestAWrongClockMovesNoWindowOfAList(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	if status, reply := w.post("/v1/notes", operatorToken, `{"comment": "sandbags"}`, nothing); status != http.StatusOK {
		t.Fatal(reply)
	}
	w.skew[0].Store(int64(2 * time.Hour))
	w.eventually("it says so", func() bool { return must(w.client(0).Status(t.Context())).Clock.State == "fast" })
	if _, reply := w.request("GET", "/v1/actions?last=1h", operatorToken, ""); !strings.Contains(reply, "sandbags") {
		t.Errorf("the last hour's actions are %s", reply)
	}
}
