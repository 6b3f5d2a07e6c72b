package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/serve/admit"
)

// guardedRoutes returns every route that needs a token.
func guardedRoutes() []route {
	return slices.DeleteFunc(slices.Concat(routes, privateRoutes), func(r route) bool { return r.needs == anyone })
}

func (r *route) somePath() string {
	return strings.NewReplacer("{id}", "1", "{name}", "x").Replace(r.path)
}

// takeSeats leaves a gate none.
func takeSeats(gate *admit.Gate) {
	for _, duty := range []bool{false, true} {
		for i := 0; ; i++ {
			if _, err := gate.Enter(admit.Client{Name: fmt.Sprint(i), Duty: duty}); err != nil {
				break
			}
		}
	}
}

func TestEveryRoutePassesAGate(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	takeSeats(w.servers[0].gate)
	if resp, body := w.request("GET", "/metrics", viewerToken, ""); resp.StatusCode != http.StatusOK || !strings.Contains(body, "levee_pressure_kpa") {
		t.Errorf("while queries fill the main gate, a scrape got %s", resp.Status)
	}
	takeSeats(w.servers[0].sideGate)
	for _, r := range guardedRoutes() {
		if resp, body := w.request(r.method, r.somePath(), operatorToken, ""); !strings.Contains(body, api.OverloadProblem) {
			t.Errorf("with no seat free, %s got %s %.100s", r.path, resp.Status, body)
		}
	}
}

// unreadReply is a client that takes no byte of a reply, unless that is a refusal.
type unreadReply struct {
	*httptest.ResponseRecorder
	status  chan int
	release <-chan struct{}
}

func (u unreadReply) Write(p []byte) (int, error) {
	select {
	case u.status <- u.Code:
	case <-u.release:
	}
	if u.Code == http.StatusOK {
		<-u.release
	}
	return len(p), nil
}

func TestRepliesThatGrowWithTheRecordsAreChargedBeforeTheyAreMade(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	s := w.servers[0]
	for i := range 5000 {
		s.operatorLog().Add(0, &api.Action{At: start.Stamp() + api.Time(i+1), What: api.VerbNote, Comment: "all calm"})
	}
	window := fmt.Sprintf("?from=%v&to=%v", start.Stamp(), start.Stamp()+60_000)
	for path, most := range map[string]int{"/v1/export/records" + window: 8, "/v1/report" + window: 8, "/v1/actions": 40, "/v1/actions?limit=9999": 40, "/metrics": 40} {
		release, served := make(chan struct{}), 0
		var serving sync.WaitGroup
		for ; served <= most; served++ {
			reply := unreadReply{httptest.NewRecorder(), make(chan int), release}
			req := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
			req.Header.Set("Authorization", "Bearer "+viewerToken)
			serving.Go(func() { s.ServeHTTP(reply, req) })
			if status := <-reply.status; status == http.StatusTooManyRequests {
				break
			} else if status != http.StatusOK {
				t.Errorf("%s got %d", path, status)
			}
		}
		if served == 0 || served > most {
			t.Errorf("one client may keep %d replies of %s in memory", served, path)
		}
		if resp, _ := w.request("GET", path, viewerToken, ""); resp.StatusCode != http.StatusOK {
			t.Errorf("another client's %s got %s", path, resp.Status)
		}
		close(release)
		serving.Wait()
	}
}

func TestARequestMayHaveOnlySoManyHeaderFields(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	for fields, want := range map[int]int{maxHeaderFields: http.StatusOK, maxHeaderFields + 1: http.StatusRequestHeaderFieldsTooLarge} {
		req, reply := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/healthz", nil), httptest.NewRecorder()
		req.Header["Cookie"] = make([]string, fields)
		if w.servers[0].ServeHTTP(reply, req); reply.Code != want {
			t.Errorf("%d fields got %d", fields, reply.Code)
		}
	}
}
