package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/levee/internal/lab/study"
)

func studyFloodsCommand() *cobra.Command {
	var jobs jobFlags
	cmd := &cobra.Command{
		Use:   "floods [SAVED...]",
		Short: "Count false misbehaviour alarms in floods of every depth, shape and length",
		Long: `Floods simulates shallow, deep and wet floods, boils, dense and sparse stretches,
and outages in a flood, all with no attacker. It prints the misbehaviour alarms
for each 200 flooded subregion-hours.

Each seed takes about three core-minutes. To spread the work over machines, give
each a --part with --json, and then name the files that they saved.`,
		Example: `  levee study floods --only deep
  levee study floods --seeds 200 --part 3 --parts 15 --json > part3.jsonl
  levee study floods part*.jsonl`,
	}
	jobs.add(cmd, 4, "run only the kinds of flood whose name contains this `text`")
	cmd.RunE = func(cmd *cobra.Command, saved []string) error {
		mine, err := jobs.choose(study.FloodJobs)
		if err != nil {
			return err
		}
		return jobs.run(cmd, mine, saved, func(outcomes study.Masking) (fmt.Stringer, error) { return study.Floods(outcomes), nil })
	}
	return cmd
}
