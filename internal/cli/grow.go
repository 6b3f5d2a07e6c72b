package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"reflect"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/scenario"
)

func growCommand() *cobra.Command {
	var (
		dir               string
		wanted            scenario.Change
		sensors, gateways int
		standby           bool
	)
	cmd := &cobra.Command{
		Use:   "grow",
		Short: "Add subregions, spares, replicas, standbys or gateways while the network runs",
		Long: `Grow raises a number to N, and can lower that of the replicas too. It needs the
directory that has operator.json. Subregions are added at the end of the last levee, with
their storage nodes and sensors, and begin a minute or two later. No past answer changes.
A network that reaches four shards gets standbys and gateways by itself.

It needs every control process and most storage nodes. Lowering the replicas needs
all storage nodes, and one of those that go may be out. It is safe to interrupt and to repeat.

Exit status: 0 done, 3 something is not ready or another operator came first, so
give it again, 1 error, 2 usage.`,
		Example: "  levee grow --subregions 30 --comment 'the east reach'\n  levee grow --replicas 8\n  levee grow --spares 6",
		Args:    cobra.NoArgs,
	}
	dirFlag(cmd, &dir)
	flags, note := cmd.Flags(), noteFlags(cmd)
	flags.IntVar(&wanted.Subregions, "subregions", 0, "have `N` subregions")
	flags.IntVar(&wanted.Spares, "spares", 0, "have `N` spares in each subregion")
	flags.IntVar(&wanted.Replicas, "replicas", 0, "have `N` control processes in each shard")
	flags.IntVar(&sensors, "sensors", 0, "start `N` sensors in each added subregion (default: the scenario's layout.sensors)")
	flags.BoolVar(&standby, "standby", false, "give each shard a standby, which it then keeps")
	flags.IntVar(&gateways, "gateways", 0, "have at least `N` gateways")
	flags.BoolVar(&wanted.NewLevee, "new-levee", false, "make the added subregions a levee of their own, with a break before them")
	cmd.MarkFlagsOneRequired("subregions", "spares", "replicas", "standby", "gateways")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for name, n := range map[string]int{"subregions": wanted.Subregions, "spares": wanted.Spares, "replicas": wanted.Replicas, "sensors": sensors, "gateways": gateways} {
			if flags.Changed(name) && n < 1 {
				return usagef("--%s %d: use 1 or more", name, n)
			}
		}
		if flags.Changed("sensors") && !flags.Changed("subregions") {
			return usagef("--sensors is for the subregions that --subregions adds; to add sensors to the others, use --spares")
		}
		if wanted.NewLevee && !flags.Changed("subregions") {
			return usagef("--new-levee is for the subregions that --subregions adds")
		}
		return amend(cmd, dir, &deploy.PlanChange{OnlyReserves: cmp.Or(wanted.Subregions, wanted.Spares, wanted.Replicas) == 0, Draft: func(r *deploy.Root, now roster.Time) (a roster.Amendment, _ *api.Action, _ error) {
			if wanted.NewLevee && r.OnTrial() {
				return a, nil, errOnTrial("breaks")
			}
			sc, err := cluster.ReadScenario(r.Directory)
			if err != nil {
				return a, nil, err
			}
			a = wanted.Amendment(r.Plan, now, cmp.Or(sensors, sc.Layout.Sensors))
			if a.Standby = standby && !r.Plan.Standby; gateways > r.Plan.Gateways {
				a.Gateways = gateways
			}
			if !r.OnTrial() {
				if a, err = cluster.WithReserves(a, r.Directory, r.Hosts()); err != nil {
					return a, nil, usageError(err)
				}
			}
			next, err := r.Plan.Amended(a)
			if err == nil {
				_, err = sc.Field(next) // or the simulated field could not start
			}
			if err != nil {
				return a, nil, usageError(err)
			}
			if a.Growth != nil {
				if warning := sc.DensityWarningOf(r.Plan.Subregions(), a.Growth.Sensors); warning != "" {
					cmd.PrintErrln("warning:", warning)
				}
			}
			action, err := amendmentAction(note, api.VerbGrow, r.Plan, next)
			return a, action, err
		}})
	}
	return cmd
}

