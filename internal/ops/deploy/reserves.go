package deploy

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// A network's reserves are its standbys and gateways. Neither has data that no other process has, unless a standby is awake.

// sleeps reports whether a process is a standby that has not woken, as far as the root knows.
func (w shareWriter) sleeps(who message.Addr) bool {
	return w.ListedRole(who) == Standby && !w.issuer.book.State().OnStandby(w.Plan.Serves(who.Index))
}

// awake returns the control processes that read logs.
func (w shareWriter) awake() []int {
	return slices.DeleteFunc(w.Plan.AllControls(), func(control int) bool { return w.sleeps(message.ControlAddr(control)) })
}

// holdsKeysBack reports whether reserves have been added by an amendment that a rival may yet displace. That could give their numbers to others.
func (w shareWriter) holdsKeysBack() bool {
	state := w.issuer.book.State()
	addsReserves := func(a roster.Amendment) bool { return !a.OnlySettings() }
	return state.OnlyDisplaceableUnsettled() && slices.ContainsFunc(state.Amendments[state.Settled:], addsReserves)
}

// checkRuns reports a standby or gateway that does not answer at all.
func (c *HostChange) checkRuns(ctx context.Context, w shareWriter, who message.Addr) error {
	if err := c.probe(ctx, w.Plan, who, anyState); err != nil {
		return fmt.Errorf("%s does not answer: %w", w.describe(who), err)
	}
	return nil
}

// describe names a standby or gateway, and its machine if there are several.
func (p Placement) describe(who message.Addr) string {
	name := who.String()
	if p.ListedRole(who) == Standby {
		name = fmt.Sprintf("%s, the standby of shard %d,", who, p.Plan.Serves(who.Index))
	}
	if p.Spread() {
		name += " on " + p.HostOf(who)
	}
	return name
}

// readyReplicas returns those that are fit to answer now.
func (c *PlanChange) readyReplicas(ctx context.Context, plan *roster.Plan) (ready []int) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, control := range plan.ActiveControls() {
		asking.Go(func() {
			if c.probe(ctx, plan, message.ControlAddr(control), onlyReady) == nil {
				mu.Lock()
				defer mu.Unlock()
				ready = append(ready, control)
			}
		})
	}
	asking.Wait()
	return ready
}

// awaitReserves waits until the reserves that this command has added run, on the machines that answer.
func (c *PlanChange) awaitReserves(ctx context.Context, w shareWriter) error {
	waiting := slices.DeleteFunc(w.Center(), func(who message.Addr) bool {
		return !w.IsReserve(who) || c.before.Has(who) || !c.answers(w.HostOf(who))
	})
	for deadline := time.Now().Add(cmp.Or(c.ArrivePatience, arrivePatience)); len(waiting) > 0; {
		switch err := c.checkRuns(ctx, w, waiting[0]); {
		case err == nil:
			waiting = waiting[1:]
		case ctx.Err() != nil:
			return ctx.Err()
		case time.Now().After(deadline):
			return fmt.Errorf("the change is made, but %w\nSee the output of 'levee up' there, and check that its port can be reached. Then %w", err, ErrUnfinished)
		default:
			sleep(ctx, askEvery)
		}
	}
	return nil
}
