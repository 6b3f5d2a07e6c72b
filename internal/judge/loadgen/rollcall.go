package loadgen

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// A backlog may still be draining when a story ends. So what is not complete is asked for
// again after CallAgainAfter, until quietRounds in a row have brought no further reading.
const (
	CallAgainAfter = time.Minute
	quietRounds    = 3
)

// Roll makes the queries that ask for every reading of a length of time: an hour of one subregion each.
type Roll struct {
	mu sync.Mutex
	// left is the next round.
	left []Query
	// most has the rows of each query's fullest answer.
	most  map[string]int
	quiet int
}

// NewRoll returns one that has yet to be called.
func NewRoll(subregions int, began roster.Time, length time.Duration) *Roll {
	r := &Roll{most: map[string]int{}}
	for from := time.Duration(0); from < length; from += time.Hour {
		for s := range subregions {
			for kind := range roster.Kind(roster.Kinds) {
				r.left = append(r.left, Query{Class: RollCall, Query: api.Query{
					Kind: kind.String(), Subregions: []int{s}, From: began.Add(from).Stamp(), To: began.Add(min(length, from+time.Hour)).Stamp(),
				}})
			}
		}
	}
	return r
}

// Round returns the next round's queries, or none if the call is over. Those of the last must all have been Answered.
func (r *Roll) Round() (queries []Query) {
	if r.quiet++; r.quiet <= quietRounds {
		queries, r.left = r.left, nil
	}
	return queries
}

// Answered takes the outcome of a query, from any goroutine.
func (r *Roll) Answered(x *Exchange) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if x.Answer == nil || x.Answer.Label != api.Complete {
		r.left = append(r.left, x.Query)
	}
	if key := x.Query.Values().Encode(); x.Answer != nil && len(x.Answer.Readings) > r.most[key] {
		r.most[key], r.quiet = len(x.Answer.Readings), 0
	}
}

// callRoll sends the Roll's queries, one from each client at a time.
func (r *runner) callRoll(ctx context.Context, out chan<- arrival) {
	for round, due := r.Roll.Round(), time.Now(); round != nil && sleepUntil(ctx, due); round, due = r.Roll.Round(), time.Now().Add(CallAgainAfter) {
		var flying errgroup.Group
		flying.SetLimit(clientsEach)
		for n := 0; n < len(round) && ctx.Err() == nil; n++ {
			flying.Go(func() error {
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
				defer cancel()
				x := &Exchange{Query: round[n], Due: now()}
				reply := ask(ctx, r.clients.of(Staff, nil, n), x)
				if reply != nil {
					x.decode(reply.Body, new(api.Answer))
				}
				r.Roll.Answered(x)
				r.hand(Entry{Exchange: x}, reply, out)
				return nil
			})
		}
		_ = flying.Wait() // a failure is in its exchange
	}
}
