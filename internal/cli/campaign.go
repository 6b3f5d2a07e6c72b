package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/levee/internal/judge/campaign"
	"example.com/levee/internal/run/sim"
)

func campaignCommand() *cobra.Command {
	var (
		options      campaign.Options
		show, shrink bool
	)
	cmd := &cobra.Command{
		Use:   "campaign",
		Short: "Simulate random mixes of faults and attackers, and check promises and recovery",
		Long: `Each seed draws a small network with faults and attackers, and simulates nine
minutes of it. It passes if no promise is broken and the network recovers in
full once the faults stop. The command exits with status 1 if a seed fails.`,
		Example: `  levee campaign --seeds 2000
  levee campaign --seed 1234 --seeds 1
  levee campaign --seed 1234 --shrink > case.yaml`,
		Args: cobra.NoArgs,
	}
	asJSON := addJSONFlag(cmd)
	cmd.Flags().Uint64Var(&options.First, "seed", 1, "the first seed")
	addSeedsFlags(cmd, &options.Seeds, 100, &options.Workers)
	cmd.Flags().IntVar(&options.StopAfter, "stop-after", 0, "stop once `N` seeds have failed")
	cmd.Flags().BoolVar(&show, "show", false, "print the seed's scenario and run nothing")
	cmd.Flags().BoolVar(&shrink, "shrink", false, "print the seed's scenario without the faults and attackers that its failure does not need")
	for _, single := range []string{"show", "shrink"} {
		cmd.MarkFlagsMutuallyExclusive(single, "seeds")
		cmd.MarkFlagsMutuallyExclusive(single, "json")
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if show || shrink {
			return printSeed(cmd, options.First, shrink)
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
			meter.add(1)
		}
		sim.PreferHugePages()
		report, err := campaign.Run(cmd.Context(), options)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(cmd, report)
		} else {
			fmt.Fprint(cmd.OutOrStdout(), report)
		}
		if err == nil && len(report.Failed) > 0 {
			err = fmt.Errorf("%d seeds failed; replay one with: levee campaign --seed %d --seeds 1", len(report.Failed), report.Failed[0].Seed)
		}
		return err
	}
	return cmd
}

func printSeed(cmd *cobra.Command, seed uint64, shrink bool) error {
	sc, err := campaign.Draw(seed)
	if err != nil {
		return err
	}
	if shrink {
		outcome, err := campaign.Shrink(cmd.Context(), sc)
		if err != nil {
			return err
		}
		if len(outcome.Violations) == 0 {
			return fmt.Errorf("seed %d passes, so there is nothing to shrink", seed)
		}
		fmt.Fprint(cmd.ErrOrStderr(), outcome)
	}
	text, err := sc.YAML()
	if err == nil {
		_, err = cmd.OutOrStdout().Write(text)
	}
	return err
}
