package httpapi

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
)

func TestAnActionGivenUpAtAStalledReplicaIsNotCarriedOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	resume, served := make(chan struct{}), make(chan struct{}, 2)
	stalled := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			<-resume
			w.servers[0].ServeHTTP(rw, r)
			served <- struct{}{}
		}
	}))
	defer stalled.Close()
	c := must(client.New(client.Config{Servers: []string{stalled.URL, w.web[1].URL}, Token: operatorToken}))
	defer c.Close()
	must(c.ActOnSensor(t.Context(), 1, "retire", api.Note{}))
	must(w.client(1).ActOnSensor(t.Context(), 1, "enroll", api.Note{}))
	close(resume)
	<-served
	var log []api.Action
	w.eventually("control 0 has both actions", func() bool {
		log = must(w.client(0).Actions(t.Context())).Actions
		return len(log) >= 2
	})
	if len(log) != 2 {
		t.Errorf("the log is %+v", log)
	}
}

func TestJustAfterAStallOnlyAwaitedActionsAreTaken(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.servers[0].stalls = &stallDetector{ran: time.Now().Add(-time.Minute)}
	if resp, body := w.request("POST", "/v1/sensors/1/retire", operatorToken, "{}"); resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("%s: %s", resp.Status, body)
	}
	must(w.client(0).ActOnSensor(t.Context(), 1, "retire", api.Note{}))
	w.servers[0].stalls.draining(time.Now().Add(time.Hour))
	if resp, body := w.request("POST", shardPrefix+shardNote.name, operatorToken, "{}"); resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("from another shard, %s: %s", resp.Status, body)
	}
	must(w.client(2).ActOnSensor(t.Context(), 1, "enroll", api.Note{}))

	watch, now := new(stallDetector), time.Now()
	watch.draining(now)
	for since := time.Duration(0); since < 2*drainFor; since += stallAfter {
		if watch.draining(now.Add(time.Minute+since)) != (since < drainFor) {
			t.Errorf("wrong %v after a stall", since)
		}
	}
}

func TestAnActionThatAnotherShardHasGivenUpNeverReachesAStalledProcess(t *testing.T) {
	t.Parallel()
	for _, name := range []string{shardAlarmAction.name, shardSensorAction.name, shardRevoke.name, shardNote.name} {
		ctx, giveUp := context.WithCancel(t.Context())
		resume, got := make(chan struct{}), make(chan []byte, 1)
		stalled := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			giveUp()
			<-resume
			body, _ := io.ReadAll(r.Body)
			got <- body
		}))
		p := newWorld(t, 0, func(o *Options) { o.Controls = slices.Repeat([]string{stalled.URL}, 4) }).servers[0].peers
		err := p.AskShard(ctx, 1, shardCall[int, int]{name: name}.path(admit.Client{}), struct{}{}, nil)
		close(resume)
		if body := <-got; err == nil || len(body) > 0 {
			t.Errorf("%s: the process finds %q, and the caller %v", name, body, err)
		}
		p.Close()
		stalled.Close()
	}
}

// Asking the others about the token can outlast the time in which requests count as having waited.
func TestAnActionThatMetAStallIsRefusedHoweverLongItsTokenIsChecked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.runFor(settled)
	w.grantAt(0, "dana", "her-secret")
	s := w.servers[0]
	s.stalls = &stallDetector{ran: time.Now().Add(-time.Minute)}
	// Each new reading has the server read its clock, so the world stands still until the request has.
	now, run := s.Now, sync.OnceFunc(func() { w.keepRunning() })
	s.Now = func() roster.Time {
		run()
		s.stalls.mu.Lock()
		defer s.stalls.mu.Unlock()
		s.stalls.ran, s.stalls.resumed = time.Now().Add(time.Hour), time.Time{}
		return now()
	}
	if resp, body := w.request("POST", "/v1/sensors/1/retire", "her-secret", "{}"); resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("%s: %s", resp.Status, body)
	}
}
