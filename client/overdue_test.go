package client

import (
	"context"
	"errors"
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

// laden takes 5 s over a first answer. From its 20th second the first server has no label, or a degraded one, for some time.
type laden struct {
	began   time.Time
	trouble string
	lasts   time.Duration
	opened  *int
}

func (s laden) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/readyz" {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	*s.opened++
	asked := time.Now()
	body, w := io.Pipe()
	context.AfterFunc(r.Context(), func() { w.CloseWithError(r.Context().Err()) })
	go func() {
		for beat := 0; r.Context().Err() == nil; beat++ {
			age := time.Since(s.began) - 20*time.Second
			troubled := r.URL.Port() == "1" && age > 0 && age < s.lasts
			switch {
			case beat == 10:
				fmt.Fprintf(w, "event: answer\ndata: {}\n\nevent: label\ndata: {\"asked\":%q}\n\n", asked.UTC().Format(time.RFC3339Nano))
			case beat < 10, troubled && s.trouble == "late":
				fmt.Fprint(w, ":\n\n")
			default:
				fmt.Fprintf(w, "event: label\ndata: {\"asked\":%q,\"degraded\":%v}\n\n", time.Now().UTC().Format(time.RFC3339Nano), troubled)
			}
			select {
			case <-time.After(500 * time.Millisecond):
			case <-r.Context().Done():
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestALargeStreamMovesOnlyForTroubleThatOutlastsTheMove(t *testing.T) {
	for _, c := range []struct {
		trouble string
		lasts   time.Duration
		opened  int
	}{{"late", 4 * time.Second, 1}, {"late", time.Hour, 2}, {"degraded", 30 * time.Second, 1}, {"degraded", time.Hour, 2}} {
		synctest.Test(t, func(t *testing.T) {
			client, err := New(Config{Servers: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}})
			if err != nil {
				t.Fatal(err)
			}
			opened := 0
			servers := &http.Client{Transport: laden{time.Now(), c.trouble, c.lasts, &opened}}
			client.credentials.get().streams, client.credentials.get().calls = servers, servers
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			for _, err := range client.Events(ctx, api.StreamQuery{}) {
				if err != nil && !errors.Is(err, ErrNoLabel) {
					t.Fatal(err)
				}
			}
			if synctest.Wait(); opened != c.opened {
				t.Errorf("with labels that are %s for %v, it has had %d first answers", c.trouble, c.lasts, opened)
			}
		})
	}
}
