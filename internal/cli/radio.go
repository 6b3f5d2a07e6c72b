package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/run/cluster"
)

func radioCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "radio",
		Short: "Print the radio simulator's totals, and how far it runs behind real time",
		Long: `Radio adds up the meters of every radio process, each since it last started.
It needs the directory that has operator.json, and fails if a radio does not answer.`,
		Example: "  levee radio --dir authority --json",
		Args:    cobra.NoArgs,
	}
	var dir string
	dirFlag(cmd, &dir)
	asJSON := addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		d, err := deploy.Open(dir)
		if err != nil {
			return err
		}
		radios, err := cluster.RadioClient(d)
		if err != nil {
			return err
		}
		figures, err := radios.Figures(cmd.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, figures)
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), figures)
		return err
	}
	return cmd
}
