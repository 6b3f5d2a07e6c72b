package httpapi

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/codec"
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
	w, total := newWorldOf(t, 4, settled), atomic.Int64{}
	for _, s := range w.servers {
		s.questions[join.AnswerKind] = func(s *Server, c *call, body []byte) ([]byte, error) {
			var share join.Share
			_ = codec.Decode(body, &share)
			total.Add(int64(share.MaxEntries))
			return answerShare(s, c, body)
		}
	}
	s := w.servers[0]
	must(s.answer(callWith(t.Context(), plenty), must(s.resolve(alarming(0, 7)))))
	if total := int(total.Load()); total == 0 || total > s.maxEntries {
		t.Errorf("the shards may send %d entries before any is charged, for an answer of at most %d", total, s.maxEntries)
	}
}
