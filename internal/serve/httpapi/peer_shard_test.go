package httpapi

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/serve/admit"
)

func shardAt(patience time.Duration, replicas ...*httptest.Server) *peerShard {
	p, all := &peerShard{patience: patience, crowdedFrom: 512}, client.Config{}
	for _, r := range replicas {
		all.Servers = append(all.Servers, r.URL)
		p.replicas = append(p.replicas, must(client.New(client.Config{Servers: []string{r.URL}})))
	}
	p.client, p.spare = must(client.New(all)), must(client.New(all))
	return p
}

func TestRequestsStopWaitingForAShardThatHangsUntilItWakes(t *testing.T) {
	t.Parallel()
	awake := make(chan struct{})
	replica := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-awake:
		case <-r.Context().Done():
		}
	}))
	defer replica.Close()
	p := shardAt(100*time.Millisecond, replica)
	until := func(want error) {
		(&world{TB: t}).eventually("the shard's state is known", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), p.patience)
			defer cancel()
			_, err := p.post(ctx, "/shard/nodes", nil)
			return errors.Is(err, want)
		})
	}
	until(context.DeadlineExceeded)
	until(errSilent)
	close(awake)
	until(nil)
}

func TestRequestsThatAreSlowTogetherShareAHealthCheck(t *testing.T) {
	t.Parallel()
	const requests = 100
	var checks atomic.Int32
	replica := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" {
			checks.Add(1)
		} else if r.Method == http.MethodPost {
			<-r.Context().Done()
		}
	}))
	defer replica.Close()
	p := shardAt(time.Second, replica)
	ctx, cancel := context.WithTimeout(t.Context(), p.patience)
	defer cancel()
	var calls sync.WaitGroup
	for range requests {
		calls.Go(func() { _, _ = p.post(ctx, "/shard/nodes", nil) })
	}
	if calls.Wait(); checks.Load() > requests/5 {
		t.Errorf("%d requests made %d checks", requests, checks.Load())
	}
}

func TestAReplicaThatHangsEarlyInALongWaitIsNotCalledBusy(t *testing.T) {
	t.Parallel()
	hangsAt := time.Now().Add(600 * time.Millisecond)
	replica := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost || time.Now().After(hangsAt) {
			<-r.Context().Done()
		}
	}))
	defer replica.Close()
	p := shardAt(300*time.Millisecond, replica)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := p.post(ctx, "/shard/nodes", nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it fails with %v", err)
	}
}

func TestAShardBehindASlowBackhaulIsWaitedForFromTheFirstCall(t *testing.T) {
	t.Parallel()
	const patience = 3 * time.Second
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set(api.RoundTripHeader, "2000"); r.Method == http.MethodPost {
			time.Sleep(patience + time.Second/2)
		}
		_, _ = w.Write([]byte("{}"))
	}))
	defer other.Close()
	w := newWorld(t, 0, func(o *Options) { o.Controls = slices.Repeat([]string{other.URL}, 4) })
	p := w.servers[0].peers
	p.patience, p.clients().shard(1).patience = patience, patience
	if err := p.askShard(t.Context(), 1, "/shard/nodes", patience, nil, new(struct{})); err != nil {
		t.Error(err)
	}
}

func TestAShardStaysSilentUntilItAnswers(t *testing.T) {
	t.Parallel()
	replica := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			panic(http.ErrAbortHandler) // as when its machine is gone, and a new connection finds no route
		}
		<-r.Context().Done()
	}))
	defer replica.Close()
	p := shardAt(400*time.Millisecond, replica)
	(&world{TB: t}).eventually("calls fail at once", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*p.patience)
		defer cancel()
		_, err := p.post(ctx, "/shard/nodes", nil)
		return errors.Is(err, errSilent)
	})
}

func TestAReplyThatIsCutOffForMemoryCountsAsOverload(t *testing.T) {
	t.Parallel()
	s := newWorld(t, 0).servers[2]
	var forMemory atomic.Bool
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			s.ServeHTTP(w, r)
			return
		}
		gate := gateOf(8, 1000)
		c := &call{ResponseWriter: w, Request: r, server: s, route: &route{}, permit: must(gate.Enter(admit.Client{}))}
		_ = errors.Join(c.permit.Hold(700), c.send([]byte("half")))
		if forMemory.Load() {
			_ = errors.Join(must(gate.Enter(admit.Client{Duty: true})).Hold(700), c.send([]byte("the rest")))
		}
		panic(http.ErrAbortHandler)
	}))
	defer replica.Close()
	overloaded := func() bool {
		_, err := shardAt(time.Minute, replica).post(t.Context(), "/shard/answers", nil)
		return overloadIn(err) != nil
	}
	if overloaded() {
		t.Error("a broken connection counts as overload")
	}
	forMemory.Store(true)
	(&world{TB: t}).eventually("load changes no label", overloaded)
}

func TestACrowdsCallsToAnotherShardHoldUpNeitherDutyNorActions(t *testing.T) {
	const connections = 1024 // all that a client keeps to one server
	var held atomic.Int32
	release := make(chan struct{})
	replica := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("client") == "crowd" {
			held.Add(1)
			<-release
		}
	}))
	defer replica.Close()
	p := shardAt(time.Hour, replica)
	defer p.client.Close()
	var crowd sync.WaitGroup
	defer crowd.Wait()
	defer close(release)
	for range connections + 50 {
		crowd.Go(func() { _, _ = p.post(t.Context(), shardImport.path(admit.Client{Name: "crowd"}), nil) })
	}
	(&world{TB: t}).eventually("the crowd has every connection", func() bool { return held.Load() >= connections })
	before := held.Load()
	for _, path := range []string{shardImport.path(admit.Client{Name: "ana", Duty: true}), shardPrefix + "alarm-action?" + onBehalfOf(admit.Client{Name: "ben"})} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		if _, err := p.post(ctx, path, nil); err != nil {
			t.Errorf("%s waits behind %d calls: %v", path, before, err)
		}
		cancel()
	}
}
