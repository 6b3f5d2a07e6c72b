package httpapi

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/proof"
)

func TestAWindowBeforeTheNetworkBegan(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	const year = 365 * 24 * time.Hour
	mistyped := alarming(0, 0)
	mistyped.From, mistyped.To = start.Add(-year).Stamp(), start.Add(time.Hour-year).Stamp()
	young := api.Query{Kind: "moisture", Subregions: []int{0}, Last: time.Hour}
	for label, q := range map[api.Label]api.Query{api.Unavailable: mistyped, api.Complete: young} {
		a := must(w.client(0).Query(t.Context(), q))
		if a.Label != label || a.Started != start.Stamp() || a.Caveat() == "" {
			t.Errorf("%v: %s since %v, %+v", q.Values(), a.Label, a.Started, a.Subregions)
		}
		if v, err := proof.Verify(must(w.client(0).Proof(t.Context(), q)).Body, publicKey, &authority); err != nil || v.Label != label {
			t.Errorf("%v: the proof gives %+v, %v", q.Values(), v, err)
		}
	}
}

func TestBoundsThatNoReadingCanMeetAreRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, bounds := range []string{"above=80000", "below=-5000", "above=80&below=80.1", "min=80.05&max=80.05", "above=3276.7"} {
		for _, path := range []string{"/v1/readings", "/v1/overview", "/v1/proof"} {
			resp, body := w.request("GET", path+"?kind=pressure&last=1m&"+bounds, viewerToken, "")
			if resp.StatusCode != http.StatusBadRequest || !strings.Contains(body, "no reading can be") {
				t.Errorf("%s with %s: %s %.200s", path, bounds, resp.Status, body)
			}
		}
	}
}
