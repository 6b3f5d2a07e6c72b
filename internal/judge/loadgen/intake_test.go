package loadgen

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/world/scenario"
)

// Nothing is recorded until every query has been sent and answered. The first reply is cut short.
func TestQueriesDoNotWaitForTheRecorders(t *testing.T) {
	want := sample[0].Exchange
	body, _ := json.Marshal(want.Answer)
	var served atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.LabelHeader, want.Headers.Label)
		w.Header().Set(api.WatermarkHeader, want.Headers.Watermark)
		if served.Add(1) == 1 {
			_, _ = w.Write(body[:len(body)-1])
		} else {
			_, _ = w.Write(body)
		}
	}))
	defer server.Close()
	c, err := newClients(Options{Config: client.Config{Servers: []string{server.URL}}})
	r := &runner{clients: c, Options: Options{Dir: t.TempDir(), For: 100 * time.Millisecond}, header: Header{Subregions: 4, Period: time.Second}}
	if err != nil || os.Mkdir(filepath.Join(r.Dir, Folder), 0o700) != nil {
		t.Fatal(err)
	}
	defer c.close()
	arrivals := make(chan arrival, mostUnrecorded)
	r.send(t.Context(), NewGenerator(scenario.DefaultMix(), 4, 1), arrivals)
	close(arrivals)
	answered := now()
	if err := r.record("all", arrivals); err != nil || r.unrecordedBytes.Load() != 0 {
		t.Fatalf("%v, with %d bytes left", err, r.unrecordedBytes.Load())
	}
	data, _ := os.ReadFile(filepath.Join(r.Dir, Folder, "all"))
	entries, err := replay(data)
	unreadable := 0
	for _, e := range entries {
		if x := e.Exchange; x.Answer == nil && strings.Contains(x.Error, "not Levee's JSON") {
			unreadable++
		} else if x.Received > answered || !reflect.DeepEqual(x.Answer, want.Answer) || *x.Headers != *want.Headers {
			t.Fatalf("%+v", x)
		}
	}
	if err != nil || unreadable != 1 || len(entries) < 10 || int64(len(entries)) != served.Load() {
		t.Errorf("%d of %d are recorded, %d as unreadable; %v", len(entries), served.Load(), unreadable, err)
	}
}
