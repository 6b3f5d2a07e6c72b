package httpapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/levee/internal/gateway/convoy"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/serve/admit"
)

// sharedLists are the rounds of the shards that every console needs each second.
type sharedLists struct {
	alarms, polledAlarms   listLanes[[]alarmsPage]
	actions                listLanes[[]actionsPage]
	surveys, polledSurveys listLanes[survey]
	lastSurvey             lastSurvey
	lastDoubts             lastDoubts
	// mostWait, which tests set, stands for a round's longest wait.
	mostWait time.Duration
}

// begin sets what each lane does. Those of polls pause between their rounds, so that a shard has few however many screens there are.
func (l *sharedLists) begin() {
	l.alarms.Run, l.actions.Run, l.surveys.Run = askOnce[[]alarmsPage], askOnce[[]actionsPage], askOnce[survey]
	l.polledAlarms.Run, l.polledSurveys.Run = askOnce[[]alarmsPage], askOnce[survey]
	l.polledAlarms.Rests, l.polledSurveys.Rests = true, true
}

// lane says which lists may share a round.
type lane struct {
	question string
	duty     bool
}

// A round waits for the one before it for up to waitPerShard for each of its shards, since that is what it saves, and never over longestWait.
const waitPerShard, longestWait = 2 * time.Millisecond, 50 * time.Millisecond

type listLanes[Out any] = convoy.Lanes[lane, func(*call) Out, Out]

// together has requests with the same question, about some subregions, that wait together share one call of ask, made after the last of them arrived.
func together[Out any](ctx context.Context, s *Server, lanes *listLanes[Out], who admit.Client, question string, subregions []int, ask func(*call) Out) (none Out, _ error) {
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
