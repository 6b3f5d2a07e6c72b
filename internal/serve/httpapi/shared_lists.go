package httpapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/convoy"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/serve/admit"
)

// sharedLists are the rounds of the shards that every console needs each second.
type sharedLists struct {
	alarms                listLanes[[]alarmsPage]
	actions               listLanes[[]actionsPage]
	surveys, briefSurveys listLanes[survey]
	// mostWait, which tests set, stands for a round's longest wait.
	mostWait time.Duration
}

// lane says which lists may share a round.
type lane struct {
	question string
	duty     bool
}

// A round waits for the one before it for up to waitPerShard for each of its shards, since that is what it saves, and never over longestWait.
const waitPerShard, longestWait = 2 * time.Millisecond, 50 * time.Millisecond

type listLanes[Out any] = convoy.Lanes[lane, func(*call) Out, Out]

// together has requests about the same subregions that wait together share one call of ask, made after the last of them arrived.
func together[Out any](ctx context.Context, s *Server, lanes *listLanes[Out], who admit.Client, subregions api.Subregions, ask func(*call) Out) (Out, error) {
	return togetherFor(ctx, s, lanes, who, subregions.String(), subregions, ask)
}

// togetherFor is together for requests that must also have the same question.
func togetherFor[Out any](ctx context.Context, s *Server, lanes *listLanes[Out], who admit.Client, question string, subregions []int, ask func(*call) Out) (none Out, _ error) {
	if len(subregions) == 0 || s.ownsAll(subregions) {
		return ask(errand(ctx, who)), nil
	}
	mostWait := cmp.Or(s.lists.mostWait, min(longestWait, waitPerShard*time.Duration(len(query.Split(s.Plan, subregions)))))
	outs, err := lanes.Join(ctx, lane{question: question, duty: who.Duty}, mostWait, ask)
	if err != nil {
		return none, err
	}
	return outs[0], nil
}

func askOnce[Out any](ctx context.Context, way lane, asks []func(*call) Out) []Out {
	return slices.Repeat([]Out{asks[0](errand(ctx, admit.Client{Name: message.SeveralClients, Duty: way.duty}))}, len(asks))
}
