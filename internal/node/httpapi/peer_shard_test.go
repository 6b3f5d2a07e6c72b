package httpapi

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/client"
)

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
	p := peerShard{client: must(client.New(client.Config{Servers: []string{replica.URL}})), patience: 100 * time.Millisecond}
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
		if r.URL.Path == "/readyz" {
			checks.Add(1)
		} else if r.Method == http.MethodPost {
			<-r.Context().Done()
		}
	}))
	defer replica.Close()
	p := peerShard{client: must(client.New(client.Config{Servers: []string{replica.URL}})), patience: time.Second}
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
	p := peerShard{client: must(client.New(client.Config{Servers: []string{replica.URL}})), patience: 300 * time.Millisecond}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := p.post(ctx, "/shard/nodes", nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it fails with %v", err)
	}
}
