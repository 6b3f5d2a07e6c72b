package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
)

// twoShards has the doubts of the servers that run, by port: 1 and 2 are one shard's, and 3 and 4 the other's. Each answers with its port.
type twoShards map[string]api.Doubts

func (servers twoShards) RoundTrip(r *http.Request) (*http.Response, error) {
	port := r.URL.Port()
	doubts, runs := servers[port]
	if !runs {
		return nil, io.ErrUnexpectedEOF
	}
	answer := fmt.Sprintf(`{"readings":[{"sensor":%s}]}`, port)
	resp := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(answer))}
	if doubts != 0 {
		resp.Header.Set(api.DegradedHeader, "true")
		resp.Header.Set(api.DoubtsHeader, fmt.Sprint(doubts))
	}
	if strings.HasSuffix(r.URL.Path, "/stream") {
		body, w := io.Pipe()
		context.AfterFunc(r.Context(), func() { w.CloseWithError(r.Context().Err()) })
		go func() {
			for _, err := fmt.Fprintf(w, "event: answer\ndata: %s\n\n", answer); err == nil; time.Sleep(500 * time.Millisecond) {
				_, err = fmt.Fprintf(w, "event: label\ndata: {\"asked\":%q,\"degraded\":%t,\"doubts\":%d}\n\n", time.Now().UTC().Format(time.RFC3339Nano), doubts != 0, doubts)
			}
		}()
		resp.Body = body
	}
	return resp, nil
}

func TestAProcessThatLacksAnotherShardIsLeftOnlyForItsOwnReplica(t *testing.T) {
	for name, tc := range map[string]struct {
		servers twoShards
		// Only the servers from first to last may be the last to answer.
		first, last int
	}{
		"its twin is well":         {twoShards{"1": api.Severed, "2": 0, "3": 0, "4": 0}, 2, 2},
		"its twin is dead":         {twoShards{"1": api.Severed, "3": 0, "4": 0}, 1, 1},
		"its twin is cut off":      {twoShards{"1": api.Severed, "2": api.CutOff, "3": 0, "4": 0}, 1, 1},
		"all are severed":          {twoShards{"1": api.Severed, "2": api.Severed, "3": api.Severed, "4": api.Severed}, 1, 2},
		"it lacks its own as well": {twoShards{"1": api.Severed | api.CutOff, "3": 0, "4": 0}, 3, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{Servers: []string{"http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3", "http://127.0.0.1:4"}, ShardSize: 4, Replicas: 2})
			if err != nil {
				t.Fatal(err)
			}
			c.credentials.get().calls, c.credentials.get().streams = &http.Client{Transport: tc.servers}, &http.Client{Transport: tc.servers}
			check := func(what string, a *api.Answer, err error) {
				if err != nil || a.Readings[0].Sensor < tc.first || a.Readings[0].Sensor > tc.last {
					t.Errorf("%s: %s has %+v, %v", name, what, a.Readings, err)
				}
			}
			q := api.Query{Subregions: api.Span(0, 4)}
			for range 3 {
				a, err := c.Query(t.Context(), q)
				check("a query", a, err)
			}
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			for u, err := range c.Stream(ctx, api.StreamQuery{Query: q}) {
				if time.Since(began) > time.Second {
					check("a stream", u.Answer, err)
				}
			}
			time.Sleep(time.Second) // for the servers to end
		})
	}
}
