package httpapi

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAProcessThatCannotReachAShardSendsItsClientsOn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	// As control 0 sees it, a cut is the death of all the others.
	cut := func(cut bool) {
		for c := 1; c < 4; c++ {
			w.killed[c].Store(cut)
			w.web[c].CloseClientConnections()
		}
		w.eventually("it knows which shards it reaches", func() bool {
			w.servers[0].watchShardsNearby()
			return len(w.servers[0].severed()) > 0 == cut && slices.Contains(w.servers[0].fan.Reach().Reached(), 1) != cut
		})
	}
	doubts := func(path string) api.Doubts {
		head, _ := w.request(http.MethodGet, path, viewerToken, "")
		return api.DoubtsIn(head.Header) & (api.Severed | api.CutOff)
	}
	across, own := "/v1/readings?"+alarming(2, 7).Values().Encode(), "/v1/readings?"+alarming(0, 1).Values().Encode()

	cut(true)
	for _, path := range []string{across, "/v1/alarms", "/v1/status?subregions=0"} {
		if doubts(path) != api.Severed {
			t.Errorf("%s has the doubts %d", path, doubts(path))
		}
	}
	for _, path := range []string{own, "/v1/alarms?subregions=1", "/v1/sensors?subregions=1"} {
		if doubts(path) != 0 {
			t.Errorf("%s is about its own shard, and is marked", path)
		}
	}
	if doubts("/v1/readings?"+alarming(5, 7).Values().Encode()) != api.CutOff {
		t.Error("an answer with none of its own parts keeps clients with its shard")
	}
	for e, err := range w.client(0).Events(t.Context(), api.StreamQuery{Query: api.Query{Kind: "pressure", Last: time.Minute}}) {
		if err == nil && e.Label != nil {
			if !e.Label.Degraded || e.Label.Doubts != api.Severed {
				t.Errorf("a stream's label is %+v", e.Label)
			}
			break
		}
	}
	if ready, _ := w.request(http.MethodGet, "/readyz", "", ""); w.servers[0].controlStates()[0].State != api.ControlUp || ready.StatusCode != http.StatusOK {
		t.Errorf("it says %+v of itself, and /readyz gives %+v", w.servers[0].controlStates()[0], ready)
	}

	cut(false)
	if doubts(across) != 0 || doubts("/v1/alarms") != 0 || w.servers[0].controlStates()[0].State != api.ControlUp {
		t.Error("it is still marked once it reaches them")
	}
}

// severedWorld has some control processes reach the second shard only while mended is set.
func severedWorld(t *testing.T, mended *atomic.Bool, controls ...int) (w *world) {
	var ways []string
	for _, c := range []int{2, 3} {
		way := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if !mended.Load() {
				panic(http.ErrAbortHandler)
			}
			w.servers[c].ServeHTTP(rw, r)
		}))
		t.Cleanup(way.Close)
		ways = append(ways, way.URL)
	}
	w = newWorld(t, settled, func(o *Options) {
		if slices.Contains(controls, o.Index) {
			o.Controls = slices.Concat(o.Controls[:2], ways)
		}
	})
	w.servers[0].watchShardsNearby()
	w.servers[1].watchShardsNearby()
	return w
}

// headAt returns that of a query at control 0.
func (w *world) headAt(first, last int) head {
	head, _ := w.request(http.MethodGet, "/v1/readings?"+alarming(first, last).Values().Encode(), viewerToken, "")
	return head
}

func (w *world) awaitStatus(what string, status int, own api.ControlState) {
	w.Helper()
	w.eventually(what, func() bool {
		return w.headAt(2, 7).StatusCode == status && w.servers[0].controlStates()[0].State == own
	})
}

func TestAProxyIsSentOnFromASeveredProcessOnlyWhileAReplicaRuns(t *testing.T) {
	t.Parallel()
	var mended atomic.Bool
	w := severedWorld(t, &mended, 0)
	w.awaitStatus("the twin's word sends a proxy on", http.StatusServiceUnavailable, api.ControlNotReady)
	if got := w.headAt(0, 1).StatusCode; got != http.StatusOK {
		t.Errorf("about its own shard it gives %d", got)
	}
	w.kill(1)
	w.awaitStatus("it serves as the last that runs", http.StatusOK, api.ControlUp)
	w.killed[1].Store(false)
	w.awaitStatus("the twin is back", http.StatusServiceUnavailable, api.ControlNotReady)
	mended.Store(true)
	w.awaitStatus("it serves again", http.StatusOK, api.ControlUp)
}

func TestNobodyIsSentOnToAReplicaThatIsCutFromTheShardToo(t *testing.T) {
	t.Parallel()
	w := severedWorld(t, new(atomic.Bool), 0, 1)
	w.eventually("it has heard its twin", func() bool { return slices.Contains(w.servers[0].fan.Reach().Reached(), 0) })
	for began := time.Now(); time.Since(began) < w.servers[0].fan.Reach().NoticedWithin+2*time.Second; time.Sleep(100 * time.Millisecond) {
		if got := w.headAt(2, 7); got.StatusCode != http.StatusOK || got.Header.Get(api.DegradedHeader) != "" {
			t.Fatalf("it gives %+v", got)
		}
	}
}
