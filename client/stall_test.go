package client

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
)

// delayed is servers that take so long over each query, by host and then by the query's kind.
type delayed map[string]map[string]time.Duration

func (d delayed) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-time.After(d[r.URL.Host][r.URL.Query().Get("kind")]):
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{api.LabelHeader: {"complete"}}, Body: io.NopCloser(strings.NewReader(r.URL.Host))}, nil
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	}
}

func TestAQueryLeavesEarlyOnlyAServerThatAnswersNobody(t *testing.T) {
	const ms = time.Millisecond
	for name, tc := range map[string]struct {
		// The first server takes usual for a query before this one, or alongside it.
		before, alongside bool
		usual             time.Duration
		from              string
	}{
		"it has stalled":         {before: true, usual: 5 * ms, from: "second"},
		"it answers others":      {before: true, alongside: true, usual: 5 * ms, from: "first"},
		"it is far away":         {before: true, usual: 250 * ms, from: "first"},
		"nothing is known of it": {from: "first"},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{Servers: []string{"http://first", "http://second"}})
			if err != nil {
				t.Fatal(err)
			}
			c.credentials.get().calls.Transport = delayed{"first": {"moisture": tc.usual, "pressure": 400 * ms}}
			usual := func() { _, _ = c.Export(t.Context(), api.Query{Kind: "moisture"}, "json") }
			if tc.before {
				usual()
			}
			if tc.alongside {
				time.AfterFunc(50*ms, usual)
			}
			if reply, err := c.Export(t.Context(), api.Query{Kind: "pressure"}, "json"); err != nil || string(reply.Body) != tc.from {
				t.Errorf("%s: got %+v, %v", name, reply, err)
			}
		})
	}
}
