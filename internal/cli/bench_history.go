package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/internal/lab/bench/backfill"
)

func benchHistoryCommand(asJSON *bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history [SCENARIO]",
		Short: "Fill a few subregions with weeks of reports, and measure what old data costs",
		Long: `History fills the storage nodes of a new cluster (calm, with 2 subregions, by
default) with a past, and starts it. It then times a control process with an
empty disk and with its own, asks for old hours and for the whole history with
an empty page cache, weighs the disks, and alters a segment on a storage node.
A wrong answer, or an alteration that is not repaired and reported, is an error.`,
		Example: "  levee bench history --days 30\n  levee bench history --days 1 --subregions 4 --dir ./old",
		Args:    cobra.MaximumNArgs(1),
	}
	var o backfill.Options
	scenarioFlags, flags := addScenarioFlags(cmd), cmd.Flags()
	days := flags.Float64("days", 30, "how much history; each day and subregion takes about 10 MB of disk")
	flags.BoolVar(&o.Unsealed, "unsealed", false, "fill in only original reports, 200 MB for each day and subregion, and have the cluster seal them")
	flags.IntVar(&o.Samples, "samples", 50, "how many cold queries of each kind to make")
	flags.StringVar(&o.Dir, "dir", "", "keep the cluster in this new `directory` (default: a temporary one)")

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := flags.Set("subregions", fmt.Sprint(cmp.Or(scenarioFlags.subregions, 2))); err != nil {
			return err
		}
		o.Scenario, err = scenarioFlags.load(append(args, "calm"))
		if err != nil {
			return err
		}
		const day = 24 * time.Hour
		least, most := backfill.MinAge.Hours()/24, (o.Scenario.Protocol.Retention-day).Hours()/24
		if !(least <= *days && *days <= most) || o.Samples < 1 {
			return usagef("--days must be %v to %v, a day short of the retention, and --samples at least 1", least, most)
		}
		o.Age, o.Notify = time.Duration(*days*float64(day)), timedNotices(cmd)
		return benchWithHistory(cmd, *asJSON, o, backfill.Bench)
	}
	return cmd
}

func benchWithHistory[R fmt.Stringer](cmd *cobra.Command, asJSON bool, o backfill.Options, bench func(context.Context, backfill.Options) (R, error)) (err error) {
	if o.Dir == "" {
		o.Dir, err = os.MkdirTemp("", "levee-history-")
		if err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, os.RemoveAll(o.Dir)) }()
	}
	report, err := bench(cmd.Context(), o)
	if err != nil {
		return err
	}
	if asJSON {
		return printJSON(cmd, report)
	}
	_, err = fmt.Fprint(cmd.OutOrStdout(), report)
	return err
}
