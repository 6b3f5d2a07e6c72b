package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/bell"
)

// A standby that sleeps is never ready, and so serves only what any process does before it has caught up: its health, and its revisions.

// reliefEvery is how often a standby that is awake looks whether it may sleep again.
const reliefEvery = 2 * time.Second

func (s *Server) refuseAsleep() error {
	return problem(http.StatusServiceUnavailable, "control %d is a standby, and sleeps while its shard has a replica: ask another", s.Index)
}

// onceAwake returns a task that a standby begins only when it has woken.
func (s *Server) onceAwake(ctx context.Context, task func(context.Context)) func() {
	return func() {
		select {
		case <-s.Node.Woken():
			task(ctx)
		case <-ctx.Done():
		}
	}
}

// sleeps reports whether another process is a standby that sleeps, as far as this one knows.
func (s *Server) sleeps(index int) bool {
	return s.Plan.IsStandby(index) && !s.Revisions.State().OnStandby(s.Plan.Serves(index))
}

// onDuty returns the processes that watch a shard now, and those that once did. A standby that sleeps again has no record of its shift.
func (s *Server) onDuty(shard int) (present, former []int) {
	former = s.Plan.EverIn(shard)[s.Plan.Replicas:]
	if standby, found := s.Plan.StandbyOf(shard); found && s.sleeps(standby) && s.Revisions.State().EverOnStandby(shard) {
		former = append(former, standby)
	}
	return slices.DeleteFunc(slices.Clone(s.Plan.ProcessesOf(shard)), s.sleeps), former
}

// describeStandbys adds to a status that has its control processes.
func (s *Server) describeStandbys(status *api.Status) {
	for shard, standby := range s.Plan.Standbys() {
		i := slices.IndexFunc(status.Controls, func(c api.Control) bool { return c.Control == standby })
		awake, down := !s.sleeps(standby), i >= 0 && status.Controls[i].State == api.ControlIsDown
		if awake {
			status.OnStandby = append(status.OnStandby, shard)
		}
		if awake || down {
			status.NoStandbyLeft = append(status.NoStandbyLeft, shard)
		}
		if i < 0 {
			continue
		}
		c := &status.Controls[i]
		if c.Standby = true; !awake && c.State == api.ControlNotReady {
			c.State, c.Reason = api.ControlAsleep, ""
		}
	}
}

// awaitRelief has a standby go back to sleep, which empties its store. The node sees to its records, and this to the kept answers and the posts.
func (s *Server) awaitRelief(ctx context.Context) {
	lacksKept := func(replica int) bool { return !s.keeper.LevelWith(ctx, replica) }
	for s.Plan.IsStandby(s.Index) {
		select {
		case <-bell.Next(reliefEvery):
		case <-ctx.Done():
			return
		}
		if s.Node.Relieved() && s.webhook.Idle() && !slices.ContainsFunc(s.Plan.ReplicasOf(s.shard), lacksKept) {
			s.Node.GoToSleep(s.Now())
			s.Wake()
		}
	}
}
