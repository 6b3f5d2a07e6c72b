package backfill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/world/scenario"
)

// recoveryLimit ends a run in which a node never comes back.
const recoveryLimit = 10 * time.Minute

// Recovery is how long storage nodes took from a start with an empty disk.
type Recovery struct {
	// Answering ends when the node's subregion is no longer unavailable, Whole
	// when the node also has its copies of its neighbours' logs.
	Answering check.Spread `json:"answering"`
	Whole     check.Spread `json:"whole"`
}

func (r *Recovery) String() string {
	return check.Line("answering", "%v", &r.Answering) + check.Line("all copies", "%v", &r.Whole)
}

// Recover fills a cluster with an hour of history or more, and empties each
// storage node in turn. A wrong answer is an error.
func Recover(ctx context.Context, o Options) (*Recovery, error) {
	r, result := &run{Options: o}, new(Recovery)
	return result, r.perform(ctx, func(ctx context.Context) error {
		for node := range r.cluster.Plan().Subregions() {
			if err := r.recover(ctx, node, result); err != nil {
				return fmt.Errorf("storage %d: %w", node, err)
			}
		}
		return nil
	})
}

func (r *run) recover(ctx context.Context, node int, result *Recovery) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	q := r.window(node, 0, time.Hour)
	who := scenario.Target{Role: scenario.Storage, Index: node}
	if err := r.cluster.Apply(scenario.Fault{What: scenario.Wipe, Who: who}); err != nil {
		return err
	}
	time.Sleep(2 * time.Second) // so that its peers have slowed their dialling
	began := time.Now()
	if err := r.cluster.Apply(scenario.Fault{What: scenario.Restart, Who: who}); err != nil {
		return err
	}
	if err := r.await(ctx, q); err != nil {
		return err
	}
	result.Answering.Add(time.Since(began))
	for ; ; time.Sleep(50 * time.Millisecond) {
		status, err := r.client.Status(ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.Copies < len(r.cluster.Plan().Holders(n.Subregion)) }) {
			result.Whole.Add(time.Since(began))
			return nil
		}
	}
}
