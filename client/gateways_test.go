package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
)

// byPort hangs on the ports that begin with 9, once it has read any body. The others answer at once.
type byPort struct{ bodies *[]string }

func (s byPort) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Body != nil {
		if body, _ := io.ReadAll(r.Body); len(body) > 0 {
			*s.bodies = append(*s.bodies, r.URL.Port())
		}
	}
	if strings.HasPrefix(r.URL.Port(), "9") {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader([]byte(`{"control":1}`)))}, nil
}

var hungServers = []string{"http://127.0.0.1:91", "http://127.0.0.1:92", "http://127.0.0.1:93", "http://127.0.0.1:94"}

func clientByPort(t *testing.T, config Config) (_ *Client, bodies *[]string) {
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	bodies = new([]string)
	c.credentials.get().calls = &http.Client{Transport: byPort{bodies}}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for its checks to end
	return c, bodies
}

func TestAStatusComesSoonThoughEveryGatewayHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := clientByPort(t, Config{Servers: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}, Gateways: hungServers})
		for range 5 {
			began := time.Now()
			if status, err := c.Status(t.Context()); err != nil || status.Control != 1 || time.Since(began) > 3*defaultPatience {
				t.Errorf("after %v it has %+v: %v", time.Since(began), status, err)
			}
		}
	})
}

func TestForwardWaitsOnceForServersThatAllHangAndGivesAChangeToOne(t *testing.T) {
	for _, change := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, bodies := clientByPort(t, Config{Servers: append(hungServers[:4:4], "http://127.0.0.1:1")})
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/notes", nil)
			began := time.Now()
			resp, err := c.Forward(request, []byte("{}"), change)
			if err == nil {
				defer resp.Body.Close()
			}
			if change && (!errors.Is(err, ErrMayHaveActed) || len(*bodies) != 1) || !change && err != nil || time.Since(began) > 2*checkPatience {
				t.Errorf("as a change (%v), after %v it has %v, and %v have had the body", change, time.Since(began), err, *bodies)
			}
		})
	}
}

// allOverloaded refuses every request for an overview, and counts them.
type allOverloaded struct {
	everywhere bool
	asked      atomic.Int64
}

func (s *allOverloaded) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/overview" {
		s.asked.Add(1)
	}
	body, err := json.Marshal(api.Problem{Type: api.OverloadProblem, Everywhere: s.everywhere})
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(bytes.NewReader(body))}, err
}

func TestHowManyOverloadedServersAreAskedForAWideRead(t *testing.T) {
	for _, tc := range []struct {
		everywhere, forwarded bool
		want                  int64
	}{{false, false, 4}, {false, true, 2}, {true, false, 1}, {true, true, 1}} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := clientByPort(t, Config{Servers: hungServers})
			servers := &allOverloaded{everywhere: tc.everywhere}
			c.credentials.get().calls = &http.Client{Transport: servers}
			var err error
			if tc.forwarded {
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/overview", nil)
				_, err = c.Forward(request, nil, false) //nolint:bodyclose // there is no response
			} else {
				_, err = c.Do(t.Context(), http.MethodGet, "/v1/overview", nil)
			}
			if !overloaded(err) || servers.asked.Load() != tc.want {
				t.Errorf("%+v: it has asked %d: %v", tc, servers.asked.Load(), err)
			}
		})
	}
}
