package httpapi

import (
	"context"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/serve/admit"
)

const (
	// A leader that is spared, or a process that is behind its replica, still answers so many queries at a time, for clients that know no other process.
	sparedQueries = 8
	// A process is busy once so many queries wait for a core.
	busyQueries = 16
)

// watchFollowers decides whether this process is spared queries, until ctx ends.
func (s *Server) watchFollowers(ctx context.Context) {
	for since := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-bell.Next(retryAfter / 2):
			s.spared.Store(admit.SparesLeader(s.Node.TakeAsks(), now.Sub(since)))
			since = now
		}
	}
}

// shareLoad tells a client when its queries are better sent to other replicas. A proxy knows only a refusal.
func (s *Server) shareLoad(c *call) error {
	crowd := !c.client.Duty && !c.client.Round && s.awaiting.rest.Load() >= sparedQueries
	switch {
	case crowd && s.behindReplica():
		return admit.ErrBehind
	case s.isStarved():
		c.header().Set(api.LoadHeader, api.LoadStarved)
	case s.spared.Load():
		if c.header().Set(api.LoadHeader, api.LoadLeading); crowd {
			return admit.ErrLeading
		}
	case s.gate.Queued() >= busyQueries:
		c.header().Set(api.LoadHeader, api.LoadBusy)
	}
	return nil
}

func (s *Server) isStarved() bool { return s.own.Starved() }
