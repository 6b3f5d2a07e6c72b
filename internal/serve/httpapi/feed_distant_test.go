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

	// Only after a slow call may a round take as long as a query waits for that shard.
	longest := s.peers.patience + storageTrips*time.Second - w.plan.Deadline
	f, distant := &feed{feeds: s.feeds}, subregions-1
	for _, c := range []struct {
		subregion int
		beyond    time.Duration
		slow      bool
		fresh     bool
	}{
		{distant, 2 * time.Second, false, true}, {distant, 3 * time.Second, false, false}, {0, 2 * time.Second, false, false},
		{distant, longest, true, true}, {distant, longest + time.Second, true, false}, {0, 2 * time.Second, true, false},
	} {
		if shard, call := s.peers.clients().byShard[1], (&peerCall{giveUp: func(error) {}}); c.slow {
			shard.begin(call)
			shard.calls[call] = true
			shard.end(call)
		}
		a := &api.Answer{To: s.Now().Add(-w.plan.Deadline - c.beyond).Stamp(), Subregions: []api.Part{{Subregion: c.subregion}}}
		if err := f.checkFresh(a); (err == nil) != c.fresh {
			t.Errorf("an answer about subregion %d that took %v beyond the deadline: %v", c.subregion, c.beyond, err)
		}
	}
}
