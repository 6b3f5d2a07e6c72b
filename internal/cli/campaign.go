package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/levee/internal/lab/campaign"
	"example.com/levee/internal/platform/pages"
	"example.com/levee/internal/world/scenario"
)

func campaignCommand() *cobra.Command {
	var (
		options      campaign.Options
		show, shrink bool
	)
	cmd := &cobra.Command{
		Use:   "campaign [FILE...]",
		Short: "Simulate random mixes of faults and attackers, and check promises and recovery",
		Long: `Each seed draws a small network with faults and attackers, and simulates nine
minutes of it. It passes if no promise is broken and the network recovers in
full once the faults stop. A few seeds begin with an outage of up to five hours.
One in 50 is an overload: a flood on little CPU, which must be well again 30 s
after its one fault. One in 25 is a takeover: a shard with a standby loses its
replicas, or only seems to. One in seven has several levees.
The command exits with status 1 if a seed fails.

Given files that --show or --shrink printed, it runs those in place of seeds.`,
		Example: `  levee campaign --seeds 2000
  levee campaign --seed 1234 --seeds 1
  levee campaign --seed 1234 --shrink > case.yaml
  levee campaign case.yaml`,
	}
	asJSON := addJSONFlag(cmd)
	cmd.Flags().Uint64Var(&options.First, "seed", 1, "the first seed")
	addSeedsFlags(cmd, &options.Seeds, 100, &options.Workers)
	cmd.Flags().IntVar(&options.StopAfter, "stop-after", 0, "stop once `N` seeds have failed")
	cmd.Flags().DurationVar(&options.Outage, "outage", 0, "begin every seed with an outage of so long, such as 12h or 3d")
	cmd.Flags().BoolVar(&options.Overload, "overload", false, "make every seed a flood on little CPU, with one fault")
	cmd.Flags().BoolVar(&options.Breaks, "breaks", false, "give every seed several levees")
	cmd.Flags().BoolVar(&options.Takeover, "takeover", false, "give every seed standbys, and take a shard's replicas away")
	cmd.Flags().BoolVar(&options.Divided, "divided", false, "play each network in parts, as levee sim does a large one")
	cmd.Flags().BoolVar(&options.Posts, "posts", false, "have instruments post and ask under each seed's faults")
	cmd.MarkFlagsMutuallyExclusive("overload", "outage", "takeover", "breaks")
	cmd.Flags().BoolVar(&show, "show", false, "print the seed's scenario and run nothing")
	cmd.Flags().BoolVar(&shrink, "shrink", false, "print the seed's scenario without the faults and attackers that its failure does not need")
	for _, single := range []string{"show", "shrink"} {
		cmd.MarkFlagsMutuallyExclusive(single, "seeds")
		cmd.MarkFlagsMutuallyExclusive(single, "json")
	}
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		if len(files) > 0 && (cmd.Flags().Changed("seed") || cmd.Flags().Changed("seeds")) {
			return usagef("give either files or --seed and --seeds")
		}
		if cmd.Flags().Changed("outage") && (len(files) > 0 || options.Outage < campaign.MinOutage || options.Outage > 14*day) {
			return usagef("--outage %v: use 15m to 14d, with seeds and not files", options.Outage)
		}
		for _, path := range files {
			sc, err := campaign.Load(path)
			if err != nil {
				return err
			}
			options.Saved, options.Seeds = append(options.Saved, sc), len(files)
		}
		if show || shrink {
			sc, err := onlyScenario(cmd.Context(), options)
			if err != nil {
				return err
			}
			return printSeed(cmd, options, sc, shrink)
		}
		if err := checkSeedsFlags(options.Seeds, options.Workers); err != nil {
			return err
		}
		if options.StopAfter < 0 {
			return usagef("--stop-after %d: use 1 or more", options.StopAfter)
		}
		meter := newMeter(cmd.ErrOrStderr(), float64(options.Seeds))
		options.Done = func(o campaign.Outcome) {
			fmt.Fprint(cmd.ErrOrStderr(), o)
			meter.Add(1)
		}
		pages.ForSimulations()
		report, err := campaign.Run(cmd.Context(), options)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(cmd, report)
		} else {
			fmt.Fprint(cmd.OutOrStdout(), report)
		}
		switch {
		case err != nil || len(report.Failed) == 0:
			return err
		case len(files) > 0:
			return fmt.Errorf("%d of %d files failed", len(report.Failed), len(files))
		}
		replay := fmt.Sprintf("levee campaign --seed %d --seeds 1", report.Failed[0].Seed)
		if options.Takeover {
			replay += " --takeover"
		}
		if options.Breaks {
			replay += " --breaks"
		}
		if options.Overload {
			replay += " --overload"
		}
		if options.Posts {
			replay += " --posts"
		}
		if options.Divided {
			replay += " --divided"
		}
		return fmt.Errorf("%d seeds failed; replay one with: %s", len(report.Failed), replay)
	}
	return cmd
}

func onlyScenario(ctx context.Context, o campaign.Options) (*scenario.Scenario, error) {
	switch len(o.Saved) {
	case 0:
		return o.Draw(ctx, o.First)
	case 1:
		return o.Saved[0], nil
	}
	return nil, usagef("--show and --shrink take one file, not %d", len(o.Saved))
}

func printSeed(cmd *cobra.Command, o campaign.Options, sc *scenario.Scenario, shrink bool) error {
	if shrink {
		outcome, err := o.Shrink(cmd.Context(), sc)
		if err != nil {
			return err
		}
		if len(outcome.Violations) == 0 {
			return fmt.Errorf("seed %d passes, so there is nothing to shrink", sc.Seed)
		}
		fmt.Fprint(cmd.ErrOrStderr(), outcome)
	}
	text, err := sc.YAML()
	if err == nil {
		_, err = cmd.OutOrStdout().Write(text)
	}
	return err
}
