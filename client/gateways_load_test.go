package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/levee/api"
	"example.com/levee/client"
)

// counted returns a server that refuses everything for overload, or else answers it, and counts the reads that it gets.
func counted(t *testing.T, reads *atomic.Int32, overloaded bool) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/") {
			reads.Add(1)
		}
		if overloaded {
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprintf(w, `{"type":%q}`, api.OverloadProblem)
		}
	}))
	t.Cleanup(s.Close)
	return s.URL
}

func TestAWideReadByItsPathGoesToTheGatewaysAndTwoOfThemAtMost(t *testing.T) {
	for overloaded, want := range map[bool]int32{false: 1, true: 2} {
		var atControl, atGateways atomic.Int32
		var config client.Config
		for range 4 {
			config.Servers = append(config.Servers, counted(t, &atControl, false))
			config.Gateways = append(config.Gateways, counted(t, &atGateways, overloaded))
		}
		c, err := client.New(config)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		_, err = c.Do(t.Context(), http.MethodGet, "/v1/overview?kind=pressure&last=2m", nil)
		if (err != nil) != overloaded || atGateways.Load() != want || atControl.Load() != 0 {
			t.Errorf("overloaded %v: %d gateways and %d control processes are asked: %v", overloaded, atGateways.Load(), atControl.Load(), err)
		}
	}
}
