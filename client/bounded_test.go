package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAServerThatHangsGetsOnlySoManyConnections(t *testing.T) {
	const callers = mostCalls + 200
	var held atomic.Int64
	release := make(chan struct{})
	s := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		held.Add(1)
		<-release
	}))
	defer s.Close()
	c, err := New(Config{Servers: []string{s.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var calls sync.WaitGroup
	for range callers {
		calls.Go(func() {
			if _, err := c.attempt(context.Background(), c.order(nil)[0], request{method: http.MethodGet, path: "/"}, newProgress()); err != nil {
				t.Error(err)
			}
		})
	}
	for held.Load() < mostCalls && !t.Failed() {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(300 * time.Millisecond)
	if open := held.Load(); open > mostCalls {
		t.Errorf("%d connections are open", open)
	}
	close(release)
	calls.Wait()
}
