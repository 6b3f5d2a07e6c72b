package httpapi

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/proof"
)

func TestTotalsCountEachSlotOnceWhileAShardIsCutOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.runFor(settled)
	w.cut[2].Store(true)
	w.cut[3].Store(true)
	w.runFor(5 * time.Minute)
	w.keepRunning()
	q := alarming(3, 4)
	q.To = w.now().Add(-2 * w.plan.Lag).Stamp()
	slots := 0
	for _, s := range q.Subregions {
		for _, id := range w.plan.Members(s)[:w.plan.Sensors[s]] {
			if w.plan.Kind(id) == roster.Pressure {
				slots += int(w.plan.LastDue(id, roster.TimeOf(q.To.UTC()))) + 1
			}
		}
	}
	// The shard that is cut off cannot tell that the sensors of subregion 5 have stayed away.
	q.Sensors = api.SensorSet{{int(w.plan.Members(3)[0]), int(w.plan.Members(4)[39])}}
	a := must(w.client(0).Query(t.Context(), q))
	if parts := a.Subregions[0].Expected + a.Subregions[1].Expected; a.Totals.Expected != slots || parts != slots {
		t.Errorf("there are %d slots, the parts have %d, and the totals are %+v", slots, parts, a.Totals)
	}
	alone := q
	alone.Subregions = q.Subregions[1:]
	if part := must(w.client(0).Query(t.Context(), alone)).Subregions[0]; part.Silent <= a.Subregions[1].Silent {
		t.Errorf("by itself, the shard that is cut off has no slot as silent that the other has read: %+v", part)
	}
	text := must(w.client(0).Proof(t.Context(), q)).Body
	var signed api.Answer
	if _, err := proof.Verify(text, publicKey, &authority); err != nil || json.Unmarshal(text, &signed) != nil || signed.Totals != a.Totals {
		t.Errorf("the proof has %+v: %v", signed.Totals, err)
	}
	if _, body := w.request(http.MethodGet, "/v1/readings?format=arrow&"+q.Values().Encode(), viewerToken, ""); strings.Contains(body, `"counted"`) {
		t.Error("a client is sent what the parts have counted")
	}
}
