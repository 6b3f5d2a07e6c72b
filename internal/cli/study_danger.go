package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/levee/internal/lab/study"
)

func studyDangerCommand() *cobra.Command {
	var o study.Danger
	var chance bool
	cmd := &cobra.Command{
		Use:   "danger",
		Short: "Time the alarm for a sudden flood, or count those that ordinary readings raise",
		Long: `Danger floods every fourth subregion of the storm scenario, and prints how soon
the default rules raised an alarm. With --chance it holds a day of ordinary
readings against the rules for each seed, and counts the alarms.`,
		Example: `  levee study danger --seeds 4
  levee study danger --real --subregions 12
  levee study danger --chance --seeds 10`,
		Args: cobra.NoArgs,
	}
	f := cmd.Flags()
	f.Uint64Var(&o.Seed, "seed", 1, "the first seed")
	f.IntVar(&o.Seeds, "seeds", 1, "how many seeds to run")
	f.IntVar(&o.Subregions, "subregions", 200, "the size of the network")
	f.Float64Var(&o.Share, "share", 0.33, "the share of a flood's readings above 80 kPa")
	f.BoolVar(&o.Real, "real", false, "run real processes, and wait until the webhook is told")
	f.BoolVar(&chance, "chance", false, "flood nothing, and count the alarms in a day for each seed")
	cmd.MarkFlagsMutuallyExclusive("chance", "real")
	cmd.MarkFlagsMutuallyExclusive("chance", "share")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.Seeds < 1 || o.Subregions < 2 {
			return usagef("--seeds must be at least 1, and --subregions at least 2")
		}
		if chance {
			alarms, err := o.ByChance(cmd.Context())
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%d days of %d subregions; alarms, by the rule that opened them: %v\n", o.Seeds, o.Subregions, alarms)
			}
			return err
		}
		times, err := o.Times(cmd.Context())
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), times)
		}
		return err
	}
	return cmd
}
