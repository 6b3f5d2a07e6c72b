package cli

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/internal/lab/bench"
)

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench [SCENARIO]",
		Short: "Start a cluster, load it, check every answer and print the figures",
		Long: `Bench runs a scenario (peak by default) on real processes, with its faults,
attackers and queries. Promises are checked from the first query; guards and
figures are measured after the warm-up. A broken promise gives exit status 3.

A surge is measured once its flood has filled a ten-minute window. There,
--warmup is the time from the crest until then, and --for the time after it,
to which its faults and its crowd are fitted.`,
		Example: `  levee bench peak --for 10m
  levee bench surge --subregions 40 --require-guards
  levee bench flood --set backhaul=storm-cellular
  levee bench storm --subregions 20 --set 'faults+={what: kill, who: storage 3, at: 1m, for: 30s}'
  levee bench storm --subregions 8 --past 7d --rate 5 --set queries.max_window=7d
  levee bench calm --rate 20000 --set queries.example=1 --warmup 1m --for 1m --json`,
		Args: cobra.MaximumNArgs(1),
	}
	var o bench.Options
	scenarioFlags, asJSON, flags := addScenarioFlags(cmd).withPast(), addJSONFlag(cmd), cmd.Flags()
	flags.DurationVar(&o.For, "for", 5*time.Minute, "how long to measure; a story or a surge is fitted to it")
	flags.DurationVar(&o.Warmup, "warmup", 30*time.Second, "how long to send queries before that")
	flags.StringVar(&o.Dir, "dir", "", "keep the cluster and its recording in this new `directory` (default: a temporary one)")
	flags.BoolVar(&o.Acknowledge, "acknowledge", false, "have an operator acknowledge every alarm")
	requireGuards := addGuardsFlag(cmd)
	rate := flags.Float64("rate", 0, "queries a second (default: the scenario's)")

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if o.For <= 0 || o.Warmup < 0 {
			return usagef("--for must be positive, and --warmup not negative")
		}
		if flags.Changed("rate") {
			scenarioFlags.set = append(scenarioFlags.set, fmt.Sprint("queries.rate=", *rate))
		}
		o.Scenario, err = scenarioFlags.load(append(args, "peak"))
		if err != nil {
			return err
		}
		if flags.Changed("warmup") && o.Scenario.Surge.Happens() {
			o.Scenario.Surge.Filling = o.Warmup
		}
		if o.For, err = scenarioFlags.fitStory(o.Scenario, o.For); err != nil {
			return err
		}
		o.Notify = timedNotices(cmd)
		if entries, _ := os.ReadDir(o.Dir); len(entries) > 0 {
			return usagef("%s is not empty: a benchmark needs a new directory", o.Dir)
		}
		temporary := o.Dir == ""
		if temporary {
			o.Dir, err = os.MkdirTemp("", "levee-bench-")
			if err != nil {
				return err
			}
		}
		o.SetWebhooks = func(ctx context.Context, urls map[string]string) error { return setWebhooks(ctx, o.Dir, urls) }
		report, err := bench.Run(cmd.Context(), o)
		if err == nil {
			err = printVerdict(cmd, *asJSON, report, report.Result)
		}
		if err == nil {
			err = requireGuards(report.MissedGuards())
		}
		if err != nil {
			return fmt.Errorf("%w (the run is kept in %s)", err, o.Dir)
		} else if temporary {
			return os.RemoveAll(o.Dir)
		}
		return nil
	}
	cmd.AddCommand(benchHistoryCommand(asJSON), benchRecoveryCommand(asJSON))
	return cmd
}

// timedNotices returns a function that prints progress, from any goroutine.
func timedNotices(cmd *cobra.Command) func(message string) {
	var printing sync.Mutex
	return func(message string) {
		printing.Lock()
		defer printing.Unlock()
		fmt.Fprintln(cmd.ErrOrStderr(), time.Now().UTC().Format(time.TimeOnly), message)
	}
}
