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

// starving has the first server send only keep-alives from its 10th second to its 14th. Checks get load as their header.
type starving struct {
	began time.Time
	load  string
}

func (s starving) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/readyz" {
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{api.LoadHeader: {s.load}}, Body: http.NoBody}, nil
	}
	body, w := io.Pipe()
	context.AfterFunc(r.Context(), func() { w.CloseWithError(r.Context().Err()) })
	go func() {
		for r.Context().Err() == nil {
			if age := time.Since(s.began); r.URL.Port() == "1" && age > 10*time.Second && age < 14*time.Second {
				fmt.Fprint(w, ":\n\n")
			} else {
				fmt.Fprintf(w, "event: label\ndata: {\"asked\":%q}\n\n", time.Now().UTC().Format(time.RFC3339Nano))
			}
			select {
			case <-time.After(500 * time.Millisecond):
			case <-r.Context().Done():
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestAStreamLeavesAStarvedServerOnlyForOneWithRoom(t *testing.T) {
	for load, wantLapses := range map[string]int{"": 0, api.LoadBusy: 1} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{Servers: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}})
			if err != nil {
				t.Fatal(err)
			}
			servers := &http.Client{Transport: starving{time.Now(), load}}
			c.credentials.get().streams, c.credentials.get().calls = servers, servers
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			lapses := 0
			for _, err := range c.Events(ctx, api.StreamQuery{}) {
				if err != nil {
					lapses++
				}
			}
			if lapses != wantLapses {
				t.Errorf("the other's load is %q, and the label lapsed %d times", load, lapses)
			}
		})
	}
}
