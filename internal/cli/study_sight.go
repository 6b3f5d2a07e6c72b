package cli

import (
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/internal/lab/study"
	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/scenario"
)

func studySightCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sight",
		Short: "Show how far apart satellite links may be, to keep a flood in sight when the towers fail",
		Long: `Sight takes out every storage node between two that keep their links, and floods all
that lies between. It prints how many alarming readings come out along the levee, how soon,
and when the danger alarms are raised. Each run takes about four core-seconds for each subregion.`,
		Example: "  levee study sight --apart 20,40 --share 0.6",
		Args:    cobra.NoArgs,
	}
	var base study.Sight
	spacings := cmd.Flags().IntSlice("apart", []int{10, 40, 60}, "the `subregions` from one link to the next")
	backhauls := cmd.Flags().StringSlice("backhaul", []string{"satellite"}, "the `names` of the links")
	faults := cmd.Flags().StringSlice("fault", []string{string(scenario.Cut), string(scenario.PowerLoss)}, "what happens to the nodes between: `cut, power-loss or mix`")
	cmd.Flags().BoolVar(&base.OneEnd, "one-end", false, "end the levee before the second link, so that there is only one way out")
	cmd.Flags().Float64Var(&base.Share, "share", 0.33, "the `share` of pressure readings that are alarming")
	cmd.Flags().DurationVar(&base.For, "for", 150*time.Second, "time the readings of this much of the outage")
	attacker := cmd.Flags().String("attack", "", "the `kind` of attacker at work in every fifth subregion")
	cmd.Flags().Uint64Var(&base.Seed, "seed", 1, "the seed")
	cmd.Flags().StringArrayVar(&base.Set, "set", nil, "change a scenario `KEY=VALUE`, such as radio.fringe=0.5")
	workers := cmd.Flags().Uint("workers", 0, "run `N` simulations side by side (default: one a core)")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if base.For <= 0 {
			return usagef("--for %v: use a time above 0", base.For)
		}
		var runs study.Sights
		for _, apart := range *spacings {
			if apart < 2 {
				return usagef("--apart %d: use 2 or more", apart)
			}
			for _, fault := range *faults {
				if what := scenario.Action(fault); what != scenario.Cut && what != scenario.PowerLoss && what != study.SightMix {
					return usagef("--fault %s: use %s, %s or %s", fault, scenario.Cut, scenario.PowerLoss, study.SightMix)
				}
				for _, backhaul := range *backhauls {
					run := base
					run.Apart, run.What, run.Backhaul, run.Attack = apart, scenario.Action(fault), backhaul, attack.Kind(*attacker)
					runs = append(runs, run)
				}
			}
		}
		return runStudy(cmd, runs, *workers, *asJSON)
	}
	return cmd
}
