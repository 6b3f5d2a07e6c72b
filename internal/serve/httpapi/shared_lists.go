package httpapi

import (
	"context"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/convoy"
	"example.com/levee/internal/serve/admit"
)

// sharedLists are the rounds of the shards that every console needs each second.
type sharedLists struct {
	records               listLanes[[]shardDoubts]
	surveys, briefSurveys listLanes[survey]
	glances               listLanes[error]
	// farPatience is the constant, which tests raise.
	farPatience time.Duration
}

type listLanes[Out any] = convoy.Lanes[lane, func(*call) Out, Out]

// together has requests about the same subregions that wait together share one call of ask, made after the last of them arrived.
func together[Out any](ctx context.Context, s *Server, lanes *listLanes[Out], who admit.Client, subregions api.Subregions, ask func(*call) Out) (none Out, _ error) {
	if len(subregions) == 0 || s.ownsAll(subregions) {
		return ask(errand(ctx, who)), nil
	}
	outs, err := lanes.Join(ctx, lane{subregions: subregions.String(), duty: who.Duty}, s.mostWait(subregions), ask)
	if err != nil {
		return none, err
	}
	return outs[0], nil
}

func askOnce[Out any](ctx context.Context, way lane, asks []func(*call) Out) []Out {
	return slices.Repeat([]Out{asks[0](errand(ctx, admit.Client{Name: severalClients, Duty: way.duty}))}, len(asks))
}
