package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
)

// hangingServers labels each stream for a minute, and then sends nothing.
type hangingServers struct{}

func (hangingServers) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	go func() {
		for range 120 {
			fmt.Fprintf(w, "event: label\ndata: {\"asked\":%q}\n\n", time.Now().UTC().Format(time.RFC3339Nano))
			select {
			case <-time.After(500 * time.Millisecond):
			case <-r.Context().Done():
			}
		}
		<-r.Context().Done()
		w.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestAStreamThatMovedLongAgoMovesAgainBeforeItsLabelLapses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Servers: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}})
		if err != nil {
			t.Fatal(err)
		}
		c.credentials.get().streams = &http.Client{Transport: hangingServers{}}
		ctx, cancel := context.WithTimeout(t.Context(), 150*time.Second)
		defer cancel()
		labels := 0
		for _, err := range c.Events(ctx, api.StreamQuery{}) {
			if err != nil {
				t.Fatalf("after %d labels: %v", labels, err)
			}
			labels++
		}
		if labels <= 240 {
			t.Errorf("%d labels, so no third connection", labels)
		}
	})
}
