package httpapi

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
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
