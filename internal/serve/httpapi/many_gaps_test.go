package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/known"
)

// Only subregion 6 has these sensors, and its shard's share of the limit is one seventh.
func TestOneShardMayHaveAllOfAnAnswersEntries(t *testing.T) {
	t.Parallel()
	w, q := newWorldOf(t, 4, settled), alarming(0, 6)
	q.Above = nil
	for _, s := range []*Server{w.servers[0], w.servers[3]} {
		entries := func() (int, error) {
			resolved := must(s.resolve(q))
			resolved.Filter.Sensors = api.SensorSet{{deadSensor - 10, deadSensor + 10}}
			a, err := s.answer(callWith(t.Context(), plenty), resolved)
			if err != nil {
				return 0, err
			}
			return len(a.Readings) + len(a.Gaps), nil
		}
		s.maxEntries = must(entries())
		if got, err := entries(); got != s.maxEntries || got < 10 {
			t.Errorf("with room for its %d entries, control %d gave %d, %v", s.maxEntries, s.Index, got, err)
		}
		s.maxEntries--
		if _, err := entries(); statusOf(err) != http.StatusBadRequest {
			t.Errorf("with room for one fewer, control %d gave %v", s.Index, err)
		}
	}
}

// The limit is lowered from a million.
func TestKnownIssueAnAnswerWithTooManyGapsIsRefused(t *testing.T) {
	t.Parallel()
	w, found := inPieces(t), ""
	w.servers[0].maxEntries = len(must(w.client(1).Query(t.Context(), alarming(0, 7))).Gaps) - 1
	switch resp, body := w.request("GET", "/v1/readings?"+alarming(0, 7).Values().Encode(), viewerToken, ""); {
	case resp.StatusCode == http.StatusBadRequest && strings.Contains(body, api.TooManyProblem):
		found = body
	case resp.StatusCode != http.StatusOK:
		t.Errorf("%s: %s", resp.Status, body)
	}
	known.Issue(t, found)
}

func TestShardsMaySendNoMoreAtOnceThanAnAnswerCanKeep(t *testing.T) {
	t.Parallel()
	s := newWorldOf(t, 4, settled).servers[0]
	q, total := must(s.resolve(alarming(0, 7))), 0
	for _, sh := range query.Split(s.Plan, q.Subregions) {
		total += s.shareOf(q, sh.Subregions, s.maxEntries).MaxEntries
	}
	if total > s.maxEntries {
		t.Errorf("the shards may send %d entries before any is charged, for an answer of at most %d", total, s.maxEntries)
	}
}
