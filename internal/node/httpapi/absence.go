package httpapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A token may be revoked while a process is stopped or paused. The requests that lay in its sockets
// are the first things that it meets, before any news.

// absences is how far the process has made up for the times that it did not run.
type absences struct {
	// asking is held while the others are asked, so that all waiting requests share one round.
	asking sync.Mutex
	madeUp atomic.Uint64
}

// checkAfterAbsence has a process that has not been running ask the others for their revisions, before it
// takes a client's token. It asks once: one that reaches nobody goes on answering queries.
func (s *Server) checkAfterAbsence(c *call) error {
	if c.role == operator && s.isPeer(c) {
		return nil
	}
	if !s.Node.Ready() && !s.Node.ToldRevisions() {
		return s.notReady()
	}
	if s.stalls != nil {
		s.makeUpFor(s.stalls.absent(time.Now()))
	}
	return s.checkAgain(c)
}

func (s *Server) makeUpFor(absent uint64) {
	if s.absences.madeUp.Load() >= absent {
		return
	}
	s.absences.asking.Lock()
	defer s.absences.asking.Unlock()
	if s.absences.madeUp.Load() >= absent {
		return
	}
	absent = s.stalls.absent(time.Now())
	ctx, cancel := context.WithTimeout(context.Background(), s.verdictPatience())
	defer cancel()
	// Those that answer may have been away for as long, so storage must stand in for any that does not.
	var allAnswered atomic.Bool
	var polling sync.WaitGroup
	polling.Go(func() {
		answered := s.Node.Poll(s.Now())
		await(ctx, s.verdictPatience(), func() bool { return answered(s.Now()) || allAnswered.Load() })
	})
	allAnswered.Store(len(s.revisionSync.withAll(ctx)) == 0)
	polling.Wait()
	s.absences.madeUp.Store(absent)
}
