package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/levee/internal/lab/study"
)

// maxDays bounds --days.
const maxDays = 1000

func studyMaskingCommand() *cobra.Command {
	var (
		jobs  jobFlags
		days  float64
		plots string
	)
	cmd := &cobra.Command{
		Use:   "masking [SAVED...]",
		Short: "Compare detectors of dropped alarming readings, and count their false alarms",
		Long: `Masking simulates every attacker in both kinds of storm and both layouts, and
foul weather with no attacker. It compares Levee's detector with a loss threshold
and with the published witness crosscheck, and prints tables.

A network-day of weather takes several core-hours. To spread the work over
machines, give each a --part with --json, and then name the files that they saved.`,
		Example: `  levee study masking --seeds 4 --days 0.05
  levee study masking --seeds 50 --days 10 --part 3 --parts 16 --json > part3.jsonl
  levee study masking part*.jsonl --plots charts`,
	}
	jobs.add(cmd, 4, "run only the cases whose \"attacker; water; storm\" contains this `text`; \"weather\" for those with no attacker")
	cmd.Flags().Float64Var(&days, "days", 0.05, "simulate `N` days of 40,000 sensors with no attacker")
	cmd.Flags().StringVar(&plots, "plots", "", "save the charts as masking-*.json in this `directory`, for tools/plot to draw")
	cmd.RunE = func(cmd *cobra.Command, saved []string) error {
		if !(days >= 0 && days <= maxDays) {
			return usagef("--days %v: use 0 to %d", days, maxDays)
		}
		mine, err := jobs.choose(func(seed uint64, seeds int) []study.Job { return study.MaskingJobs(seed, seeds, days) })
		if err != nil {
			return err
		}
		if err := makePlotsDir(plots); err != nil {
			return err
		}
		return jobs.run(cmd, mine, saved, func(outcomes study.Masking) (fmt.Stringer, error) {
			if plots == "" {
				return outcomes, nil
			}
			return outcomes, outcomes.SaveCharts(plots)
		})
	}
	return cmd
}
