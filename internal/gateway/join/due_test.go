package join

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
)

func (s *shards) joinWhenDue(limit int) (*api.Answer, error) {
	q, err := query.Resolve(s.plan, api.Query{Kind: "pressure", Last: time.Minute}, now, now.Add(-s.plan.Lag))
	if err != nil {
		panic(err)
	}
	a, j := new(api.Answer), Joiner{Front: s, Plan: s.plan, Places: new(Places), Due: now.Add(time.Second)}
	return a, j.Answer(q, Limits{Answer: limit, Replies: limit}, a, nil)
}

func TestNoShardsTroubleRefusesAnAnswerThatIsDue(t *testing.T) {
	for name, failure := range map[string]gateway.Reply{
		"overloaded":          {Outcome: gateway.Refused, Problem: &api.Problem{Type: api.OverloadProblem, Status: http.StatusServiceUnavailable}},
		"late and overloaded": {Outcome: gateway.Late, Overloaded: true},
		"too much to list":    {Outcome: gateway.Refused, Problem: TooMany(1)},
		"out of reach":        {},
	} {
		s := newShards(4)
		s.failures = map[int]gateway.Reply{0: failure, 1: failure, 3: failure}
		a, err := s.joinWhenDue(1 << 20)
		if err != nil || !query.Unanswered(a.Subregions[0]) || a.Subregions[4].Label != api.Complete || !query.Unanswered(a.Subregions[7]) {
			t.Errorf("%s: got %+v, %v", name, a, err)
		}
	}
}

func TestGapsBeyondTheLimitOfAnAnswerThatIsDueCostOnlyTheirShard(t *testing.T) {
	s := newShards(4)
	s.parts = func(shard int, a *api.Answer, _ *excerpt.List) {
		if shard == 1 || shard == 2 {
			a.Unlisted.Sheeted = []api.SheetedPart{{Gaps: 60}}
		}
	}
	a, err := s.joinWhenDue(100)
	if err != nil || a.Subregions[2].Label != api.Complete || !strings.HasSuffix(a.Subregions[4].Reason, tooMuch) || a.Subregions[6].Label != api.Complete {
		t.Errorf("got %+v, %v", a, err)
	}
}
