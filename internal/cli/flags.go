package cli

import (
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/internal/world/scenario"
)

// dirFlag adds --dir to a command and those under it.
func dirFlag(cmd *cobra.Command, dir *string) {
	cmd.PersistentFlags().StringVar(dir, "dir", "./levee-data", "the cluster's `directory`")
}

// addJSONFlag adds --json to a command and those under it.
func addJSONFlag(cmd *cobra.Command) *bool {
	return cmd.PersistentFlags().Bool("json", false, "print JSON")
}

func printJSON(cmd *cobra.Command, v any) error {
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetIndent("", "  ")
	out.SetEscapeHTML(false)
	return out.Encode(v)
}

// scenarioFlags adjust the SCENARIO that a command is given.
type scenarioFlags struct {
	cmd        *cobra.Command
	subregions int
	seed       uint64
	set        []string
	past       time.Duration
	// established is scenario.Overrides.Established.
	established bool
}

// addScenarioFlags adds --subregions, --seed and --set.
func addScenarioFlags(cmd *cobra.Command) *scenarioFlags {
	f := &scenarioFlags{cmd: cmd}
	cmd.Flags().IntVar(&f.subregions, "subregions", 0, "run `N` subregions, with the scenario's events scaled to fit")
	cmd.Flags().Uint64Var(&f.seed, "seed", 0, "the seed of movement, loss and values (default: the scenario's)")
	cmd.Flags().StringArrayVar(&f.set, "set", nil, "override one scenario setting, as `KEY=VALUE`; repeatable")
	return f
}

// withPast adds --past.
func (f *scenarioFlags) withPast() *scenarioFlags {
	f.cmd.Flags().DurationVar(&f.past, "past", 0, "begin with this much history, such as 30d; each day of a subregion takes about 12 MB")
	return f
}

// load returns the scenario that args name, or the default one, with the flags applied.
func (f *scenarioFlags) load(args []string) (*scenario.Scenario, error) {
	o := scenario.Overrides{Set: f.set, Established: f.established}
	if f.cmd.Flags().Changed("past") {
		o.Past = &f.past
	}
	if f.cmd.Flags().Changed("subregions") {
		o.Subregions = f.subregions
		if o.Subregions == 0 {
			return nil, usagef("--subregions: use 2 or more")
		}
	}
	if f.cmd.Flags().Changed("seed") {
		o.Seed = &f.seed
	}
	name := scenario.DefaultName
	if len(args) > 0 {
		name = args[0]
	}
	s, err := scenario.Load(name, o)
	if err != nil {
		return nil, usageError(err)
	}
	if warning := s.DensityWarning(); warning != "" {
		f.cmd.PrintErrln("warning:", warning)
	}
	return s, nil
}
