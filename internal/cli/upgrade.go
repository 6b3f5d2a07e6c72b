package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/run/cluster"
)

func upgradeCommand() *cobra.Command {
	upgrade := deploy.Upgrade{HostChange: deploy.HostChange{Field: cluster.ReadField, Learn: learnRevisions}}
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Restart every machine together with this release, while the sensors go on",
		Long: `Upgrade takes a running network to the levee that you give the command with. First
install that on every machine, in place of the one that 'levee up' was started from.
If a machine lacks it, or lacks the space, upgrade names that machine and changes nothing.

Each machine keeps its stores and its old program in ` + deploy.FallbackDir + `, and restarts.
On many machines, --dir gets such a copy of itself, which the way back needs too.
If the new program fails to start on one, all go back to the old.
A network of four shards or more then gets the standbys and gateways that it lacks.
It needs the directory that has operator.json, and calls machines as 'levee hosts apply' does.
It is safe to repeat, and must be repeated if it is killed.

Exit status: 0 the new release is answering, 3 a machine does not answer yet or a subregion is not up again, 1 error, 2 usage.`,
		Example: "  levee upgrade --dir authority\n  levee upgrade --discard-copies --dir authority",
		Args:    cobra.NoArgs,
	}
	dirFlag(cmd, &upgrade.Dir)
	cmd.Flags().BoolVar(&upgrade.LeaveBehind, "leave-behind", false, "go on without machines that do not answer but may still be at work; their subregions are unavailable until they follow")
	cmd.Flags().BoolVar(&upgrade.IgnoreDown, "ignore-down", false, "stop waiting for what has been down since an earlier try, if the upgrade is not the cause")
	discard := cmd.Flags().Bool("discard-copies", false, "upgrade nothing, and remove the copies that the machines keep to go back to")
	cmd.MarkFlagsMutuallyExclusive("leave-behind", "discard-copies")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if upgrade.Report = reporter(cmd); *discard {
			return unfinished(cmd, upgrade.Discard(cmd.Context()))
		}
		if upgrade.Program, err = cluster.OwnProgram(); err != nil {
			return err
		}
		if err = upgrade.Run(cmd.Context()); upgrade.InForce() {
			// A machine that is out fails both steps in the same words.
			if failure := addReservesAfterUpgrade(cmd.Context(), upgrade.Dir, upgrade.Report); err == nil || !errors.Is(failure, deploy.ErrMachinesAway) {
				err = errors.Join(failure, err)
			}
		}
		if err != nil {
			return unfinished(cmd, err)
		}
		offerRecoveryKey(cmd, upgrade.Dir)
		return nil
	}
	return cmd
}
