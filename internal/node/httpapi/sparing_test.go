package httpapi

import (
	"net/http"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/httpapi/admit"
)

func TestALeaderOfManyBusyFollowersSendsACrowdToThem(t *testing.T) {
	t.Parallel()
	for asks, want := range map[[3]int]bool{{4000, 4000, 4000}: true, {2000, 2000, 2000}: false, {50_000, 50_000, 0}: false} {
		if admit.SparesLeader(asks[:], time.Second) != want {
			t.Errorf("%v: want %v", asks, want)
		}
	}
	w := newWorld(t, settled)
	w.servers[0].spared.Store(true)
	for _, tc := range []struct {
		waiting int64
		token   string
		status  int
	}{{0, viewerToken, http.StatusOK}, {sparedQueries, viewerToken, http.StatusServiceUnavailable}, {sparedQueries, operatorToken, http.StatusOK}} {
		w.servers[0].awaiting.rest.Store(tc.waiting)
		if resp, _ := w.request("GET", "/v1/readings?"+alarming(0, 1).Values().Encode(), tc.token, ""); resp.StatusCode != tc.status || resp.Header.Get(api.LoadHeader) != api.LoadLeading {
			t.Errorf("%+v: %s, %v", tc, resp.Status, resp.Header)
		}
	}
}
