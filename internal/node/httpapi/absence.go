package httpapi

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// A token may be revoked while a process is stopped or paused. The requests that lay in its sockets
// are the first things that it meets, before any news.

const (
	// Storage's links are paid for, so it is asked only if the control processes have not all answered within controlsFirst.
	controlsFirst = 100 * time.Millisecond
	// secretsWait is how long storage may take to call a process that has been away, as after a start.
	secretsWait = 16 * time.Second
)

// absences is how far the process has made up for the times that it did not run.
type absences struct {
	// asking is held while the others are asked, so that all waiting requests share one round.
	asking sync.Mutex
	// asked and heard count the absences since which it has asked, and been answered.
	asked, heard atomic.Uint64
	// firstAsked and lastAsked are when the first round since the last absence began, and the latest ended.
	firstAsked, lastAsked time.Time
}

// checkAfterAbsence has a process that has not been running ask the others for their revisions, before it takes a client's token.
// If nobody answers it goes on answering queries, but keeps what only an operator may read for a while. Changes have their own check.
func (s *Server) checkAfterAbsence(c *call, r route) error {
	if c.role == operator && s.isPeer(c) {
		return nil
	}
	if !s.Node.Ready() && !s.Node.ToldRevisions() {
		return s.notReady()
	}
	unsure := false
	if s.stalls != nil {
		absent, secret := s.stalls.absent(time.Now()), r.needs == operator && r.method == http.MethodGet
		if s.absences.asked.Load() < absent || secret && s.absences.heard.Load() < absent {
			unsure = !s.makeUpFor(absent, secret) && secret
		}
	}
	if err := s.checkAgain(c); err != nil || !unsure {
		return err
	}
	return problem(http.StatusServiceUnavailable, "control %d was stalled, and has yet to hear whether the token has been revoked: ask another, or try again shortly", s.Index)
}

// makeUpFor asks once after an absence, or again if told to. It reports whether it has been answered, or has waited for long enough.
func (s *Server) makeUpFor(absent uint64, again bool) bool {
	a, came := &s.absences, time.Now()
	a.asking.Lock()
	defer a.asking.Unlock()
	first := a.asked.Load() < absent
	if first {
		a.firstAsked = time.Now()
	}
	if a.heard.Load() >= absent || time.Since(a.firstAsked) > secretsWait {
		return true
	}
	if first || again && a.lastAsked.Before(came) {
		absent = s.stalls.absent(time.Now())
		if s.askAfterAbsence() {
			a.heard.Store(absent)
		}
		a.asked.Store(absent)
		a.lastAsked = time.Now()
	}
	return a.heard.Load() >= absent
}

// askAfterAbsence reports whether every other control process has told its revisions, or a storage node has. Some
// control processes will not do, since they may have been away for as long.
func (s *Server) askAfterAbsence() bool {
	ctx, cancel := context.WithTimeout(context.Background(), s.verdictPatience())
	defer cancel()
	var heard atomic.Bool
	var polling sync.WaitGroup
	polling.Go(func() {
		answered := s.Node.PollStorage(s.Now())
		if await(ctx, controlsFirst, heard.Load) {
			return
		}
		if await(ctx, s.verdictPatience(), func() bool { return heard.Load() || answered(s.Now()) }) {
			heard.Store(true)
		}
	})
	if len(s.revisionSync.withAll(ctx)) == 0 {
		heard.Store(true)
	}
	polling.Wait()
	return heard.Load()
}
