package cli

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/internal/lab/study"
)

func studySleepCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sleep [SCENARIO]",
		Short: "Compare time to surface with battery life, by how often radios wake",
		Long: `Sleep simulates a scenario, by default masking on 10 subregions, with radios
always on and with each wake interval, on the same seeds. It prints a table.
Only the queries that watch for alarming readings run, unless --set gives a rate.`,
		Example: `  levee study sleep --plots charts
  levee study sleep my-levee.yaml --wake 100ms,200ms`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addRadioStudyFlags(cmd, "masking")
	var intervals []time.Duration
	const ms = time.Millisecond
	cmd.Flags().DurationSliceVar(&intervals, "wake", []time.Duration{30 * ms, 50 * ms, 80 * ms, 110 * ms, 150 * ms, 200 * ms, 300 * ms}, "the wake `intervals` to compare")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		intervals = slices.Compact(slices.Sorted(slices.Values(intervals)))
		if len(intervals) == 0 || intervals[0] <= 0 {
			return usagef("--wake %v: use positive intervals, such as 150ms", intervals)
		}
		sc, err := flags.prepare(args, 1+len(intervals))
		if err != nil {
			return err
		}
		rows, err := study.Sleep(cmd.Context(), sc, flags.options, intervals, flags.seeds, flags.workers)
		if err != nil {
			return err
		}
		return flags.show(rows, rows.SaveCharts)
	}
	return cmd
}
