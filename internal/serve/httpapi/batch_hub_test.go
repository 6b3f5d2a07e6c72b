package httpapi

import (
	"net/http"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/serve/admit"
)

func TestTheHubPassesOnADegradedReplyThatNobodyCouldBetter(t *testing.T) {
	t.Parallel()
	w := newTapped(t, 4)
	w.meet()
	w.dead[6].Store(true)
	w.dead[7].Store(true)
	w.eventually("the last shard marks its replies", func() bool {
		resp, _ := w.requestAt(3, http.MethodGet, "/v1/readings?"+alarming(6, 7).Values().Encode(), operatorToken, "")
		return resp.Header.Get(api.DegradedHeader) != ""
	})
	s := w.servers[1]
	queries := []batched{{shardQuery: shardQuery{must(s.resolve(alarming(0, 7))), maxEntries}}}
	if _, err := s.askHub(t.Context(), 0, lane{subregions: "0-7"}, queries); err != nil {
		t.Errorf("the process must ask every shard again: %v", err)
	}
}

func TestAGreedyClientsRefusalReachesNoOtherWithTheSameQuery(t *testing.T) {
	t.Parallel()
	w := newWorldOf(t, 4, settled)
	s, other := w.servers[0], w.servers[3]
	other.gate = gateOf(64, plenty)
	for err := error(nil); err == nil; {
		_, err = other.gate.Enter(admit.Client{Name: shardPrefix + shardAnswer.name + " greedy"})
	}
	q := shardQuery{must(s.resolve(alarming(6, 7))), maxEntries}
	ask := func(clients ...string) error {
		var riders []rider
		for _, name := range clients {
			riders = append(riders, newRider(batched{shardQuery: q, Client: name}))
		}
		return s.runBatch(t.Context(), lane{subregions: "6-7"}, riders)[len(riders)-1].shares[0].err
	}
	if alone, beside := ask("greedy"), ask("greedy", "modest"); statusOf(alone) != http.StatusTooManyRequests || beside != nil {
		t.Errorf("the greedy client gets %v, and one beside it %v", alone, beside)
	}
}
