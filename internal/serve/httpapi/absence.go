package httpapi

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/proto/roster"
)

// A token may be revoked while a process is stopped or paused. The requests that lay in its sockets
// are the first things that it meets, before any news.

const (
	// Storage's links are paid for, so it is asked only if the control processes have not all answered within controlsFirst.
	controlsFirst = 100 * time.Millisecond
	// secretsWait is how long storage may take to call a process that has been away, as after a start.
	secretsWait = 16 * time.Second
	// started counts the time before the process's start as its first absence.
	started = 1
)

// absences is how far the process has made up for the times that it did not run.
type absences struct {
	// asking is held while the others are asked, so that all waiting requests share one round.
	asking sync.Mutex
	// asked and heard count the absences since which it has asked, and been answered.
	asked, heard atomic.Uint64
	// firstAsked and lastAsked are when the first round since the last absence began, and the latest ended.
	firstAsked, lastAsked time.Time
	// answered is the first round's poll of storage, since a reply over a full link may come only in a later round.
	answered func(roster.Time) bool
}

// checkAfterAbsence has a process that has not been running ask the others for their revisions, before it takes a client's token.
// If nobody answers it takes only the built-in ones, and keeps what only an operator may read for a while. Changes have their own check.
func (s *Server) checkAfterAbsence(c *call, r route) error {
	if c.role == operator && s.isPeer(c) {
		return nil
	}
	return s.own.checkAfterAbsence(c, r)
}

// checkAtShard is checkAfterAbsence for a control process.
func (s *Server) checkAtShard(c *call, r route) error {
	if !s.Node.Ready() && !s.Node.ToldRevisions() {
		return s.notReady()
	}
	if err := s.checkAfterLoss(c); err != nil {
		return err
	}
	absent, named, secret := s.absent(), c.name != "", r.needs >= desk && r.reads()
	unsure := false
	switch {
	case s.absences.heard.Load() >= absent:
	case absent == started && s.Node.ToldByStorage():
		s.absences.heard.CompareAndSwap(0, started)
	case named:
		unsure = !s.makeUpFor(absent, true, false)
	case absent > started && (secret || s.absences.asked.Load() < absent):
		unsure = !s.makeUpFor(absent, secret, true) && secret
	}
	if err := s.checkAgain(c); err != nil || !unsure {
		return err
	}
	advice := "ask another, or try again shortly"
	if named {
		advice = "ask another, or use a built-in token from cluster.json"
	}
	return problem(http.StatusServiceUnavailable, "control %d was stopped or stalled, and has yet to hear whether the token has been revoked: %s", s.Index, advice)
}

// absent returns how often the process has not been running.
func (s *Server) absent() uint64 {
	if s.stalls == nil {
		return started
	}
	return started + s.stalls.absent(time.Now())
}

// makeUpFor asks once after an absence, or again if told to. It reports whether it has been answered, or may give up and has waited for long enough.
func (s *Server) makeUpFor(absent uint64, again, mayGiveUp bool) bool {
	a, came := &s.absences, time.Now()
	a.asking.Lock()
	defer a.asking.Unlock()
	first := a.asked.Load() < absent
	if first {
		a.firstAsked = time.Now()
	}
	if a.heard.Load() >= absent || mayGiveUp && time.Since(a.firstAsked) > secretsWait {
		return true
	}
	if first || again && a.lastAsked.Before(came) {
		if absent = s.absent(); a.asked.Load() < absent {
			a.answered = s.Node.PollStorage(s.Now())
		}
		if s.askAfterAbsence(a.answered) {
			a.heard.Store(absent)
		}
		a.asked.Store(absent)
		a.lastAsked = time.Now()
	}
	return a.heard.Load() >= absent
}

// askAfterAbsence reports whether a storage node has told its revisions, or every process of this shard and those beside it has.
// Some of those will not do, since they may have been away for as long.
func (s *Server) askAfterAbsence(answered func(roster.Time) bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), s.verdictPatience())
	defer cancel()
	var heard atomic.Bool
	var polling sync.WaitGroup
	polling.Go(func() {
		if s.until(ctx, controlsFirst, heard.Load) {
			return
		}
		if s.until(ctx, s.verdictPatience(), func() bool { return heard.Load() || answered(s.Now()) }) {
			heard.Store(true)
		}
	})
	if len(s.revisionSync.WithEvery(ctx, s.peers.Near())) == 0 {
		heard.Store(true)
	}
	polling.Wait()
	return heard.Load()
}
