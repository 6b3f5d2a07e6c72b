package httpapi

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/serve/admit"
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
func stormyShard(subregion, gaps int) question {
	return func(*Server, *call, []byte) ([]byte, error) {
		a := &api.Answer{Label: api.GapsExplained, Subregions: []api.Part{{Subregion: subregion, Label: api.GapsExplained}}}
		for i := range gaps {
			at := start.Add(time.Duration(i) * time.Millisecond).Stamp()
			a.Gaps = append(a.Gaps, api.Gap{Sensor: i % 40, Subregion: subregion, From: at, To: at, Cause: api.Undetermined, Reason: "it was lost on its way",
				Band: &api.Band{new(80.0), new(90.0)}, KM: new(1.5), Witnesses: 3})
		}
		return join.AppendPacked(nil, a, nil), nil
	}
}

// askingShards returns what has control 0 ask stand-ins for the other shards about subregions 2, 4 and so on.
func askingShards(t *testing.T, gate *admit.Gate, others ...question) (ask func() (*api.Answer, error)) {
	w, q := newWorldOf(t, 4, settled), alarming(0, 0)
	q.Subregions = nil
	for i, answer := range others {
		w.servers[i+1].gate, w.servers[i+1].questions[join.AnswerKind] = scaledGate(), answer
		q.Subregions = append(q.Subregions, 2*(i+1))
	}
	s := w.servers[0]
	s.peers.Patience = time.Minute
	return func() (*api.Answer, error) {
		c := callAt(gate, httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		defer c.permit.Leave()
		return s.answerSharing(c, must(s.resolve(q)), nil, maxEntries/scaledDown)
	}
}

func TestAllOfAnAnswersGapsCanComeFromOtherShards(t *testing.T) {
	t.Parallel()
	const most = maxEntries / scaledDown
	for name, others := range map[string][]question{"one": {stormyShard(2, most)}, "two": {stormyShard(2, most/2), stormyShard(4, most/2)}} {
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
	first := stormyShard(2, maxEntries/scaledDown/2)
	ask := askingShards(t, gate, first, func(*Server, *call, []byte) ([]byte, error) {
		<-late
		return nil, context.Canceled
	})
	asking.Go(func() { _, _ = ask() })
	for began := time.Now(); gate.Held() < int64(len(must(first(nil, nil, nil)))); time.Sleep(10 * time.Millisecond) {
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

func TestAnAnswerThatCanNeverFitIsTheClientsToShorten(t *testing.T) {
	t.Parallel()
	if err := hold(callWith(t.Context(), plenty), maxFootprint+1); statusOf(err) != http.StatusBadRequest {
		t.Error(err)
	}
}
