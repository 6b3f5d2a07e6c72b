package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/export"
)

// scaledDown divides both the memory and the million gaps.
const scaledDown = 16

func scaledGate() *admit.Gate {
	l := DefaultLimits()
	l.Bytes, l.Largest, l.Backlog = l.Bytes/scaledDown, l.Largest/scaledDown, time.Hour
	return admit.New(l)
}

func callAt(gate *admit.Gate, rw http.ResponseWriter, r *http.Request) *call {
	return &call{ResponseWriter: rw, Request: r, permit: must(gate.Enter(admit.Client{}))}
}

// stormyShard stands in for a shard whose one subregion has so many gaps.
func stormyShard(subregion, gaps int) http.HandlerFunc {
	return func(rw http.ResponseWriter, r *http.Request) {
		c := callAt(scaledGate(), rw, r)
		a := &api.Answer{Label: api.GapsExplained, Subregions: []api.Part{{Subregion: subregion, Label: api.GapsExplained}}}
		for i := range gaps {
			at := start.Add(time.Duration(i) * time.Millisecond).Stamp()
			a.Gaps = append(a.Gaps, api.Gap{Sensor: i % 40, Subregion: subregion, From: at, To: at, Cause: api.Undetermined, Reason: "it was lost on its way",
				Band: &api.Band{new(80.0), new(90.0)}, KM: new(1.5), Witnesses: 3})
		}
		err := hold(c, footprint(a))
		if err == nil {
			err = c.writeParts(a)
		}
		if err != nil {
			http.Error(rw, err.Error(), http.StatusBadRequest)
		}
	}
}

// askingShards returns what has control 0 ask stand-ins for the other shards about subregions 2, 4 and so on.
func askingShards(t *testing.T, gate *admit.Gate, others ...http.HandlerFunc) (ask func() (*api.Answer, error)) {
	urls, q := slices.Repeat([]string{"http://127.0.0.1:1"}, 4), alarming(0, 0)
	q.Subregions = nil
	for i, serve := range others {
		web := httptest.NewServer(serve)
		t.Cleanup(web.Close)
		urls[i+1], q.Subregions = web.URL, append(q.Subregions, 2*(i+1))
	}
	s := newWorldOf(t, 4, settled, func(o *Options) { o.Controls = urls }).servers[0]
	s.peers.patience = time.Minute
	for _, other := range s.peers.clients().byShard[1:] {
		other.patience = time.Hour
	}
	return func() (*api.Answer, error) {
		c := callAt(gate, httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		defer c.permit.Leave()
		return s.answerAcross(c, must(s.resolve(q)), 0, maxEntries/scaledDown)
	}
}

func TestAllOfAnAnswersGapsCanComeFromOtherShards(t *testing.T) {
	t.Parallel()
	const most = maxEntries / scaledDown
	for name, others := range map[string][]http.HandlerFunc{"one": {stormyShard(2, most)}, "two": {stormyShard(2, most/2), stormyShard(4, most/2)}} {
		if a, err := askingShards(t, scaledGate(), others...)(); err != nil {
			t.Errorf("from %s: %v", name, err)
		} else if len(a.Gaps) != most {
			t.Errorf("from %s: %d gaps, and the parts %v", name, len(a.Gaps), a.Subregions)
		}
	}
	_, err := askingShards(t, scaledGate(), stormyShard(2, most/2), stormyShard(4, most/2+1))()
	if p := asProblem(err); p == nil || p.Type != api.TooManyProblem {
		t.Errorf("with one too many: %v", err)
	}
}

// The second shard never answers, so the first's reply is never unpacked.
func TestAShardsReplyIsChargedAsItComes(t *testing.T) {
	t.Parallel()
	gate, late := scaledGate(), make(chan struct{})
	var asking sync.WaitGroup
	defer asking.Wait()
	defer close(late)
	ask := askingShards(t, gate, stormyShard(2, maxEntries/scaledDown/2), func(http.ResponseWriter, *http.Request) { <-late })
	asking.Go(func() { _, _ = ask() })
	for began := time.Now(); gate.Held() < maxEntries/scaledDown/2*room(make([]api.Gap, 1)); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("the client is charged for %d bytes", gate.Held())
		}
	}
}

func TestAReplyForWhichThereIsNoMemoryChangesNoLabel(t *testing.T) {
	t.Parallel()
	gate := scaledGate()
	ask, other := askingShards(t, gate, stormyShard(2, maxEntries/scaledDown/2)), must(gate.Enter(admit.Client{Duty: true}))
	if err := other.HoldAnswer(plenty); err != nil {
		t.Fatal(err)
	}
	if _, err := ask(); !errors.Is(err, admit.ErrFull) {
		t.Errorf("beside another's large answer: %v", err)
	}
	if other.Leave(); len(must(ask()).Gaps) == 0 || gate.Held() != 0 {
		t.Errorf("alone it has no gaps, or leaves %d bytes charged", gate.Held())
	}
}

func TestAShardOfAnEarlierReleaseGivesTheSameParts(t *testing.T) {
	t.Parallel()
	earlier := func(rw http.ResponseWriter, r *http.Request) {
		r.URL.RawQuery = strings.Replace(r.URL.RawQuery, takesPacked, "", 1)
		if stormyShard(2, 100)(rw, r); rw.Header().Get("Content-Type") != export.ContentTypes["arrow"] {
			t.Errorf("a process that takes no packed parts gets %s", rw.Header().Get("Content-Type"))
		}
	}
	got, want := must(askingShards(t, scaledGate(), earlier)()), must(askingShards(t, scaledGate(), stormyShard(2, 100))())
	if len(got.Gaps) != 100 || got.Label != want.Label || !reflect.DeepEqual(got.Gaps, want.Gaps) || !slices.Equal(got.Subregions, want.Subregions) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAnAnswerThatCanNeverFitIsTheClientsToShorten(t *testing.T) {
	t.Parallel()
	if err := hold(callWith(t.Context(), plenty), maxFootprint+1); statusOf(err) != http.StatusBadRequest {
		t.Error(err)
	}
}
