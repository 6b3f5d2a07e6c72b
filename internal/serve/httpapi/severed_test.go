package httpapi

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestAShardIsSeveredOnlyWhileAReplicaMayReachIt(t *testing.T) {
	config := roster.DefaultConfig(start, 4)
	config.ShardSize = 2
	plan, died := must(roster.NewPlan(config)), time.Now()
	says := func(unreached string, after time.Duration) func(*controlStates) {
		return func(w *controlStates) {
			w.note(api.Control{Control: 1, State: api.ControlUp}, died.Add(after))
			w.noteReach(1, unreached, died.Add(after))
		}
	}
	for name, tc := range map[string]struct {
		twin func(*controlStates)
		want []int
	}{
		"its twin does not answer":     {func(w *controlStates) { w.note(unanswered(1), died) }, []int{1}},
		"its twin reaches the shard":   {says("", 2*noticesWithin), []int{1}},
		"its twin has yet to notice":   {says("", noticesWithin/2), nil},
		"its twin cannot reach it too": {says("1", 2*noticesWithin), nil},
	} {
		w := newControlStates(4)
		w.note(unanswered(2), died)
		w.note(unanswered(3), died)
		tc.twin(w)
		if got := w.severed(plan, 0); !slices.Equal(got, tc.want) || w.unreached(plan) != "1" {
			t.Errorf("%s: shards %v are severed, and %q unreached", name, got, w.unreached(plan))
		}
	}
}

func TestAShardIsSeveredIfItsOnlyReplicaInReachIsNotReady(t *testing.T) {
	config := roster.DefaultConfig(start, 4)
	config.ShardSize = 2
	plan, died := must(roster.NewPlan(config)), time.Now()
	for states, want := range map[[2]api.ControlState][]int{
		{api.ControlIsDown, api.ControlNotReady}:   {1},
		{api.ControlIsDown, api.ControlUp}:         nil,
		{api.ControlNotReady, api.ControlNotReady}: nil,
	} {
		w := newControlStates(4)
		for i, state := range states {
			w.note(api.Control{Control: 2 + i, State: state}, died)
		}
		w.note(api.Control{Control: 1, State: api.ControlUp}, died)
		w.noteReach(1, "", died.Add(2*noticesWithin))
		if got := w.severed(plan, 0); !slices.Equal(got, want) {
			t.Errorf("with %v, shards %v are severed", states, got)
		}
	}
}

func TestAProcessThatCannotReachAShardSendsItsClientsOn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	peers := w.servers[0].peers
	// As control 0 sees it, a cut is the death of all the others.
	cut := func(cut bool) {
		for c := 1; c < 4; c++ {
			w.killed[c].Store(cut)
			w.web[c].CloseClientConnections()
			w.eventually("the state of each process", func() bool { return peers.check(t.Context(), c) != cut })
		}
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
	if ready, _ := w.request(http.MethodGet, "/readyz", "", ""); w.servers[0].controlStates()[0].State != api.ControlUp ||
		ready.StatusCode != http.StatusOK || ready.Header.Get(unreachedHeader) != "1" {
		t.Errorf("it says %+v of itself, and /readyz gives %+v", w.servers[0].controlStates()[0], ready)
	}

	cut(false)
	if doubts(across) != 0 || doubts("/v1/alarms") != 0 || w.servers[0].controlStates()[0].State != api.ControlUp {
		t.Error("it is still marked once it reaches them")
	}
}
