package httpapi

import (
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

func TestMetricsShowEachNodesBackhaulAndTroubles(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.step(0) // a process takes nothing until it has heard of revisions
	for subregion, v := range []api.Vitals{{BackhaulSent: 700, BackhaulReceived: 300}, {BackhaulSent: -1, Troubles: api.TroubleLog | api.TroubleNames}} {
		w.controls[0].Receive(w.now(), message.Addr{Role: message.Storage, Index: subregion}, &message.Message{Vitals: &v})
	}
	_, body := w.request("GET", "/metrics", viewerToken, "")
	for _, line := range []string{
		`# TYPE levee_backhaul_bytes_total counter`,
		`levee_backhaul_bytes_total{direction="sent",subregion="0"} 700`,
		`levee_backhaul_bytes_total{direction="received",subregion="0"} 300`,
		`levee_backhaul_bytes_total{direction="sent",subregion="1"} 0`,
		`levee_trouble{index="1",name="log",role="storage"} 1`,
		`levee_trouble{index="1",name="names",role="storage"} 1`,
	} {
		if !strings.Contains(body, line+"\n") {
			t.Errorf("no line %s", line)
		}
	}
}
