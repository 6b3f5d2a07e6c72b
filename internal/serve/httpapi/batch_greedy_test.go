package httpapi

import (
	"net/http"
	"testing"

	"example.com/levee/internal/serve/admit"
)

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
