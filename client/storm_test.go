package client

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
)

// overTLS returns a client of one server, which calls accepted with each new connection, and closed as one ends.
func overTLS(t *testing.T, serve http.HandlerFunc, accepted, closed func()) *Client {
	t.Helper()
	s := httptest.NewUnstartedServer(serve)
	s.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		accepted()
		return ctx
	}
	s.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			closed()
		}
	}
	s.StartTLS()
	t.Cleanup(s.Close)
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.Certificate().Raw})
	c, err := New(Config{Servers: []string{s.URL}, CA: string(ca)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestARequestThatIsGivenUpKeepsItsConnection(t *testing.T) {
	t.Parallel()
	const requests = 20
	var made atomic.Int64
	arrived, answer := make(chan struct{}), make(chan struct{})
	c := overTLS(t, func(w http.ResponseWriter, _ *http.Request) {
		arrived <- struct{}{}
		<-answer
		_, _ = w.Write(make([]byte, 20_000))
	}, func() { made.Add(1) }, func() {})
	for range requests {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { <-arrived; cancel() }()
		if _, err := c.Do(ctx, http.MethodPost, "/shard/watermarks", []byte("{}")); err == nil {
			t.Error("it was answered")
		}
		for answer <- struct{}{}; c.order(nil)[0].open.Load() > 0; {
			time.Sleep(time.Millisecond)
		}
	}
	if made.Load() > requests/4 { // a loaded machine may cost one or two
		t.Errorf("%d requests made %d connections", requests, made.Load())
	}
}

func TestAnActionThatIsGivenUpIsNotSentLaterOverTLS(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	woken, bodies := make(chan struct{}), make(chan []byte, 1)
	c := overTLS(t, func(_ http.ResponseWriter, r *http.Request) {
		cancel()
		<-woken
		body, _ := io.ReadAll(r.Body)
		bodies <- body
	}, func() {}, func() {})
	_, _ = c.Do(ctx, http.MethodPost, "/v1/notes", []byte("{}"))
	close(woken)
	if body := <-bodies; len(body) > 0 {
		t.Errorf("the server got %s", body)
	}
}

func TestABurstDoesNotBeginAHandshakeForEachRequest(t *testing.T) {
	t.Parallel()
	const requests = 500
	var made atomic.Int64
	answer, accept := make(chan struct{}), make(chan struct{})
	// The server has one connection at a time. On a loaded machine net/http may close it, rather than wait to hear that its request was written.
	vacant := make(chan struct{}, requests+1)
	vacant <- struct{}{}
	c := overTLS(t, func(http.ResponseWriter, *http.Request) { <-answer }, func() {
		made.Add(1)
		select {
		case <-vacant:
		case <-accept:
		}
	}, func() { vacant <- struct{}{} })
	var calls sync.WaitGroup
	for range requests {
		calls.Go(func() {
			if _, err := c.Do(t.Context(), http.MethodGet, "/healthz", nil); err != nil {
				t.Error(err)
			}
		})
	}
	for c.order(nil)[0].open.Load() < requests && !t.Failed() {
		time.Sleep(time.Millisecond)
	}
	close(answer)
	calls.Wait() // one connection at a time has served them all
	close(accept)
	for before := int64(0); before < made.Load(); time.Sleep(300 * time.Millisecond) {
		before = made.Load()
	}
	if made.Load() > requests/2 {
		t.Errorf("%d requests made %d connections", requests, made.Load())
	}
}

// imitation is two shards of two servers, a to d, that count their queries. serve returns how long one takes, and its status.
type imitation struct {
	serve func(server byte) (time.Duration, int)
	asked [4]atomic.Int64
}

func (m *imitation) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/readyz" {
		m.asked[r.URL.Host[0]-'a'].Add(1)
	}
	takes, status := m.serve(r.URL.Host[0])
	select {
	case <-time.After(takes):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	header := http.Header{}
	if status == http.StatusOK {
		header.Set(api.LabelHeader, "complete")
	}
	body, _ := json.Marshal(api.Problem{Type: api.OverloadProblem})
	return &http.Response{StatusCode: status, Header: header, Body: io.NopCloser(strings.NewReader(string(body)))}, nil
}

func (m *imitation) client(t *testing.T) *Client {
	t.Helper()
	c, err := New(Config{Servers: []string{"http://a", "http://b", "http://c", "http://d"}, ShardSize: 10, Replicas: 2})
	if err != nil {
		t.Fatal(err)
	}
	c.credentials.get().calls.Transport = m
	t.Cleanup(func() { time.Sleep(checkPatience) }) // no health check may outlive the bubble
	return c
}

// steadily sends 100 queries a second, and returns each one's wait.
func steadily(t *testing.T, c *Client, queries int, subregions ...int) []time.Duration {
	t.Helper()
	waits := make([]time.Duration, queries)
	var calls sync.WaitGroup
	for i := range waits {
		calls.Go(func() {
			began := time.Now()
			_, _ = c.Export(t.Context(), api.Query{Subregions: subregions}, "json")
			waits[i] = time.Since(began)
		})
		time.Sleep(10 * time.Millisecond)
	}
	calls.Wait()
	time.Sleep(time.Second) // for the health checks
	return waits
}

func TestServersThatAreAllSlowAreNotAskedManyTimesOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queries = 3000
		m := &imitation{serve: func(byte) (time.Duration, int) { return 1500 * time.Millisecond, http.StatusOK }}
		steadily(t, m.client(t), queries, 3)
		if all := m.asked[0].Load() + m.asked[1].Load() + m.asked[2].Load() + m.asked[3].Load(); all > queries*6/5 {
			t.Errorf("%d queries made %d requests", queries, all)
		}
	})
}

func TestEveryQueryLeavesAServerThatHangsEvenAfterHedgesInVain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hangs := time.Now().Add(5 * time.Second)
		m := &imitation{serve: func(server byte) (time.Duration, int) {
			switch {
			case time.Now().Before(hangs):
				return 600 * time.Millisecond, http.StatusOK
			case server == 'a':
				return time.Hour, http.StatusOK
			}
			return 20 * time.Millisecond, http.StatusOK
		}}
		for i, wait := range steadily(t, m.client(t), 1000, 3) {
			if wait >= time.Second {
				t.Fatalf("query %d waited %v", i, wait)
			}
		}
	})
}

func TestAnOverloadedShardIsAskedThroughAnotherOnlyForAWiderQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &imitation{serve: func(server byte) (time.Duration, int) {
			if server < 'c' {
				return time.Millisecond, http.StatusTooManyRequests
			}
			return time.Millisecond, http.StatusOK
		}}
		c := m.client(t)
		if steadily(t, c, 300, 3); m.asked[0].Load() != 300 || m.asked[1].Load() != 300 || m.asked[2].Load()+m.asked[3].Load() > 0 {
			t.Errorf("the servers were asked %d, %d, %d and %d times", m.asked[0].Load(), m.asked[1].Load(), m.asked[2].Load(), m.asked[3].Load())
		}
		m.asked[2].Store(0)
		if steadily(t, m.client(t), 10, 3, 13); m.asked[2].Load() != 10 {
			t.Errorf("the other shard got %d of 10 wider queries", m.asked[2].Load())
		}
	})
}
