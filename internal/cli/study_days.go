package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/lab/study"
	"example.com/levee/internal/platform/pages"
)

func studyDaysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "days [CASE...]",
		Short: "Follow every reading through outages of hours and days",
		Long: `Days simulates each case in a storm, until every reading has its receipt, and
prints a table. It exits with status 1 if a reading is lost or a promise broken.
An outage of over 12 hours has subregions of 30 sensors in 100 m, and a flood only
in its first and last hours. A week takes about a core-hour, and 12 hours half that.

The cases are:
`,
		Example: `  levee study days power links --for 1h
  levee study days power-week --for 3d --backhaul cellular`,
	}
	for _, c := range study.DaysCases {
		cmd.Long += fmt.Sprintf("  %-13s %s\n", c.Name, c.About)
	}
	var lengths []time.Duration
	cmd.Flags().DurationSliceVar(&lengths, "for", nil, "the `lengths` of the outages (default: each case's own)")
	backhauls := cmd.Flags().StringSlice("backhaul", []string{study.LAN, "cellular"}, "the `names` of the links")
	seed := cmd.Flags().Uint64("seed", 1, "the seed")
	set := cmd.Flags().StringArray("set", nil, "override one scenario setting, as `KEY=VALUE`; repeatable")
	workers := cmd.Flags().Uint("workers", 0, "run `N` simulations side by side (default: one a core)")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		for _, name := range names {
			if !slices.ContainsFunc(study.DaysCases, func(c study.DaysCase) bool { return c.Name == name }) {
				return usagef("there is no case %q: see `levee study days --help`", name)
			}
		}
		if i := slices.IndexFunc(lengths, func(d time.Duration) bool { return d < 10*time.Minute || d > 30*day }); i >= 0 {
			return usagef("--for %v: use 10m to 30d", lengths[i])
		}
		var runs study.LongOutages
		for _, c := range study.DaysCases {
			if len(names) > 0 && !slices.Contains(names, c.Name) {
				continue
			}
			if len(lengths) > 0 {
				c.Lengths = lengths
			}
			for _, length := range c.Lengths {
				for _, backhaul := range *backhauls {
					run := study.LongOutage{Case: c, Backhaul: backhaul, For: check.Took(length), Seed: *seed, Set: *set, Progress: func(news string) { cmd.PrintErrln(news) }}
					if _, err := run.Scenario(); err != nil {
						return usageError(err)
					}
					runs = append(runs, run)
				}
			}
		}
		pages.ForSimulations()
		return runStudy(cmd, runs, *workers, *asJSON)
	}
	return cmd
}
