package cli

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/run/roles"
	"example.com/levee/internal/world/scenario"
)

func runCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:     "run ROLE N",
		Short:   "Be one process of a cluster; 'levee up' starts these",
		Example: "  levee run storage 43",
		Hidden:  true,
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			who, err := scenario.ParseTarget(args[0] + " " + args[1])
			if err != nil {
				return usageError(err)
			}
			if who.More > 0 {
				return usagef("%s is more than one process", who)
			}
			// LEVEE_LOG=debug also says why each link, caller or request failed. It is off because an outage or a
			// stranger would then fill the log. Turn it on to find why processes do not meet. See journal/switches.md.
			var level slog.Level
			if text := os.Getenv("LEVEE_LOG"); text != "" {
				if err := level.UnmarshalText([]byte(text)); err != nil {
					return usagef("LEVEE_LOG: %w", err)
				}
			}
			return cluster.Be(dir, who.Process(), cmd.InOrStdin(), cmd.OutOrStdout(), level, func(p *cluster.Process) error {
				return roles.Run(cmd.Context(), p)
			})
		},
	}
	dirFlag(cmd, &dir)
	return cmd
}
