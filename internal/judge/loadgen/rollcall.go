package loadgen

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/roster"
)

// RollCallOf returns queries that ask for every reading of a length of time once: an hour of one subregion each.
func RollCallOf(subregions int, began roster.Time, length time.Duration) (all []Query) {
	for from := time.Duration(0); from < length; from += time.Hour {
		for s := range subregions {
			for kind := range roster.Kind(roster.Kinds) {
				all = append(all, Query{RollCall, api.Query{
					Kind: kind.String(), Subregions: []int{s}, From: began.Add(from).Stamp(), To: began.Add(min(length, from+time.Hour)).Stamp(),
				}})
			}
		}
	}
	return all
}

// sendLast sends the queries that follow the load, one from each client at a time.
func (r *runner) sendLast(ctx context.Context, pool []*client.Client, out chan<- Entry) {
	var flying errgroup.Group
	flying.SetLimit(len(pool))
	for n := 0; n < len(r.Last) && ctx.Err() == nil; n++ {
		flying.Go(func() error {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
			defer cancel()
			x := &Exchange{Query: r.Last[n], Due: now()}
			ask(ctx, pool[n%len(pool)], x)
			r.finish(x, out)
			return nil
		})
	}
	_ = flying.Wait() // a failure is in its exchange
}
