package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/internal/lab/bench/backfill"
)

func benchRecoveryCommand(asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recovery [SCENARIO]",
		Short: "Measure how soon a storage node with an empty disk answers again",
		Long: `Recovery fills a new cluster (storm, with 6 subregions, by default) with
history and starts it. It wipes and restarts each storage node in turn, and times
the first answer about that subregion's first hour, which must hold every row.`,
		Example: `  levee bench recovery
  levee bench recovery --set 'deployment.backhaul={round_trip: 40ms, mbits: 10}'`,
		Args: cobra.MaximumNArgs(1),
	}
	var o backfill.Options
	scenarioFlags := addScenarioFlags(cmd)
	const least = time.Hour + 2*time.Minute // the first hour must be over, and resent
	cmd.Flags().DurationVar(&o.Age, "age", least, "how much history")

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := cmd.Flags().Set("subregions", fmt.Sprint(cmp.Or(scenarioFlags.subregions, 6))); err != nil {
			return err
		}
		o.Scenario, err = scenarioFlags.load(append(args, "storm"))
		if err != nil {
			return err
		}
		if o.Age < least || o.Age >= o.Scenario.Protocol.Retention {
			return usagef("--age must be at least %v, and less than the retention", least)
		}
		o.Notify = timedNotices(cmd)
		return benchWithHistory(cmd, *asJSON, o, backfill.Recover)
	}
	return cmd
}