// errOnTrial refuses what the last release would misread.
func errOnTrial(what string) error {
	return fmt.Errorf("the last release knows no %s, and the network can still go back to it: finish 'levee upgrade' first", what)
}

// amend carries out a change of the plan that has its Draft, and prints the settings.
func amend(cmd *cobra.Command, dir string, change *deploy.PlanChange) error {
	return amendAndShow(cmd, dir, change, showSettings(new(bool)))
}

func amendAndShow(cmd *cobra.Command, dir string, change *deploy.PlanChange, show clientRun) error {
	if err := applyPlanChange(cmd.Context(), dir, reporter(cmd), change); err != nil {
		return unfinished(cmd, err)
	}
	find := func() (client.Config, error) { return client.ReadConfig(dir) }
	return cmp.Or(withClient(find, show)(cmd, nil), withClient(find, checkRules)(cmd, nil))
}

// applyPlanChange carries out a change of the plan that has its Draft.
func applyPlanChange(ctx context.Context, dir string, report func(format string, args ...any), change *deploy.PlanChange) error {
	d, err := deploy.Open(dir)
	if err == nil {
		err = d.CheckRoot()
	}
	if err != nil {
		return err
	}
	change.HostChange = deploy.HostChange{Dir: dir, Field: cluster.ReadField, Publish: levelRevisions, Report: report}
	change.Local = func(ctx context.Context, u deploy.Update) error { return cluster.SendShare(ctx, dir, u) }
	return change.Apply(ctx)
}

// amendmentAction returns the entry in the operator log, or nil if the plans do not differ.
func amendmentAction(note *api.Note, verb string, before, after *roster.Plan) (*api.Action, error) {
	var changes []string
	for _, c := range []struct {
		name     string
		from, to any
	}{
		{"subregions", before.Subregions(), after.Subregions()}, {"spares", before.Spares, after.Spares}, {"replicas", before.Replicas, after.Replicas},
		{"standbys", len(before.Standbys()), len(after.Standbys())}, {"gateways", before.Gateways, after.Gateways},
		{"retention", api.Duration(before.Retention), api.Duration(after.Retention)}, {"seal_after", api.Duration(before.SealAfter), api.Duration(after.SealAfter)},
		{"remind", api.Duration(before.Remind), api.Duration(after.Remind)},
	} {
		if c.from != c.to {
			changes = append(changes, fmt.Sprintf("%s from %v to %v", c.name, c.from, c.to))
		}
	}
	if stretchesText(before.Stretches) != stretchesText(after.Stretches) || !reflect.DeepEqual(before.Lines, after.Lines) {
		changes = append(changes, fmt.Sprintf("stretches (%d)", len(after.Stretches)))
	}
	if len(after.Breaks) > len(before.Breaks) {
		changes = append(changes, fmt.Sprint("a break before subregion ", before.Subregions()))
	}
	const mostNamed = 5
	if names := redrawnNames(before, after); len(names) > mostNamed {
		changes = append(changes, fmt.Sprintf("districts (%d)", len(names)))
	} else if names != nil {
		changes = append(changes, "districts ("+strings.Join(names, ", ")+")")
	}
	if !bytes.Equal(before.Webhook(), after.Webhook()) {
		changes = append(changes, "the webhook")
	}
	for _, d := range after.DistrictIDs() {
		if !bytes.Equal(before.WebhookOf(d), after.WebhookOf(d)) {
			changes = append(changes, "the webhook of "+d.Name)
		}
	}
	if changes == nil {
		return nil, nil //nolint:nilnil // nothing is to be logged
	}
	return rootAction(note, verb, strings.Join(changes, ", "))
}
