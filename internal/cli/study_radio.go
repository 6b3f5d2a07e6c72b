package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/internal/lab/study"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func studyRadioCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "radio [SCENARIO]",
		Short: "Compare what witness encodings and routings cost the busiest sensor",
		Long: `Radio simulates a scenario, by default storm on 10 subregions, with every
routing, encoding and number of witnesses, on the same seeds. It prints a table.
Only the queries that watch for alarming readings run, unless --set gives a rate.`,
		Example: `  levee study radio --plots charts
  levee study radio --witnesses 8 --set layout=long`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addRadioStudyFlags(cmd, "storm")
	var witnesses []int
	cmd.Flags().IntSliceVar(&witnesses, "witnesses", []int{2, 4, 8, 12}, "the `numbers` of witnesses to compare with none")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		witnesses = slices.Compact(slices.Sorted(slices.Values(witnesses)))
		if len(witnesses) == 0 || witnesses[0] < 1 || witnesses[len(witnesses)-1] > roster.MaxWitnesses {
			return usagef("--witnesses %v: use numbers from 1 to %d", witnesses, roster.MaxWitnesses)
		}
		sc, err := flags.prepare(args, len(study.RadioVariants(witnesses)))
		if err != nil {
			return err
		}
		rows, err := study.Radio(cmd.Context(), sc, flags.options, witnesses, flags.seeds, flags.workers)
		if err != nil {
			return err
		}
		shown := sc.Protocol.Witnesses
		if !slices.Contains(witnesses, shown) {
			shown = witnesses[len(witnesses)-1]
		}
		return flags.show(rows, func(dir string) error { return rows.SaveCharts(dir, sc.Protocol.Routing, shown) })
	}
	return cmd
}

// radioStudyFlags are those of a study that runs variants of one scenario.
type radioStudyFlags struct {
	scenario *scenarioFlags
	// fallback is the scenario if none is named.
	fallback       string
	asJSON         *bool
	options        sim.Options
	seeds, workers int
	plots          string
}

func addRadioStudyFlags(cmd *cobra.Command, fallback string) *radioStudyFlags {
	f := &radioStudyFlags{scenario: addScenarioFlags(cmd), fallback: fallback, asJSON: addJSONFlag(cmd)}
	cmd.Flags().DurationVar(&f.options.For, "for", 15*time.Minute, "how much virtual time each run covers")
	cmd.Flags().StringVar(&f.plots, "plots", "", "save the charts as radio-*.json in this `directory`, for tools/plot to draw")
	addSeedsFlags(cmd, &f.seeds, 2, &f.workers)
	return f
}

// prepare checks the flags, loads the scenario, and shows the progress of a given number of
// variants.
func (f *radioStudyFlags) prepare(args []string, variants int) (*scenario.Scenario, error) {
	cmd := f.scenario.cmd
	if len(args) == 0 {
		args = []string{f.fallback}
		if !cmd.Flags().Changed("subregions") {
			if err := cmd.Flags().Set("subregions", "10"); err != nil {
				return nil, err
			}
		}
	}
	f.scenario.set = slices.Insert(f.scenario.set, 0, "queries.rate=0")
	sc, err := f.scenario.load(args)
	if err != nil {
		return nil, err
	}
	if f.options.For < 2*sim.DefaultWarmUp || f.options.For > 24*time.Hour {
		return nil, usagef("--for %v: use %v to 24h", f.options.For, 2*sim.DefaultWarmUp)
	}
	if err := checkSeedsFlags(f.seeds, f.workers); err != nil {
		return nil, err
	}
	meter := newMeter(cmd.ErrOrStderr(), float64(f.seeds*variants)*f.options.For.Seconds())
	f.options.Progress = func(step time.Duration) { meter.Add(step.Seconds()) }
	return sc, makePlotsDir(f.plots)
}

// show prints a study's table, and saves its charts if they were asked for.
func (f *radioStudyFlags) show(rows fmt.Stringer, saveCharts func(dir string) error) (err error) {
	if *f.asJSON {
		err = printJSON(f.scenario.cmd, rows)
	} else {
		_, err = fmt.Fprint(f.scenario.cmd.OutOrStdout(), rows)
	}
	if err != nil || f.plots == "" {
		return err
	}
	return saveCharts(f.plots)
}
