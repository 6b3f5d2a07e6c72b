package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/lab/study"
	"example.com/levee/internal/world/scenario"
)

func studyOutagesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "outages",
		Short: "Time the recovery after neighbours lose their backhaul or their power in a flood",
		Long: `Outages simulates the scenario tower-down on each backhaul, with the storage nodes
cut off and with them switched off, for each length of outage. It prints a table.
An hour's outage takes about five core-minutes.`,
		Example: "  levee study outages --for 10m --backhaul satellite",
		Args:    cobra.NoArgs,
	}
	lengths := cmd.Flags().DurationSlice("for", []time.Duration{10 * time.Minute, time.Hour}, "the `lengths` of the outages")
	backhauls := cmd.Flags().StringSlice("backhaul", []string{"cellular", "storm-cellular", "satellite"}, "the `names` of the links")
	seed := cmd.Flags().Uint64("seed", 1, "the first seed")
	seeds := cmd.Flags().Uint64("seeds", 1, "run `N` seeds, from --seed upwards")
	workers := cmd.Flags().Uint("workers", 0, "run `N` simulations side by side (default: one a core)")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var runs study.Outages
		for _, length := range *lengths {
			if length <= 0 {
				return usagef("--for %v: use positive lengths, such as 10m", length)
			}
			for _, what := range []scenario.Action{scenario.Cut, scenario.PowerLoss} {
				for _, backhaul := range *backhauls {
					for i := range *seeds {
						runs = append(runs, study.Outage{Backhaul: backhaul, What: what, For: check.Took(length), Seed: *seed + i})
					}
				}
			}
		}
		return runStudy(cmd, runs, *workers, *asJSON)
	}
	return cmd
}

// outageStudy is the runs of a study of outages.
type outageStudy interface {
	Run(ctx context.Context, workers int) error
	Broken() bool
}

func runStudy(cmd *cobra.Command, runs outageStudy, workers uint, asJSON bool) (err error) {
	if err := runs.Run(cmd.Context(), int(workers)); err != nil {
		return err
	}
	if asJSON {
		err = printJSON(cmd, runs)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), runs)
	}
	if err == nil && runs.Broken() {
		return errors.New("a promise was broken, or a reading lost: see the table")
	}
	return err
}
