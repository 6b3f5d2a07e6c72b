package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

func studyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "study",
		Short:   "Rerun a comparison from the docs and save the data of its charts",
		Example: "  levee study radio --plots charts",
	}
	cmd.AddCommand(
		studyFloodsCommand(),
		studyMaskingCommand(),
		studyOutagesCommand(),
		studyDaysCommand(),
		studySightCommand(),
		studyDrowningCommand(),
		studyRadioCommand(),
		studySleepCommand(),
		studyDangerCommand(),
	)
	return cmd
}

// makePlotsDir fails before a study runs, rather than after. An empty dir asks for no plots.
func makePlotsDir(dir string) error {
	if dir == "" {
		return nil
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return fmt.Errorf("--plots: %w", err)
	}
	return nil
}
