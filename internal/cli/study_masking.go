package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/internal/judge/study"
	"example.com/levee/internal/run/sim"
)

// maxDays bounds --days.
const maxDays = 1000

func studyMaskingCommand() *cobra.Command {
	var (
		seed                        uint64
		seeds, workers, part, parts int
		days                        float64
		only, plots                 string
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
	asJSON := addJSONFlag(cmd)
	cmd.Flags().Uint64Var(&seed, "seed", 1, "the first seed")
	addSeedsFlags(cmd, &seeds, 4, &workers)
	cmd.Flags().Float64Var(&days, "days", 0.05, "simulate `N` days of 40,000 sensors with no attacker")
	cmd.Flags().StringVar(&only, "only", "", "run only the cases whose \"attacker; water; storm\" contains this `text`; \"weather\" for those with no attacker")
	cmd.Flags().IntVar(&part, "part", 1, "run part `N` of --parts")
	cmd.Flags().IntVar(&parts, "parts", 1, "cut the study into `N` parts")
	cmd.Flags().StringVar(&plots, "plots", "", "save the charts as masking-*.json in this `directory`, for tools/plot to draw")
	cmd.RunE = func(cmd *cobra.Command, saved []string) error {
		switch err := checkSeedsFlags(seeds, workers); {
		case err != nil:
			return err
		case seeds > maxDays || !(days >= 0 && days <= maxDays):
			return usagef("--seeds %d --days %v: use at most %d of each", seeds, days, maxDays)
		case part < 1 || part > parts:
			return usagef("--part %d: use 1 to --parts, which is %d", part, parts)
		}
		jobs := slices.DeleteFunc(study.MaskingJobs(seed, seeds, days), func(j study.Job) bool { return !strings.Contains(j.String(), only) })
		if len(jobs) == 0 {
			return usagef("--only %q matches no case", only)
		}
		if err := makePlotsDir(plots); err != nil {
			return err
		}
		var outcomes study.Masking
		out := json.NewEncoder(cmd.OutOrStdout())
		take := func(o study.Outcome) error {
			outcomes = append(outcomes, o)
			if *asJSON {
				return out.Encode(o)
			}
			return nil
		}
		var err error
		if len(saved) == 0 {
			err = runMaskingPart(cmd, jobs, part, parts, workers, take)
		}
		for _, path := range saved {
			err = errors.Join(err, readOutcomes(path, take))
		}
		if err == nil && !*asJSON {
			_, err = fmt.Fprint(cmd.OutOrStdout(), outcomes)
		}
		if err == nil && plots != "" {
			err = outcomes.SaveCharts(plots)
		}
		if n := outcomes.BrokenPromises(); err == nil && n > 0 {
			err = fmt.Errorf("%d broken promises", n)
		}
		return err
	}
	return cmd
}

func runMaskingPart(cmd *cobra.Command, jobs []study.Job, part, parts, workers int, take func(study.Outcome) error) error {
	var mine []study.Job
	for i := part - 1; i < len(jobs); i += parts {
		mine = append(mine, jobs[i])
	}
	meter := newMeter(cmd.ErrOrStderr(), float64(len(mine)))
	sim.PreferHugePages()
	return study.RunMasking(cmd.Context(), mine, workers, func(o study.Outcome) error {
		meter.add(1)
		return take(o)
	})
}

func readOutcomes(path string, take func(study.Outcome) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	in := json.NewDecoder(file)
	in.DisallowUnknownFields()
	for {
		var o study.Outcome
		if err := in.Decode(&o); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s is not the --json output of this study: %w", path, err)
		}
		if err := take(o); err != nil {
			return err
		}
	}
}
