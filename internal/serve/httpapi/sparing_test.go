package httpapi

import (
	"net/http"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/serve/admit"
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

// A proxy can repeat a refused query elsewhere, but nobody hears of a stream's refused round.
func TestASparedLeaderGoesOnLabellingItsStreams(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	viewer := must(client.New(client.Config{Servers: []string{w.web[0].URL}, Token: viewerToken}))
	defer viewer.Close()
	until := w.follow(viewer, standing(0, 1))
	until("a label", labelled)
	w.servers[0].spared.Store(true)
	w.servers[0].awaiting.rest.Add(sparedQueries)
	crowded := w.now().Stamp()
	until("a later label", func(u client.Update) bool { return labelled(u) && u.Event.Label.Asked > crowded })
	if resp, _ := w.request("HEAD", "/v1/readings/stream?"+standing(2, 3).Values().Encode(), viewerToken, ""); resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a new standing query: %s", resp.Status)
	}
}

func TestAProcessThatIsBehindLeavesACrowdToAReadyReplica(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	s := w.servers[0]
	w.cut[0].Store(true)
	w.eventually("control 0 knows it", w.controls[0].Rejoining)
	for _, tc := range []struct {
		replica api.ControlState
		waiting int64
		token   string
		refused bool
	}{
		{api.ControlUp, sparedQueries, viewerToken, true},
		{api.ControlUp, sparedQueries, operatorToken, false},
		{api.ControlUp, 0, viewerToken, false},
		{api.ControlNotReady, sparedQueries, viewerToken, false},
	} {
		s.peers.States.Note(api.Control{Control: 1, State: tc.replica}, time.Now())
		s.awaiting.rest.Store(tc.waiting)
		if resp, body := w.request("GET", "/v1/readings?"+alarming(0, 1).Values().Encode(), tc.token, ""); (resp.Header.Get(api.LabelHeader) == "") != tc.refused {
			t.Errorf("%+v: %s, %s", tc, resp.Status, body)
		}
	}
}
