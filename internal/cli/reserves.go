package cli

import (
	"context"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/cluster"
)

// lacksReserves reports whether a network would have fewer standbys or gateways than it should, on some machines.
func lacksReserves(d *deploy.Directory, hosts []deploy.Host) (bool, error) {
	a, err := cluster.WithReserves(roster.Amendment{Edition: d.Plan.Edition() + 1}, d, hosts)
	return !a.OnlySettings(), err
}

// addReserves gives a running network the standbys and gateways that it lacks, and keys to those that have none yet.
func addReserves(ctx context.Context, dir string, note *api.Note, report func(format string, args ...any)) error {
	return applyPlanChange(ctx, dir, report, &deploy.PlanChange{OnlyReserves: true, Draft: func(r *deploy.Root, _ roster.Time) (roster.Amendment, *api.Action, error) {
		a, err := cluster.WithReserves(roster.Amendment{Edition: r.Plan.Edition() + 1}, r.Directory, r.Hosts())
		if err != nil {
			return a, nil, err
		}
		next, _ := r.Plan.Amended(a) // it has been tried
		action, err := amendmentAction(note, api.VerbGrow, r.Plan, next)
		return a, action, err
	}})
}

// upgradeNote is for the reserves that a network gets with this release.
var upgradeNote = api.Note{By: "upgrade", Comment: "a network of this width has them by default"}

// addReservesAfterUpgrade also runs if an earlier try has added them, since a machine that was out then has yet to get its keys.
func addReservesAfterUpgrade(ctx context.Context, dir string, report func(format string, args ...any)) error {
	d, err := deploy.Open(dir)
	if err != nil {
		return err
	}
	lacks, err := lacksReserves(d, d.Hosts())
	if first := d.Plan.Origin(); err != nil || !lacks && first.Standby == d.Plan.Standby && first.Gateways == d.Plan.Gateways {
		return err
	}
	return addReserves(ctx, dir, new(upgradeNote), report)
}

// keepAddingReserves is addReservesAfterUpgrade for a network on one machine that was simply started with this release. It tries until ctx ends.
func keepAddingReserves(ctx context.Context, dir string, notify func(format string, args ...any)) {
	d, err := deploy.Open(dir)
	if err != nil || d.Spread() || d.OnTrial() {
		return
	}
	reserveAwaitsKeys := func(who message.Addr) bool { return d.IsReserve(who) && d.AwaitsKeys(who) }
	if lacks, _ := lacksReserves(d, nil); !lacks && !slices.ContainsFunc(d.Center(), reserveAwaitsKeys) {
		return
	}
	const longestPause = 5 * time.Minute
	for pause := 2 * time.Second; ; pause = min(2*pause, longestPause) {
		err := addReserves(ctx, dir, new(upgradeNote), notify)
		if err == nil || ctx.Err() != nil {
			return
		}
		if pause >= time.Minute { // at first the processes are still checking their clocks
			notify("standbys and gateways have yet to be added, and will be tried again: %v", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}
