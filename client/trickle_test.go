package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
)

// narrow is servers that take so long over each of an answer's 20 kilobytes.
type narrow struct {
	each  map[string]time.Duration
	asked *atomic.Int64
}

func (n narrow) RoundTrip(r *http.Request) (*http.Response, error) {
	n.asked.Add(1)
	body, w := io.Pipe()
	go func() {
		for i := 0; i < 20 && r.Context().Err() == nil; i++ {
			time.Sleep(n.each[r.URL.Host])
			_, _ = w.Write(make([]byte, 1000))
		}
		w.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{api.LabelHeader: {"complete"}}, Body: body}, nil
}

func TestAQueryLeavesAServerWhoseAnswersHaveBegunToTrickle(t *testing.T) {
	const slow = 100 * time.Millisecond
	for name, tc := range map[string]struct {
		each  map[string]time.Duration
		asked int64
		took  time.Duration
	}{
		"its site's link is narrow":   {map[string]time.Duration{"first": slow}, 4, defaultPatience * 2 / 5},
		"the client's link is narrow": {map[string]time.Duration{"first": slow, "second": slow}, 4, 60 * slow},
		"no link is":                  {nil, 3, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{Servers: []string{"http://first", "http://second"}})
			if err != nil {
				t.Fatal(err)
			}
			query := func(servers narrow) {
				c.credentials.get().calls.Transport = servers
				if reply, err := c.Export(t.Context(), api.Query{Kind: "pressure"}, "json"); err != nil || len(reply.Body) != 20000 {
					t.Fatalf("%s: %v", name, err)
				}
			}
			query(narrow{asked: new(atomic.Int64)})
			servers, began := narrow{tc.each, new(atomic.Int64)}, time.Now()
			for range 3 {
				query(servers)
			}
			if servers.asked.Load() != tc.asked || time.Since(began) != tc.took {
				t.Errorf("%s: three queries took %d requests and %v", name, servers.asked.Load(), time.Since(began))
			}
			time.Sleep(slow)
		})
	}
}

// A short answer may trickle in before the next server has begun its own.
func TestOneAnswerThatIsNotOvertakenDoesNotMakeATrickleUsual(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{patience: defaultPatience}
		trickles := func(each time.Duration) bool {
			resp, _ := narrow{map[string]time.Duration{"first": each}, new(atomic.Int64)}.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://first", http.NoBody))
			defer resp.Body.Close()
			p := newProgress()
			_, _ = io.Copy(io.Discard, c.timeBody(resp.Body, p))
			return len(p.trickles) > 0
		}
		if trickles(0) || !trickles(time.Second) || !trickles(time.Second) {
			t.Error("only the two slow answers should ask another server")
		}
	})
}
