package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/levee/client"
	"example.com/levee/internal/ops/backup"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/run/cluster"
)

func backupCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "backup TO",
		Short: "Save a running network in a new folder: readings, alarms, operator log and sealed keys",
		Long: `Save a running network in the new folder TO. On many machines, --dir is the
directory that 'levee init' made. The network's secrets are sealed to its recovery
key, which is in no backup: see 'levee recovery-key'. The readings are not sealed.

It fetches only what the newest backup beside TO lacks, and shares the other
files with that by hard links. Either can be deleted without harm to the other.
A shard that does not answer keeps its store from that backup.

Exit status: 0 whole, 3 saved but perhaps not whole or up to date,
4 saved with no store at all for some shard, 1 error, 2 usage.`,
		Example: "  levee backup /mnt/backups/monday --dir authority",
		Args:    cobra.ExactArgs(1),
	}
	dirFlag(cmd, &dir)
	var options backup.Options
	cmd.Flags().StringVar(&options.After, "after", "", "the earlier backup to add to, if that `folder` is not beside TO")
	// With this, one bad sector cannot spoil two backups. It is off because it fetches and stores
	// all of history again. Turn it on now and then, if backups share a disk. See journal/backups-by-pieces.md.
	cmd.Flags().BoolVar(&options.Full, "full", false, "share no file with an earlier backup")
	cmd.RunE = withClient(func() (client.Config, error) { return presentControls(cmd.Context(), dir) }, func(cmd *cobra.Command, args []string, c *client.Client) error {
		d, err := deploy.Open(dir)
		if err != nil {
			return err
		}
		if err := cluster.CheckScenario(d); err != nil {
			return fmt.Errorf("a backup of %s could not be restored: %w\nPut that file back from a control machine or an earlier backup", dir, err)
		}
		// Revisions made through the API, such as new tokens, are not in the directory until it learns them.
		learn := func(root *deploy.Root) error { return learnRevisions(cmd.Context(), root) }
		options.PostsAlarms = postsAlarms(d)
		contents, err := backup.Make(cmd.Context(), d, c, learn, args[0], options)
		if err != nil {
			return err
		}
		printBackup(cmd.OutOrStdout(), "Saved", contents, args[0])
		cmd.Printf("Its secrets are sealed to the recovery key %s.\n", contents.RecoveryKey)
		warnOfRecoveryKey(cmd, dir)
		warnOfClearBackups(cmd, backup.InTheClear(args[0], options.After))
		for _, path := range backup.KeysBeside(args[0], contents.RecoveryKey) {
			cmd.PrintErrf("warning: %s has the recovery key, so whoever takes the backups can open them. Keep it apart from them.\n", plain(path))
		}
		if slices.ContainsFunc(contents.Missed, func(m backup.Missed) bool { return m.Kept == 0 }) {
			return exitError{status: 4}
		} else if len(contents.Unsure)+len(contents.Missed) > 0 {
			return exitError{status: 3}
		}
		return nil
	})
	return cmd
}

func warnOfClearBackups(cmd *cobra.Command, paths []string) {
	const most = 3
	if len(paths) == 0 {
		return
	}
	named := strings.Join(paths[:min(most, len(paths))], ", ")
	if len(paths) > most {
		named += fmt.Sprintf(" and %d more", len(paths)-most)
	}
	cmd.PrintErrf("warning: an earlier release has left a network's keys in the clear in %s. Whoever reads them rules that network. "+
		"Once you keep a copy of the recovery key, delete or encrypt those backups, and their copies.\n", plain(named))
}

// presentControls returns where the control processes are now. The directory may be a copy from before they changed.
func presentControls(ctx context.Context, dir string) (config client.Config, err error) {
	if _, err := client.ReadConfig(dir); err != nil {
		return config, err
	}
	d, err := deploy.Open(dir)
	if err != nil {
		return config, err
	}
	root, err := d.OpenRoot()
	if err != nil {
		return config, err
	}
	if err := errors.Join(learnRevisions(ctx, root), root.Close()); err != nil {
		return config, fmt.Errorf("the network's revisions could not be read: is 'levee up' running?\n%w", err)
	}
	config, err = client.ReadConfig(dir)
	if err != nil || config.Replicas == d.Plan.Replicas && len(config.Servers) == len(d.Plan.ActiveControls()) {
		return config, err
	}
	const unfinished = "the control processes are being changed: finish 'levee grow', and give the command again"
	if d.Spread() {
		return config, errors.New(unfinished)
	}
	// On one machine the ports are in no revision, so a copy cannot learn them.
	return config, fmt.Errorf("%s lists %d control processes, and the network has %d. If this is an older copy of the directory, "+
		"give --dir the one that 'levee up' runs in. If it is that one, %s", d.File(deploy.InfoFile), len(config.Servers), len(d.Plan.ActiveControls()), unfinished)
}

func printBackup(out io.Writer, verb string, c *backup.Contents, where string) {
	size := fmt.Sprintf("%.1f MB", float64(c.Bytes)/1e6)
	if c.Reused > 0 && verb == "Saved" {
		size += fmt.Sprintf(", of which %.1f are new", float64(c.Bytes-c.Reused)/1e6)
	}
	fmt.Fprintf(out, "%s network %s as of %v in %s (%s).\n", verb, plain(c.Network), c.Began, where, size)
	for _, m := range c.Missed {
		has := "No earlier backup had its store whole, so subregions %v are NOT saved."
		if m.Kept != 0 {
			has = "Subregions %v are only as of " + m.Kept.String() + ", from an earlier backup."
		}
		fmt.Fprintf(out, "Shard %d sent no store. "+has+"\n  %s\n", m.Shard, m.Subregions, plain(strings.ReplaceAll(m.Why, "\n", "; ")))
	}
	if len(c.Unsure) > 0 {
		fmt.Fprintf(out, "Subregions %v were unavailable then, or control processes were out, behind or on new disks, so some of their readings may be gaps, and kept answers or the latest actions and revisions may be missing. Keep the last backup too, and make another after the repair.\n", c.Unsure)
	}
}
