package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

// This is for the race detector, under which CI runs the tests that name a replica.
func TestAReplicaAnswersEveryReadingRouteAtOnceWhileItRuns(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	window := fmt.Sprintf("from=%v&to=%v", start.Stamp(), start.Add(2*time.Minute).Stamp())
	readings := "kind=pressure&" + window
	parameters := map[string]string{
		"/v1/readings": readings, "/v1/overview": readings, "/v1/series": readings, "/v1/peaks": readings, "/v1/proof": readings, "/v1/latest": "kind=pressure",
		"/v1/export/readings": readings, "/v1/export/records": window, "/v1/report": window, instrumentReadingsPath: window, "/v1/instruments/schedules": "names=west",
		"/v1/rules/trial": "rules=[]&" + window,
	}
	w.declareGauges()
	var asking sync.WaitGroup
	for _, r := range routes {
		// A stream has no end, and the others need something to have been kept or proven, or a store on a disk.
		if r.method != http.MethodGet || strings.HasPrefix(r.path, "/v1/kept") || strings.HasSuffix(r.path, "/stream") || r.path == "/v1/evidence" || r.path == "/v1/backup" {
			continue
		}
		for _, control := range []int{0, 2, 2} {
			asking.Go(func() {
				// A busy machine may be refused as overloaded, for a while.
				for answered := 0; answered < 3; time.Sleep(10 * time.Millisecond) {
					switch resp, body := w.requestAt(control, r.method, r.path+"?"+parameters[r.path], operatorToken, ""); resp.StatusCode {
					case http.StatusOK:
						answered++
					case http.StatusServiceUnavailable, http.StatusTooManyRequests:
					default:
						t.Errorf("%s: %s %s", r.path, resp.Status, body)
						return
					}
				}
			})
		}
	}
	asking.Wait()
}

// A request takes many locks, which hide from the race detector that one is missing. So this asks the process itself.
func TestAReplicaListsItsSilentSensorsWhileItRuns(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	home, _ := w.plan.Home(deadSensor)
	now := w.now()
	for range 50 {
		time.Sleep(5 * time.Millisecond)
		if silent := w.controls[2].Maintenance(now, home); len(silent) != 1 || silent[0].Sensor != deadSensor {
			t.Fatalf("silent: %+v", silent)
		}
	}
}
