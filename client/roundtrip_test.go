package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAServerBehindABackhaulIsGivenTheTimeThatItAsksFor(t *testing.T) {
	var calls, others atomic.Int32
	c := connect(t, time.Millisecond, func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) > 1 {
			time.Sleep(50 * time.Millisecond)
		}
		w.Header().Set(api.RoundTripHeader, "60000")
	}, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/second" {
			others.Add(1)
		}
		<-r.Context().Done()
	})
	for _, path := range []string{"/first", "/second"} {
		if _, err := c.Do(t.Context(), http.MethodGet, path, nil); err != nil {
			t.Fatal(err)
		}
	}
	if others.Load() != 0 || c.RoundTrip() != 2*time.Second {
		t.Errorf("the next server was asked %d times, with a round trip of %v", others.Load(), c.RoundTrip())
	}
}
