package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

func districtsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "districts",
		Short:   "List the districts; add, redraw or remove some",
		Example: "  levee districts\n  levee districts set Harbour=0-49 'East Polder=50-119'\n  levee districts remove Harbour",
		Args:    cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = withClient(clusterFlags(cmd), listDistricts(asJSON))
	cmd.AddCommand(setDistrictsCommand(), removeDistrictsCommand())
	return cmd
}

func listDistricts(asJSON *bool) clientRun {
	return func(cmd *cobra.Command, _ []string, c *client.Client) error {
		s, err := c.Settings(cmd.Context())
		if err != nil {
			return err
		}
		if warnIfOld(cmd, c); *asJSON {
			return printJSON(cmd, s.Districts)
		}
		t, held := newTable(cmd.OutOrStdout(), "DISTRICT", "SUBREGIONS"), make([]bool, s.Subregions)
		for _, d := range s.Districts {
			t.row(d.Name, d.Subregions)
			for _, n := range d.Subregions {
				held[n] = true
			}
		}
		if rest := slices.DeleteFunc(api.Span(0, s.Subregions-1), func(n int) bool { return held[n] }); len(rest) > 0 {
			t.row("(none)", rest)
		}
		return t.flush()
	}
}

const redrawingHelp = `It needs the directory that has operator.json. No process restarts. Where subregions
change hands, open alarms close and open again, so that the new desk hears of them.

Exit status: 0 every shard has the change, 3 not yet, so give it again, 1 error, 2 usage.`

func setDistrictsCommand() *cobra.Command {
	return redrawingCommand(&cobra.Command{
		Use:     "set NAME=SUBREGIONS...",
		Short:   "Add districts or redraw them, taking their subregions from whichever had them",
		Long:    "Set gives each district just those subregions. It keeps its tokens, rules and webhook.\n" + redrawingHelp,
		Example: "  levee districts set Harbour=0-49 'East Polder=50-119,Pump house'",
	}, withDistricts)
}

func removeDistrictsCommand() *cobra.Command {
	return redrawingCommand(&cobra.Command{
		Use:     "remove NAME...",
		Short:   "End districts for good: their tokens can then only read, and their rules and webhooks end",
		Long:    "Remove leaves the subregions in no district, under the network's rules.\n" + redrawingHelp,
		Example: "  levee districts remove Harbour",
	}, withoutDistricts)
}

// redrawingCommand completes a command whose arguments say what becomes of the districts.
func redrawingCommand(cmd *cobra.Command, redraw func(*roster.Plan, []string) (api.Districts, error)) *cobra.Command {
	note := noteFlags(cmd)
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flag("server").Changed {
			return usagef("a change of the districts is signed with the root key, so it needs --dir and not --server")
		}
		draft := func(r *deploy.Root, now roster.Time) (a roster.Amendment, _ *api.Action, _ error) {
			districts, err := redraw(r.Plan, args)
			if err != nil {
				return a, nil, usageError(err)
			}
			a.Edition = r.Plan.Edition() + 1
			if a.Redraw, err = newRedrawing(r, districts, now); err != nil {
				return a, nil, err
			}
			next, err := r.Plan.Amended(a)
			if err != nil {
				return a, nil, usageError(err)
			}
			action, err := amendmentAction(note, api.VerbSettings, r.Plan, next)
			return a, action, err
		}
		return amendAndShow(cmd, dirOf(cmd), &deploy.PlanChange{OnlySettings: true, Draft: draft}, listDistricts(new(bool)))
	}
	return cmd
}

// withDistricts returns the plan's districts, once some pairs NAME=SUBREGIONS have been given what they name.
func withDistricts(plan *roster.Plan, pairs []string) (api.Districts, error) {
	var given api.Districts
	taken := map[int]bool{}
	for _, pair := range pairs {
		name, text, found := strings.Cut(pair, "=")
		if name = strings.TrimSpace(name); !found {
			return nil, fmt.Errorf("%q: use NAME=SUBREGIONS, such as Harbour=0-49", pair)
		}
		if err := scenario.CheckName("district", name); err != nil {
			return nil, err
		}
		subregions, err := plan.Names().Parse(text)
		if err != nil {
			return nil, fmt.Errorf("district %q: %w", name, err)
		}
		for _, n := range subregions {
			taken[n] = true
		}
		given = append(given, api.District{Name: name, Subregions: subregions})
	}
	all := slices.Clone(given)
	for _, d := range plan.Districts {
		if _, err := given.Named(d.Name); err == nil {
			continue
		}
		if d.Subregions = slices.DeleteFunc(slices.Clone(d.Subregions), func(n int) bool { return taken[n] }); len(d.Subregions) == 0 {
			return nil, fmt.Errorf("district %q would have no subregions left: give it others, or first end it with 'levee districts remove'", d.Name)
		}
		all = append(all, d)
	}
	slices.SortStableFunc(all, func(a, b api.District) int { return slices.Compare(a.Subregions, b.Subregions) })
	return all, nil
}

// withoutDistricts returns the plan's districts but those that are named. One that is gone already is no error, so the command can be given again.
func withoutDistricts(plan *roster.Plan, names []string) (api.Districts, error) {
	left := slices.Clone(plan.Districts)
	for _, name := range names {
		d, err := plan.Districts.Named(name)
		if err != nil && !plan.HadDistrict(name) {
			return nil, err
		}
		left = slices.DeleteFunc(left, func(other api.District) bool { return other.Name == d.Name })
	}
	return left, nil
}

// newRedrawing returns the part of an amendment that puts some districts in force now.
// A district keeps the spelling that it has, since a slip of case must not end it.
func newRedrawing(r *deploy.Root, districts api.Districts, now roster.Time) (*roster.Redrawing, error) {
	if r.OnTrial() {
		return nil, errOnTrial("districts")
	}
	for i, d := range districts {
		if known, err := r.Plan.Districts.Named(d.Name); err == nil {
			districts[i].Name = known.Name
		}
	}
	return r.Plan.NewRedrawing(districts, now), nil
}

// readDistricts reads the whole list as a setting. That ends no district, since a slip in a long list would end its tokens for good.
func readDistricts(r *deploy.Root, text string, now roster.Time) (*roster.Redrawing, error) {
	districts, err := scenario.ParseDistricts(text, r.Plan)
	if err != nil {
		return nil, err
	}
	for _, d := range r.Plan.Districts {
		if _, err := districts.Named(d.Name); err != nil {
			return nil, fmt.Errorf("district %q is missing from the list: to end it with its tokens and rules, use 'levee districts remove'", d.Name)
		}
	}
	return newRedrawing(r, districts, now)
}

// redrawnNames returns those of the districts that differ between two plans.
func redrawnNames(before, after *roster.Plan) (names []string) {
	for _, d := range slices.Concat(after.DistrictIDs(), before.DistrictIDs()) {
		if !slices.Equal(before.SubregionsOf(d), after.SubregionsOf(d)) && !slices.Contains(names, d.Name) {
			names = append(names, d.Name)
		}
	}
	return names
}
