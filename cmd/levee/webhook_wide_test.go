package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"example.com/levee/api"
)

// outageReceiver is a webhook's receiver that keeps which subregions it has been told are out, and its largest post.
type outageReceiver struct {
	mu      sync.Mutex
	out     map[int]bool
	largest int
}

func (r *outageReceiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	var n api.Notice
	body, err := io.ReadAll(request.Body)
	if err != nil || json.Unmarshal(body, &n) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.largest = max(r.largest, len(body)); n.Alarm.Closed == nil {
		for _, s := range n.Alarm.Subregions {
			r.out[s] = true
		}
	}
}

func (r *outageReceiver) state() (subregions, largest int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.out), r.largest
}

// No storage machine is started, which makes 16 full shards cheap. Release 0.6.0 posted this as one event of 119 KB, which receivers refuse.
func TestAnOutageOf3200SubregionsIsToldWholeInEventsOfUnder20KB(t *testing.T) {
	t.Parallel()
	const subregions, mostBytes = 3200, 20_000
	told := &outageReceiver{out: map[int]bool{}}
	receiver := httptest.NewServer(told)
	t.Cleanup(receiver.Close)

	dir, hosts := t.TempDir(), filepath.Join(t.TempDir(), "hosts")
	list := fmt.Appendf(nil, "hq 127.0.0.1:%[1]d control\ns1 127.0.1.1:%[1]d storage\ns2 127.0.1.2:%[1]d storage\ns3 127.0.1.3:%[1]d storage\nfield 127.0.2.1:%[1]d radio,sensors\n", freePorts(t, 100))
	if err := os.WriteFile(hosts, list, 0o600); err != nil {
		t.Fatal(err)
	}
	levee(t, 0, "init", "calm", "--subregions", fmt.Sprint(subregions), "--set", "layout=small", "--set", "replicas=1", "--set", "deployment.webhook="+receiver.URL,
		"--hosts", hosts, "--dir", dir, "--start-in", "1s", "--shares=false")
	levee(t, 0, "init", "--host", "hq", "--dir", dir)
	begin(t, "up", "--host", "hq", "--dir", filepath.Join(dir, "hosts", "hq"))

	eventually(t, "posts that name every subregion", func() bool { out, _ := told.state(); return out == subregions })
	_, largest := told.state()
	if t.Logf("the largest event has %d bytes", largest); largest >= mostBytes {
		t.Error("receivers may refuse that")
	}
}
