package httpapi

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// mostHelpers bounds the cores that one request uses, and so the pieces of it that are in memory.
const mostHelpers = 8

// ahead is how many results may wait for each helper, so that one slow job does not stop the others.
const ahead = 2

// cores returns how many long work can count on.
func (s *Server) cores() int {
	s.Widen()
	return s.Limits.Cores()
}

func (s *Server) helpers() int { return min(mostHelpers, s.cores()) }

// job is a piece of a long request's work. It takes a core with its helper's permit as it needs one.
type job[T any] func(helper *call) (T, error)

// inOrder does a request's jobs on several cores, and passes their results to use in order. It calls next for each job, until that gives nil.
//
// Helpers are a client of their own, so they take no more than one share of the cores from live queries, even from their own client's.
func inOrder[T any](s *Server, c *call, helpers int, next func() job[T], use func(T) error) error {
	c.permit.Rest()
	ctx, cancel := context.WithCancel(c.Context())
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	var taking sync.Mutex
	results := make(chan chan T, ahead*helpers)
	take := func(result chan T) job[T] {
		taking.Lock()
		defer taking.Unlock()
		select {
		case results <- result: // with no core, since it waits for a slow reader
			return next()
		case <-ctx.Done():
			return nil
		}
	}
	for range helpers {
		helper := c.detached().within(ctx)
		helper.client.Name += " (long)"
		group.Go(func() (err error) {
			if helper.permit, err = s.gate.Enter(helper.client); err != nil {
				return err
			}
			defer helper.permit.Leave()
			for {
				result := make(chan T, 1)
				do := take(result)
				if do == nil {
					close(result)
					return nil
				}
				done, err := do(helper)
				if helper.permit.Rest(); err != nil {
					return err
				}
				result <- done
			}
		})
	}
	for {
		var result chan T
		select {
		case result = <-results:
		case <-ctx.Done():
		}
		select {
		case done, more := <-result:
			var err error
			if more {
				err = use(done)
			}
			if !more || err != nil {
				cancel()
				_ = group.Wait() // nothing that they still do is wanted
				return err
			}
		case <-ctx.Done():
			return cmp.Or(group.Wait(), ctx.Err())
		}
	}
}

// eachPart is inOrder for n jobs that each need a core throughout, and must call pause now and then.
// If together they cost little, it does them on the core that the call holds.
func eachPart[T any](s *Server, c *call, n int, cost time.Duration, do func(i int, pause func() error) (T, error), use func(T) error) error {
	if cost < longCost || n == 1 {
		for i := range n {
			done, err := do(i, c.pause)
			if err == nil {
				err = use(done)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	taken := 0
	return inOrder(s, c, min(n, s.helpers()), func() job[T] {
		i := taken
		if taken++; i >= n {
			return nil
		}
		return func(helper *call) (done T, err error) {
			if err := helper.permit.Work(helper.Context()); err != nil {
				return done, err
			}
			return do(i, helper.pause)
		}
	}, use)
}

// pause notes that long work is getting on, and lets others have the core once it has had its turn.
func (c *call) pause() error {
	c.pulse.beat()
	return c.permit.Yield(c.Context())
}
