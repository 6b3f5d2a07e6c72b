package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

var question = api.Query{Kind: "pressure", Above: new(80.0), Last: time.Minute}

const answer = `{"label":"suspect","readings":[{"sensor":1,"subregion":2,"time":"2027-01-04T10:00:03.400Z","value":83.4}]}`

func well(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, answer) }

func half(w http.ResponseWriter) {
	_, _ = io.WriteString(w, answer[:len(answer)/2])
	_ = http.NewResponseController(w).Flush()
}

func refuses(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(api.Problem{Status: status, Detail: "the cause"})
	}
}

func degraded(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set(api.DegradedHeader, "true")
	_, _ = io.WriteString(w, `{"label":"unavailable"}`)
}

var failures = map[string]http.HandlerFunc{
	"dies":             func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	"dies half way":    func(w http.ResponseWriter, _ *http.Request) { half(w); panic(http.ErrAbortHandler) },
	"hangs":            func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	"hangs half way":   func(w http.ResponseWriter, r *http.Request) { half(w); <-r.Context().Done() },
	"is catching up":   refuses(http.StatusServiceUnavailable),
	"has too much on":  refuses(http.StatusTooManyRequests),
	"is degraded":      degraded,
	"is behind a page": func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", http.StatusBadGateway) },
}

func connect(t *testing.T, patience time.Duration, handlers ...http.HandlerFunc) *client.Client {
	t.Helper()
	config := client.Config{Token: "t", Patience: patience}
	for _, h := range handlers {
		server := httptest.NewServer(h)
		t.Cleanup(server.Close)
		config.Servers = append(config.Servers, server.URL)
	}
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestAFailingServerLosesNoQuery(t *testing.T) {
	for name, failure := range failures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var asked atomic.Int32
			c := connect(t, 0, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/readyz" {
					asked.Add(1)
				}
				failure(w, r)
			}, well)
			for range 3 {
				a, err := c.Query(t.Context(), question)
				if err != nil || a.Label != api.Suspect || len(a.Readings) != 1 || a.Readings[0].Time.String() != "2027-01-04T10:00:03.400Z" {
					t.Fatalf("got %+v, %v", a, err)
				}
			}
			if n := asked.Load(); n != 1 {
				t.Errorf("the failing server was asked %d times, not once", n)
			}
		})
	}
}

func TestADegradedAnswerStandsIfThereIsNoBetter(t *testing.T) {
	for name, failure := range failures {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if a, err := connect(t, 0, degraded, failure).Query(t.Context(), question); err != nil || a.Label != api.Unavailable {
				t.Errorf("got %+v, %v", a, err)
			}
		})
	}
}

func TestAFailedServerGetsQueriesAgainOnlyOnceItIsReady(t *testing.T) {
	var queries, checks atomic.Int32
	c := connect(t, time.Hour, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			checks.Add(1)
		} else if queries.Add(1) > 1 && checks.Load() < 2 {
			t.Error("it was sent a query before it was ready")
		}
		if checks.Load() < 2 {
			refuses(http.StatusServiceUnavailable)(w, r)
		} else {
			well(w, r)
		}
	}, well)
	for ; queries.Load() < 2; time.Sleep(20 * time.Millisecond) {
		if _, err := c.Query(t.Context(), question); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAQueryGoesToItsShardAndThenTheNext(t *testing.T) {
	asked := make(chan int, 8)
	config := client.Config{ShardSize: 10, Replicas: 2, Patience: time.Hour}
	for i := range 8 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			asked <- i
			refuses(http.StatusServiceUnavailable)(w, r)
		}))
		defer server.Close()
		config.Servers = append(config.Servers, server.URL)
	}
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	q := question
	q.Subregions = api.Span(35, 39)
	if _, err := c.Query(t.Context(), q); err == nil || len(asked) != 4 || [4]int{<-asked, <-asked, <-asked, <-asked} != [4]int{6, 7, 0, 1} {
		t.Errorf("the wrong servers were asked: %v", err)
	}
}

func TestFurtherShardsAreAskedOnceNoNearOneAnswers(t *testing.T) {
	config := client.Config{ShardSize: 10, Replicas: 2, Patience: time.Hour}
	dead := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	last := func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/stream") {
			refuses(http.StatusForbidden)(w, r)
		} else {
			well(w, r)
		}
	}
	for _, h := range []http.HandlerFunc{dead, dead, dead, dead, dead, last} {
		server := httptest.NewServer(h)
		defer server.Close()
		config.Servers = append(config.Servers, server.URL)
	}
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	q := question
	q.Subregions = api.Span(0, 29)
	if _, err := c.Query(t.Context(), q); err != nil {
		t.Error(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reached := false
	for _, err := range c.Events(ctx, api.StreamQuery{Query: q}) {
		p, refused := errors.AsType[*api.Problem](err)
		reached = refused && p.Status == http.StatusForbidden
	}
	if !reached {
		t.Error("a stream never reaches the last server")
	}
}

func TestACutOffAnswerIsAnError(t *testing.T) {
	_, err := connect(t, 0, failures["dies half way"]).Export(t.Context(), question, "csv")
	if err == nil || !strings.Contains(err.Error(), "cut off") {
		t.Errorf("got %v", err)
	}
	// A proxy may end the response cleanly.
	if a, err := connect(t, 0, func(w http.ResponseWriter, _ *http.Request) { half(w) }).Query(t.Context(), question); err == nil {
		t.Errorf("half an answer was read as %+v", a)
	}
}

func TestABadRequestIsNotRepeated(t *testing.T) {
	_, err := connect(t, time.Hour, refuses(http.StatusBadRequest), well).Query(t.Context(), question)
	if p, ok := errors.AsType[*api.Problem](err); !ok || p.Status != http.StatusBadRequest || p.Detail != "the cause" {
		t.Errorf("got %v", err)
	}
}

func TestRequireComplete(t *testing.T) {
	a, err := connect(t, 0, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.LabelHeader, "suspect")
		w.WriteHeader(http.StatusConflict)
		well(w, r)
	}).Query(t.Context(), question)
	if !errors.Is(err, client.ErrNotComplete) || a == nil || len(a.Readings) != 1 {
		t.Errorf("got %+v, %v", a, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(answer))
	f.Fuzz(func(t *testing.T, body []byte) {
		if client.Decode(body, new(api.Answer)) == nil && !json.Valid(body) {
			t.Errorf("accepted %q", body)
		}
	})
}
