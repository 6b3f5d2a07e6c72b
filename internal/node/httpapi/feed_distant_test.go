package httpapi

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAStreamsRoundMayWaitForAnotherShardsDistantNode(t *testing.T) {
	t.Parallel()
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(api.RoundTripHeader, "1000") }))
	defer other.Close()
	w := newWorld(t, 0, func(o *Options) { o.Controls = slices.Repeat([]string{other.URL}, 4) })
	s := w.servers[0]
	must(s.peers.clients().byShard[1].post(t.Context(), "/shard/answers", nil))

	// A round may take as long as a query waits for that shard.
	longest := s.peers.patience + storageTrips*time.Second - w.plan.Deadline
	f := &feed{feeds: s.feeds}
	for _, c := range []struct {
		subregion int
		beyond    time.Duration
		fresh     bool
	}{{subregions - 1, longest, true}, {subregions - 1, longest + time.Second, false}, {0, 2 * time.Second, false}} {
		a := &api.Answer{To: s.Now().Add(-w.plan.Deadline - c.beyond).Stamp(), Subregions: []api.Part{{Subregion: c.subregion}}}
		if err := f.checkFresh(a); (err == nil) != c.fresh {
			t.Errorf("an answer about subregion %d that took %v beyond the deadline: %v", c.subregion, c.beyond, err)
		}
	}
}
