package sim

import (
	"fmt"
	"runtime/debug"
	"sync"

	"example.com/levee/internal/judge/check"
)

// judging runs the checker on a goroutine of its own, behind the run. The checker steers nothing, so that changes no result.
type judging struct {
	// batch has the calls that are yet to be queued.
	batch   []func()
	queue   chan []func()
	pending sync.WaitGroup
	// failure may be read while nothing is pending.
	failure error
}

// The checker gets its calls in batches, and can be so many of those behind.
const callsInBatch, batchesBehind = 256, 64

// judge makes a call on the checker, now or soon, in order. Nobody may change what the call reads from then on.
func (s *Simulation) judge(call func()) {
	j := s.judging
	if j == nil {
		call()
	} else if j.batch = append(j.batch, call); len(j.batch) == callsInBatch {
		j.queueBatch()
	}
}

// Checker returns the run's checker, which knows what has happened so far.
func (s *Simulation) Checker() *check.Checker {
	s.awaitChecker()
	return s.checker
}

// awaitChecker returns when the checker has caught up.
func (s *Simulation) awaitChecker() {
	if j := s.judging; j != nil {
		j.queueBatch()
		if j.pending.Wait(); j.failure != nil {
			s.fail(j.failure)
		}
	}
}

func (s *Simulation) startJudging() {
	j := &judging{queue: make(chan []func(), batchesBehind)}
	s.judging = j
	go func() {
		for batch := range j.queue {
			j.call(batch)
		}
	}()
}

func (s *Simulation) stopJudging() {
	s.awaitChecker()
	close(s.judging.queue)
	s.judging = nil
}

func (j *judging) queueBatch() {
	if len(j.batch) > 0 {
		j.pending.Add(1)
		j.queue <- j.batch
		j.batch = make([]func(), 0, callsInBatch)
	}
}

func (j *judging) call(batch []func()) {
	defer j.pending.Done()
	defer func() {
		if cause := recover(); cause != nil && j.failure == nil {
			j.failure = fmt.Errorf("%w in the checker: %v\n%s", ErrPanic, cause, debug.Stack())
		}
	}()
	for _, call := range batch {
		call()
	}
}
