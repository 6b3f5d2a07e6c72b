package cli

import (
	"github.com/spf13/cobra"

	"example.com/levee/internal/lab/study"
)

func studyDrowningCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drowning",
		Short: "Time the silence alarm for drowned sensors, in floods and outages",
		Long: `Drowning kills some of a subregion's sensors, or none, in a storm, a deep flood, an outage
of its storage node or of five, or both. It prints how soon a silence alarm opens, how soon it says that the
sensors have stopped, and how often one opens with nobody dead. Each seed takes about ten core-minutes.`,
		Example: "  levee study drowning --only nobody --seeds 20",
		Args:    cobra.NoArgs,
	}
	seed := cmd.Flags().Uint64("seed", 1, "the first seed")
	seeds := cmd.Flags().Uint16("seeds", 4, "run `N` seeds, from --seed upwards")
	only := cmd.Flags().String("only", "", "run only the cases whose name, such as 'deep flood, half', contains this `text`")
	workers := cmd.Flags().Uint("workers", 0, "run `N` simulations side by side (default: one a core)")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		runs := study.NewDrownings(*seed, int(*seeds), *only)
		if len(runs) == 0 {
			return usagef("there is nothing to run with --only %q and --seeds %d", *only, *seeds)
		}
		return runStudy(cmd, runs, *workers, *asJSON)
	}
	return cmd
}
