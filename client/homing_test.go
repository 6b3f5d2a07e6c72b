package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
)

// homeOut has the first shard's two servers refuse connections for a minute. It notes the ports of the streams that open.
type homeOut struct {
	starving
	mu     sync.Mutex
	opened []string
}

func (h *homeOut) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Port() <= "3" && time.Since(h.began) < time.Minute {
		return nil, errors.New("connection refused")
	}
	if r.URL.Path != "/readyz" {
		h.mu.Lock()
		h.opened = append(h.opened, r.URL.Port())
		h.mu.Unlock()
	}
	return h.starving.RoundTrip(r)
}

func TestAStreamGoesBackToItsOwnShardOnceThatHasRoom(t *testing.T) {
	for load, want := range map[string][]string{"": {"4", "2"}, api.LoadBusy: {"4"}} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{Servers: []string{"http://127.0.0.1:2", "http://127.0.0.1:3", "http://127.0.0.1:4", "http://127.0.0.1:5"}, ShardSize: 10, Replicas: 2})
			if err != nil {
				t.Fatal(err)
			}
			network := &homeOut{starving: starving{time.Now(), load}}
			servers := &http.Client{Transport: network}
			c.credentials.get().streams, c.credentials.get().calls = servers, servers
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			for _, err := range c.Events(ctx, api.StreamQuery{Query: api.Query{Subregions: []int{3}}}) {
				if err != nil {
					t.Errorf("after %v: %v", time.Since(network.began), err)
				}
			}
			if synctest.Wait(); !slices.Equal(network.opened, want) {
				t.Errorf("with its own shard's load at %q, it went to %v", load, network.opened)
			}
		})
	}
}

// homeFull has the first shard's two servers take three streams each. They leave further ones without a reply, as in a crowd.
type homeFull struct {
	starving
	mu     sync.Mutex
	opened map[string]int
}

func (h *homeFull) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/readyz" {
		return h.starving.RoundTrip(r)
	}
	h.mu.Lock()
	h.opened[r.URL.Port()]++
	full := r.URL.Port() <= "3" && h.opened[r.URL.Port()] > 3
	h.mu.Unlock()
	if full {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return h.starving.RoundTrip(r)
}

func TestAStreamWaitsForItsOwnShardWhileThatServesOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Servers: []string{"http://127.0.0.1:2", "http://127.0.0.1:3", "http://127.0.0.1:4", "http://127.0.0.1:5"}, ShardSize: 10, Replicas: 2})
		if err != nil {
			t.Fatal(err)
		}
		network := &homeFull{starving: starving{began: time.Now()}, opened: map[string]int{}}
		servers := &http.Client{Transport: network}
		c.credentials.get().streams, c.credentials.get().calls = servers, servers
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var streams sync.WaitGroup
		for range 10 {
			streams.Go(func() {
				for _, err := range c.Events(ctx, api.StreamQuery{Query: api.Query{Subregions: []int{3}}}) {
					if err != nil && !errors.Is(err, ErrNoLabel) {
						t.Error(err)
					}
				}
			})
		}
		streams.Wait()
		if synctest.Wait(); network.opened["3"] <= 3 || network.opened["4"]+network.opened["5"] > 0 {
			t.Errorf("the streams went to %v", network.opened)
		}
	})
}
