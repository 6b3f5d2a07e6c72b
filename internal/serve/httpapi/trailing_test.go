package httpapi

import (
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
)

// refill restarts a control process of a running world with an empty disk.
func (w *world) refill(control int) {
	done := make(chan struct{})
	w.later(func() {
		w.wipe(control)
		w.restart(control)
		close(done)
	})
	<-done
}

func (s *Server) degraded(a *api.Answer) bool { return s.marksOf(a, nil).degraded() }

func TestAReplicaThatRefillsSendsClientsToItsTwin(t *testing.T) {
	t.Parallel()
	config := worldConfig(2)
	config.SealAfter = time.Minute
	w := newWorldWith(t, config, 12*time.Minute)
	w.noSegments.Store(true)
	w.refill(0)
	w.hurry.Store(int64(5 * time.Millisecond))
	w.eventually("it is ready", func() bool { return w.servers[0].unready() == nil && !w.controls[0].Trailing() })
	w.hurry.Store(0)
	q := alarming(0, 1)
	expect := func(status int) {
		t.Helper()
		for _, path := range []string{"/v1/readings?" + q.Values().Encode(), "/v1/overview?" + q.Values().Encode(), "/v1/series?kind=pressure&subregions=0&last=1h&step=30s"} {
			resp, body := w.request(http.MethodGet, path, operatorToken, "")
			if resp.StatusCode != status || resp.Header.Get(api.DegradedHeader) == "" || !strings.Contains(body, "sealed history") {
				t.Errorf("%s: %s %v %.400s", path, resp.Status, resp.Header, body)
			}
		}
	}
	expect(http.StatusOK)
	for _, controls := range [][]int{{0, 1}, {2}} {
		if a := must(w.client(controls...).Query(t.Context(), q)); !reflect.DeepEqual(a.Readings, w.produced(q)) {
			t.Errorf("a client of controls %v gets %d rows: %+v", controls, len(a.Readings), a.Subregions)
		}
	}
	w.servers[0].watchShardsNearby()
	twinHasAll := func() bool { return w.servers[0].fan.Reach().TwinGivesMore(0, 0, []int{0}, true) }
	w.eventually("the twin has said that it has all", twinHasAll)
	expect(http.StatusServiceUnavailable)
	w.kill(1)
	w.eventually("its link has broken", func() bool { return !twinHasAll() })
	expect(http.StatusOK)
}

func TestAReplicaWhoseAuditIsBehindAfterAStartSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.refill(0)
	a := &api.Answer{Label: api.Unavailable, Subregions: []api.Part{{Label: api.Unavailable, Reason: "the audit of storage 0 is behind"}}}
	if back, stayed := w.servers[0].degraded(a), w.servers[1].degraded(a); !back || stayed {
		t.Errorf("the new replica marks it: %v, and its twin: %v", back, stayed)
	}
}

func TestTheReadyMetricFollowsReadyz(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.cut[0].Store(true)
	w.eventually("control 0 knows it", w.controls[0].Isolated)
	w.expect("/readyz", "", http.StatusServiceUnavailable)
	if _, text := w.request(http.MethodGet, "/metrics", viewerToken, ""); !strings.Contains(text, "\nlevee_ready 0") {
		t.Error("levee_ready is not 0")
	}
}

func TestANodeThatIsLostTogetherWithTheTwinMayBeTheSitesOwnFault(t *testing.T) {
	t.Parallel()
	config := worldConfig(2)
	config.Deadline = 400 * time.Millisecond
	for _, withTwin := range []bool{false, true} {
		w := newWorldWith(t, config, 0)
		run := func(d time.Duration) {
			for range d / (10 * time.Millisecond) {
				w.step(10 * time.Millisecond)
			}
		}
		marked := func(reason string) bool {
			return w.servers[0].degraded(&api.Answer{Label: api.Unavailable, Subregions: []api.Part{{Subregion: 1, Label: api.Unavailable, Reason: reason}}})
		}
		run(2 * time.Minute)
		w.twinsApart.Store(withTwin)
		w.hung[1].Store(true)
		if run(2 * time.Second); marked("storage 1 is down or cut off") != withTwin {
			t.Errorf("with the twin's words lost too (%v), the mark is wrong", withTwin)
		}
		w.twinsApart.Store(false)
		w.hung[1].Store(false)
		if run(10 * time.Second); marked("storage 1 is down or cut off") || marked("the audit of storage 1 is behind") != withTwin {
			t.Errorf("once that (%v) has mended, the mark is wrong", withTwin)
		}
	}
}
