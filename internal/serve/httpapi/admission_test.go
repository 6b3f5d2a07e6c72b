package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/admit"
)

func TestAFullShardRefusesTheCrowdAndAnswersTheOperator(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, s := range w.servers[2:] {
		for i := range s.Limits.Seats {
			defer must(s.gate.Enter(admit.Client{Name: strconv.Itoa(i)})).Leave()
		}
	}
	path := "/v1/readings?" + alarming(0, 5).Values().Encode()
	if resp, body := w.request("GET", path, viewerToken, ""); resp.StatusCode != http.StatusServiceUnavailable || resp.Header.Get("Retry-After") == "" {
		t.Errorf("a viewer got %s: %.300s", resp.Status, body)
	}
	if resp, body := w.request("GET", path, operatorToken, ""); resp.StatusCode != http.StatusOK || resp.Header.Get(api.LabelHeader) != string(api.Suspect) {
		t.Errorf("the operator got %s: %.300s", resp.Status, body)
	}
}

func TestAShardThatIsSlowForOverloadIsNotUnavailable(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ theirs, ours bool }{"its own": {true, false}, "the asker's": {false, true}, "nobody's": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/healthz" {
					<-r.Context().Done()
				} else if c.theirs {
					w.Header().Set(api.LoadHeader, api.LoadBusy)
				}
			}))
			defer replica.Close()
			p := shardAt(4*time.Second, replica)
			p.shortOfCPU = func() bool { return c.ours }
			ctx, cancel := context.WithTimeout(t.Context(), p.patience)
			defer cancel()
			if _, err := p.post(ctx, "/shard/answer", nil); (overloadIn(err) != nil) != (c.theirs || c.ours) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAnAnswerIsCountedByTheMemoryThatItKeeps(t *testing.T) {
	t.Parallel()
	if bytes := footprint(&api.Answer{Readings: make([]api.Reading, 0, 1000)}); bytes < 32_000 {
		t.Errorf("room for 1,000 rows counts as %d bytes", bytes)
	}
}

func TestOnlyAFewQueriesOnDutyAmongManyAreHurried(t *testing.T) {
	var w awaiting
	duty, viewer := admit.Client{Duty: true}, admit.Client{}
	alone := w.enter(duty)
	w.leave(duty)
	for range 8 {
		if w.enter(viewer) {
			t.Error("a viewer's is hurried")
		}
	}
	if got := []bool{alone, w.enter(duty), w.enter(duty), w.enter(duty)}; !slices.Equal(got, []bool{false, true, true, false}) {
		t.Errorf("alone, and then three among eight: %v", got)
	}
}

// A shard that is short of CPU reads a query so late that its sender's clock seems slow.
func TestAQueryThatAnOverloadedShardReadsLateIsRefusedAndBlamesNoClock(t *testing.T) {
	t.Parallel()
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			time.Sleep(query.LongestJourney)
			w.WriteHeader(http.StatusUnprocessableEntity)
		}
	}))
	defer replica.Close()
	for _, overloaded := range []bool{false, true} {
		p := shardAt(time.Minute, replica)
		if overloaded {
			p.overloadedAt = time.Now().Add(time.Hour)
		}
		if _, err := p.post(t.Context(), "/shard/answer", nil); err == nil || misdated(err) || (overloadIn(err) != nil) != overloaded {
			t.Errorf("overloaded is %t, and the call gave %v", overloaded, err)
		}
	}
}
