package join

import (
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

const start, now = roster.Time(1000 * time.Hour), roster.Time(1001 * time.Hour)

// shards is a Front whose shards have two subregions each, and reply at once.
type shards struct {
	plan *roster.Plan
	// parts, if set, adds to a shard's answer. failures has the replies of those that give none.
	parts        func(shard int, a *api.Answer, rows *excerpt.List)
	failures     map[int]gateway.Reply
	offers       map[int]roster.Time
	offeredAhead roster.Time
	// subregions is what the shards' plan has, and rounds the kind of each request so far.
	subregions int
	rounds     []string
}

func newShards(count int) *shards {
	config := roster.DefaultConfig(start, 2*count)
	config.ShardSize = 2
	plan, err := roster.NewPlan(config)
	if err != nil {
		panic(err)
	}
	return &shards{plan: plan, subregions: 2 * count}
}

func (s *shards) Now() roster.Time                             { return now }
func (s *shards) Unchecked(roster.Time) roster.Time            { return 0 }
func (s *shards) Offer([]int) roster.Time                      { return s.offeredAhead }
func (s *shards) ShortOfCPU() bool                             { return false }
func (s *shards) Hold(*api.Answer, *excerpt.List, int64) error { return nil }

func (s *shards) Ask(r *gateway.Request) (*gateway.Result, error) {
	s.rounds = append(s.rounds, r.Kind)
	result := &gateway.Result{Request: r}
	for _, share := range r.Shares {
		reply, fails := s.failures[share.Shard]
		if !fails {
			reply = gateway.Reply{Outcome: gateway.Answered, Head: message.Head{Subregions: s.subregions}, Body: s.answer(r.Kind, share)}
		}
		result.Replies = append(result.Replies, reply)
	}
	return result, nil
}

func (s *shards) answer(kind string, share gateway.Share) []byte {
	if kind == OfferKind {
		return codec.Encode(s.offers[share.Shard])
	}
	var q Share
	if err := codec.Decode(share.Body, &q); err != nil {
		panic(err)
	}
	q.Settle(func(*query.Query) roster.Time { return s.offers[share.Shard] })
	a, rows := q.EmptyAnswer(), new(excerpt.List)
	for _, n := range q.Subregions {
		a.Subregions = append(a.Subregions, api.Part{Subregion: n, Label: api.Complete})
	}
	if s.parts != nil {
		s.parts(share.Shard, a, rows)
	}
	return AppendPacked(nil, a, rows)
}

func (s *shards) join(rows *excerpt.List, subregions ...int) (*api.Answer, error) {
	q, err := query.Resolve(s.plan, api.Query{Kind: "pressure", Last: time.Minute, Subregions: subregions}, now, now.Add(-s.plan.Lag))
	if err != nil {
		panic(err)
	}
	a, j := new(api.Answer), Joiner{Front: s, Plan: s.plan, Places: new(Places)}
	return a, j.Answer(q, Limits{Answer: 1 << 20, Replies: 1 << 20}, a, rows)
}

func TestWhichFailuresOfAShardCostOnlyItsOwnParts(t *testing.T) {
	refused := func(status int, detail string) gateway.Reply {
		return gateway.Reply{Outcome: gateway.Refused, Problem: problem(status, "%s", detail)}
	}
	overloaded := refused(http.StatusServiceUnavailable, "busy")
	overloaded.Problem.Type = api.OverloadProblem
	for name, tc := range map[string]struct {
		shards   int
		failures map[int]gateway.Reply
		// reason is how that of the unavailable parts ends. Without one the request fails.
		reason string
	}{
		"out of reach":             {2, map[int]gateway.Reply{1: {}}, "answered"},
		"late":                     {2, map[int]gateway.Reply{1: {Outcome: gateway.Late}}, "answered"},
		"catching up":              {2, map[int]gateway.Reply{1: refused(http.StatusServiceUnavailable, "not yet")}, "not yet"},
		"a bad query":              {2, map[int]gateway.Reply{1: refused(http.StatusBadRequest, "too much")}, ""},
		"overloaded":               {2, map[int]gateway.Reply{1: overloaded}, ""},
		"late and overloaded":      {2, map[int]gateway.Reply{1: {Outcome: gateway.Late, Overloaded: true}}, ""},
		"one of four overloaded":   {4, map[int]gateway.Reply{1: overloaded}, "too much to do"},
		"three of seven":           {7, map[int]gateway.Reply{1: overloaded, 3: overloaded, 5: overloaded}, "too much to do"},
		"one of three overloaded":  {3, map[int]gateway.Reply{1: overloaded}, ""},
		"two of four overloaded":   {4, map[int]gateway.Reply{1: overloaded, 2: overloaded}, ""},
		"another says that it is":  {4, map[int]gateway.Reply{1: overloaded, 2: {Overloaded: true}}, ""},
		"about other subregions":   {2, map[int]gateway.Reply{1: {Outcome: gateway.Answered, Body: AppendPacked(nil, &api.Answer{Label: api.Complete}, nil)}}, "answered"},
		"a reply that is not read": {2, map[int]gateway.Reply{1: {Outcome: gateway.Answered, Body: []byte{1}}}, ""},
	} {
		s := newShards(tc.shards)
		s.failures = tc.failures
		a, err := s.join(nil)
		if tc.reason == "" && err == nil ||
			tc.reason != "" && (err != nil || a.Label != api.Unavailable || a.Subregions[1].Label != api.Complete || !strings.HasSuffix(a.Subregions[2].Reason, tc.reason)) {
			t.Errorf("%s: got %+v, %v", name, a, err)
		}
	}
}

func TestOnlyTheShardsOwnOverloadIsSaidToBeEverywhere(t *testing.T) {
	for _, theirs := range []bool{false, true} {
		late := gateway.Reply{Outcome: gateway.Late, Overloaded: theirs}
		_, err := Failure(&gateway.Result{Replies: slices.Repeat([]gateway.Reply{late}, 4)}, &late, true)
		if p, refused := errors.AsType[*api.Problem](err); !refused || p.Everywhere != theirs {
			t.Errorf("with the shards overloaded (%v), it gives %#v", theirs, err)
		}
	}
}

func TestOnlyALateReplyIsPutDownToTheAskersOwnShortageOfCPU(t *testing.T) {
	for outcome, want := range map[gateway.Outcome]bool{gateway.Late: true, gateway.Unreached: false} {
		if got := Overload(&gateway.Reply{Outcome: outcome}, true); (got != nil) != want {
			t.Errorf("the outcome %d gives %v", outcome, got)
		}
	}
}

func TestHowManyRoundsAQueryTakesAndWhichWatermarkItGets(t *testing.T) {
	s := newShards(4)
	earliest := now.Add(-s.plan.Lag)
	s.offers = map[int]roster.Time{0: now.Add(-2 * time.Second), 1: now.Add(-3 * time.Second), 2: now.Add(time.Second), 3: now}
	check := func(name string, last int, want roster.Time, rounds ...string) {
		s.rounds = nil
		if a, err := s.join(nil, api.Span(0, last)...); err != nil || a.Watermark != want.Stamp() || !slices.Equal(s.rounds, rounds) {
			t.Errorf("%s: the watermark is %v after %v, %v", name, a.Watermark, s.rounds, err)
		}
	}
	check("one shard", 1, s.offers[0], AnswerKind)
	check("three", 5, s.offers[1], OfferKind, AnswerKind)
	check("four that have offered none", 7, earliest, AnswerKind)
	s.offeredAhead = now.Add(-7 * time.Second)
	check("four", 7, s.offeredAhead, AnswerKind)
	s.parts = func(_ int, a *api.Answer, _ *excerpt.List) {
		if at := now.Add(-5 * time.Second).Stamp(); a.Watermark > at {
			a.Gaps = append(a.Gaps, api.Gap{Subregion: a.Subregions[0].Subregion, From: at, To: at})
		}
	}
	check("a gap that is not yet overdue", 3, earliest, OfferKind, AnswerKind, AnswerKind)
	s.parts, s.failures = nil, map[int]gateway.Reply{1: {}}
	check("a shard that makes no offer", 3, s.offeredAhead, OfferKind, AnswerKind)
}

func TestAQueryAboutAllSubregionsIsRefusedOnceTheNetworkHasMore(t *testing.T) {
	s := newShards(2)
	s.subregions++
	_, err := s.join(nil)
	if p, _ := errors.AsType[*api.Problem](err); p == nil || !p.Temporary() {
		t.Errorf("about all: %v", err)
	}
	if _, err := s.join(nil, 0, 1, 2, 3); err != nil {
		t.Errorf("about those that it names: %v", err)
	}
}

func TestRowsKeepTheirOrderHoweverTheyTravel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newShards(4)
		want := []api.Reading{}
		s.parts = func(shard int, a *api.Answer, rows *excerpt.List) {
			onList := rapid.IntRange(0, 2).Draw(t, "the first part on the list")
			for i, part := range a.Subregions {
				run := excerpt.Run{Places: excerpt.PlacesOf(s.plan, part.Subregion), Rows: rapid.SliceOf(rapid.Make[excerpt.Row]()).Draw(t, "rows")}
				for _, r := range run.Rows {
					want = append(want, run.Reading(r))
					if i < onList {
						a.Readings = append(a.Readings, run.Reading(r))
					}
				}
				if i >= onList {
					rows.Add(run, roster.Range{Min: -1 << 15, Max: 1<<15 - 1})
				}
			}
		}
		var rows *excerpt.List
		if rapid.Bool().Draw(t, "the caller takes a list") {
			rows = new(excerpt.List)
		}
		a, err := s.join(rows)
		if rows.MoveTo(a); err != nil || !reflect.DeepEqual(a.Readings, want) {
			t.Fatalf("got %v, %v\nnot %v", a.Readings, err, want)
		}
	})
}

func TestGapsInSheetsCountAgainstAnAnswersLimit(t *testing.T) {
	for each, refused := range map[int]bool{1 << 19: false, 1<<19 + 1: true} {
		s := newShards(2)
		s.parts = func(_ int, a *api.Answer, _ *excerpt.List) { a.Unlisted.Sheeted = []api.SheetedPart{{Gaps: each}} }
		_, err := s.join(nil)
		if p, isProblem := errors.AsType[*api.Problem](err); refused != (isProblem && p.Type == api.TooManyProblem) {
			t.Errorf("with %d gaps in each shard: %v", each, err)
		}
	}
}
