package httpapi

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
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

func TestAProxyIsSentOnFromASeveredProcessOnlyIfAReplicaRuns(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	status := func(first, last int) int {
		head, _ := w.request(http.MethodGet, "/v1/readings?"+alarming(first, last).Values().Encode(), viewerToken, "")
		return head.StatusCode
	}
	cut := func(cut bool) {
		for c := 1; c < 4; c++ {
			w.killed[c].Store(cut)
			w.web[c].CloseClientConnections()
			w.eventually("the state of each process", func() bool { return w.servers[0].peers.check(t.Context(), c) != cut })
		}
	}
	cut(true)
	if got := status(2, 7); got != http.StatusOK {
		t.Errorf("it may be the last that runs, and gives %d", got)
	}
	w.eventually("the twin's alarm sends a proxy on", func() bool {
		w.controls[1].SawControl(w.now(), 0, false)
		return status(2, 7) == http.StatusServiceUnavailable
	})
	if own := w.servers[0].controlStates()[0]; own.State != api.ControlNotReady {
		t.Errorf("it says %+v of itself", own)
	}
	if got := status(0, 1); got != http.StatusOK {
		t.Errorf("about its own shard it gives %d", got)
	}
	cut(false)
	w.eventually("it serves again", func() bool { return status(2, 7) == http.StatusOK })
}

func TestNoClientIsSentOnToAReplicaThatLacksTheShardToo(t *testing.T) {
	config := roster.DefaultConfig(start, 4)
	config.ShardSize, config.Replicas = 2, 3
	plan, died := must(roster.NewPlan(config)), time.Now()
	for twinLacks, want := range map[string][]int{"1": nil, "": {1}} {
		w := newControlStates(6)
		for c := 2; c < 6; c++ {
			w.note(unanswered(c), died)
		}
		w.note(api.Control{Control: 1, State: api.ControlUp}, died)
		w.noteReach(1, twinLacks, died.Add(2*noticesWithin))
		if got := w.reachedByReplica(plan, 0, false); !slices.Equal(got, want) {
			t.Errorf("with one replica dead, and one that lacks %q, clients are sent on for shards %v", twinLacks, got)
		}
	}
}

// missedThenAlone returns a world whose control 0 reaches no other and has its twin's alarm, and a query across shards at that process.
func missedThenAlone(t *testing.T) (w *world, status func() int) {
	w = newWorld(t, settled)
	status = func() int {
		head, _ := w.request(http.MethodGet, "/v1/readings?"+alarming(2, 7).Values().Encode(), viewerToken, "")
		return head.StatusCode
	}
	for c := 1; c < 4; c++ {
		w.killed[c].Store(true)
		w.web[c].CloseClientConnections()
		w.eventually("the state of each process", func() bool { return !w.servers[0].peers.check(t.Context(), c) })
	}
	w.eventually("the twin's alarm sends a proxy on", func() bool {
		w.controls[1].SawControl(w.now(), 0, false)
		return status() == http.StatusServiceUnavailable
	})
	return w, status
}

// To control 0, a twin that has died since its alarm looks like one that is still cut off.
func TestKnownIssueTheLastProcessGives503IfItsTwinMissedItBeforeItDied(t *testing.T) {
	t.Parallel()
	w, status := missedThenAlone(t)
	w.kill(1)
	found := ""
	if status() == http.StatusServiceUnavailable {
		found = "the last process that answers gives 503 to a query that has its own shard's readings"
	}
	known.Issue(t, found)
}

func TestAnAlarmFromBeforeItsStartSendsNoProxyOnFromTheLastProcess(t *testing.T) {
	t.Parallel()
	w, status := missedThenAlone(t)
	w.servers[0].started = w.now() + 1
	if got, own := status(), w.servers[0].controlStates()[0]; got != http.StatusOK || own.State != api.ControlUp {
		t.Errorf("it gives %d, and says %+v of itself", got, own)
	}
}

// Its twin runs and reaches the other shard, but raises no new alarm for a process that it already misses.
func TestKnownIssueAProcessThatRestartsBehindACutKeepsItsProxy(t *testing.T) {
	t.Parallel()
	w, status := missedThenAlone(t)
	w.servers[0].started = w.now() + 1
	w.controls[1].SawControl(w.now(), 0, false)
	found := ""
	if status() == http.StatusOK {
		found = "it gives 200 to a query that lacks the other shard, though its twin runs"
	}
	known.Issue(t, found)
}
