package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/internal/platform/pages"
	"example.com/levee/internal/platform/progress"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// maxSeeds bounds --seeds.
const maxSeeds = 1_000_000

// longRun is the virtual minutes, over all subregions and seeds, from which huge pages repay their cost.
const longRun = 100

func simCommand() *cobra.Command {
	var (
		options        sim.Options
		seeds, workers int
		verbose        bool
		record         string
		compare        []string
	)
	cmd := &cobra.Command{
		Use:   "sim [SCENARIO]",
		Short: "Run a scenario in virtual time, check every answer and print the figures",
		Long: `Sim runs the same sensor, storage and control code as a real cluster, in
virtual time. A large network uses many cores. The same scenario and seed give
the same output on any number of them.
It exits with status 1 if a promise is broken, or if it is interrupted. It then
still prints what has run.`,
		Example: `  levee sim storm --subregions 10 --for 1h
  levee sim masking --subregions 10 --seeds 8 --json
  levee sim storm --subregions 10 --set witnesses=0
  levee sim masking --subregions 6 --seeds 4 --compare witnesses=0,4,8
  levee sim hurricane --subregions 9 --set layout=small --set rate=1 --for 12h
  levee sim peak --subregions 10 --record run && levee check run --warmup 1m`,
		Args: cobra.MaximumNArgs(1),
	}
	flags, asJSON := addScenarioFlags(cmd).withPast(), addJSONFlag(cmd)
	cmd.Flags().DurationVar(&options.For, "for", sim.DefaultFor, "how much virtual time to run; a story, or the height of a surge, is fitted to it")
	cmd.Flags().BoolVar(&verbose, "verbose", false, "print the control processes' logs")
	cmd.Flags().StringVar(&record, "record", "", "write the truth, answers and alarms into a new `DIR`, for levee check")
	cmd.Flags().StringArrayVar(&compare, "compare", nil, "run each of a setting's values, as `KEY=A,B,C`, and print one table; repeatable")
	cmd.MarkFlagsMutuallyExclusive("compare", "record")
	requireGuards := addGuardsFlag(cmd)
	addSeedsFlags(cmd, &seeds, 1, &workers)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		variants, err := combinations(compare)
		if err != nil {
			return err
		}
		var scenarios []*scenario.Scenario
		subregions, longest := 0, time.Duration(0)
		for _, variant := range variants {
			varied := *flags
			varied.set = slices.Concat(flags.set, variant)
			sc, err := varied.load(args)
			if err != nil {
				return err
			}
			if options.For < time.Second || options.For > roster.Lifetime {
				return usagef("--for %v: use 1s to %v", options.For, roster.Lifetime)
			}
			length, err := flags.fitStory(sc, options.For)
			if err != nil {
				return err
			}
			scenarios, subregions, longest = append(scenarios, sc), subregions+sc.Layout.Subregions, max(longest, length)
		}
		options.For = longest
		if surge := scenarios[0].Surge; surge.Happens() {
			options.WarmUp = surge.HeightBegins()
		}
		if err := checkSeedsFlags(seeds, workers); err != nil {
			return err
		}
		if record != "" && seeds > 1 {
			return usagef("--record takes one seed, not %d", seeds)
		}
		if verbose {
			options.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		}
		if float64(subregions*seeds)*options.For.Minutes() >= longRun {
			pages.ForSimulations()
		}
		began, total := time.Now(), float64(len(scenarios)*seeds)*options.For.Seconds()
		meter := newMeter(cmd.ErrOrStderr(), total)
		options.Progress = func(step time.Duration) { meter.Add(step.Seconds()) }
		results := [][]*sim.Result{{nil}}
		if record != "" {
			results[0][0], err = sim.Record(cmd.Context(), scenarios[0], options, record)
		} else {
			results, err = sim.SideBySide(cmd.Context(), scenarios, options, seeds, workers)
		}
		if err != nil && !errors.Is(err, context.Canceled) {
			return err
		}
		simulated := 0.0
		for i := range results {
			results[i] = slices.DeleteFunc(results[i], func(r *sim.Result) bool { return r == nil })
			for _, r := range results[i] {
				simulated += r.Seconds
			}
		}
		if err != nil && simulated == 0 {
			return err
		}
		took := time.Since(began)
		fmt.Fprintf(cmd.ErrOrStderr(), "took %v: %.1f times real time\n", took.Round(100*time.Millisecond), simulated/took.Seconds())
		var missed []string
		for _, r := range slices.Concat(results...) {
			missed = append(missed, r.MissedGuards()...)
		}
		slices.Sort(missed)
		err = cmp.Or(err, requireGuards(slices.Compact(missed)))
		if compare != nil {
			return cmp.Or(printComparison(cmd, variants, results, seeds, *asJSON), err)
		}
		return cmp.Or(printSim(cmd, results[0], *asJSON), err)
	}
	return cmd
}

func addSeedsFlags(cmd *cobra.Command, seeds *int, usual int, workers *int) {
	cmd.Flags().IntVar(seeds, "seeds", usual, "run `N` seeds, from --seed upwards")
	cmd.Flags().IntVar(workers, "workers", 0, "run `N` seeds side by side (default: one a core)")
}

func checkSeedsFlags(seeds, workers int) error {
	if seeds < 1 || seeds > maxSeeds {
		return usagef("--seeds %d: use 1 to %d", seeds, maxSeeds)
	}
	if workers < 0 {
		return usagef("--workers %d: use 1 or more", workers)
	}
	return nil
}

func printSim(cmd *cobra.Command, results []*sim.Result, asJSON bool) error {
	all := struct {
		*sim.Result
		Runs []*sim.Result `json:"runs,omitempty"`
	}{Result: results[0]}
	if len(results) > 1 {
		all.Result, all.Runs = sim.Merged(results), results
	}
	if asJSON {
		if err := printJSON(cmd, all); err != nil {
			return err
		}
	} else {
		for _, r := range all.Runs {
			fmt.Fprintf(cmd.OutOrStdout(), "seed %d%s: %d broken promises, %d misbehaviour alarms; time to surface %v\n",
				r.Seeds[0], cutShort(r), r.BrokenPromises, r.MisbehaviourAlarms, &r.Surface.All)
			if r.Story != nil {
				fmt.Fprint(cmd.OutOrStdout(), r.Outcomes())
			}
		}
		fmt.Fprint(cmd.OutOrStdout(), plainLines(all.String()))
	}
	return failureIn(results)
}

// failureIn returns what makes some runs fail, or nil.
func failureIn(results []*sim.Result) error {
	broken := 0
	for _, r := range results {
		broken += r.BrokenPromises
	}
	if broken > 0 {
		return fmt.Errorf("%d broken promises", broken)
	}
	for _, r := range results {
		if err := storyLoss(r.Story); err != nil {
			return fmt.Errorf("seed %d: %w", r.Seeds[0], err)
		}
	}
	return nil
}

func cutShort(r *sim.Result) string {
	if !r.Interrupted {
		return ""
	}
	return fmt.Sprintf(", cut short at %.0f s", r.Seconds)
}

func newMeter(out io.Writer, total float64) *progress.Meter {
	return progress.NewMeter(total, func(message string) { fmt.Fprintln(out, message) })
}
