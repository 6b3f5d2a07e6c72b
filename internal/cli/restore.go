package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/ops/backup"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/ops/recovery"
	"example.com/levee/internal/run/cluster"
)

func restoreCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "restore FROM...",
		Short: "Make a network again from a backup, in an empty directory",
		Long: `Check the backup in FROM, and make its network in --dir, which must be empty.
Stop what is left of the old network first. Slots since the backup become gaps,
unless 'levee salvage' finds their readings on a disk that has survived.
If the command breaks off, give it again.

It needs the backup's recovery key: give --recovery-key your copy. Until you have
confirmed one, the user who took the backup has a spare, which is found by itself.

If the storage machines still run, give --authority-only. That loses no reading,
alarm or action, but kept answers are only summaries until you salvage them.

To go back from an upgrade, FROM is the machine's ` + deploy.FallbackDir + ` folder. On many
machines, name that folder of the authority, and that of each control machine.

Exit status: 0 restored, 3 restored but for what the backup lacks or has only
from an earlier time, 1 error, 2 usage.`,
		Example: "  levee restore /mnt/backups/monday --recovery-key /media/usb/levee.key --dir restored\n  levee up --dir restored",
		Args:    cobra.MinimumNArgs(1),
	}
	dirFlag(cmd, &dir)
	keyFile := recoveryKeyFlag(cmd)
	// This keeps a rehearsal from paging anybody. It is off because a real restore must post its
	// alarms. Turn it on in a script that tries out a backup. See journal/salvage.md.
	practice := cmd.Flags().Bool("practice", false, "make a copy for practice, which posts no alarms")
	// This saves a visit to every storage machine. It is off because it restores no
	// readings. Turn it on if only the control site is lost. See journal/salvage.md.
	authorityOnly := cmd.Flags().Bool("authority-only", false, "bring back only the directory from which the running network is managed")
	cmd.MarkFlagsMutuallyExclusive("practice", "authority-only")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		b, keys, err := openBackup(cmd, args, *keyFile)
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		if *authorityOnly {
			d, err := b.Directory.RestoreAuthority(dir)
			if err != nil {
				return err
			}
			fmt.Fprintf(out, "Restored the authority of network %s as of %v in %s. The network itself is not changed.\n"+
				"It knows of no later move, rekey or growth. So copy a storage node's revisions.json into it, if that has one, and run 'levee hosts' there.\n"+
				"Make a share for each lost machine with:\n  levee init --host NAME --dir %[3]s --out SHARE\n"+
				"Once those run, give 'levee hosts apply' with the present list, which starts any process that they lack.\n", plain(b.Network), b.Began, dir)
			return inheritKey(cmd, d, keys)
		}
		posts := b.PostsAlarms || postsAlarms(b.Directory) // a sealed plan does not show it, and only a sealed backup notes it
		if in, ok := cmd.InOrStdin().(*os.File); ok && posts && !cmd.Flags().Changed("practice") && term.IsTerminal(int(in.Fd())) {
			var answered bool
			if *practice, answered = ask(cmd, "This network posts its alarms to a webhook. Is this a copy for practice, which must post none? [y/n] "); !answered {
				return errors.New("nothing was restored: answer y or n")
			}
		}
		d, err := b.Restore(cmd.Context(), dir, cluster.ReadField, *practice)
		if err != nil {
			return err
		}
		printRestored(out, b, d, posts)
		if len(b.Lacking) > 0 {
			fmt.Fprintf(out, "The backup has no store for subregions %v, so their readings, alarms and actions are NOT restored. Use another backup if you have one.\n", b.Lacking)
		}
		for _, sentence := range b.Shortfalls() {
			fmt.Fprintln(out, sentence)
		}
		if err := inheritKey(cmd, d, keys); err != nil {
			return err
		}
		if len(b.Lacking)+len(b.Missed)+len(b.Shortfalls()) > 0 {
			return exitError{status: 3}
		}
		return nil
	}
	return cmd
}

// openBackup also returns the keys that it used.
func openBackup(cmd *cobra.Command, paths []string, keyFile string) (*backup.Backup, recovery.Keys, error) {
	if len(paths) > 1 || deploy.IsFallback(paths[0]) {
		b, err := backup.OpenCopies(paths...)
		return b, nil, err
	}
	return openSealed(cmd, paths[0], keyFile)
}

// inheritKey also says which key that is, since the lost network may have changed it after the backup.
func inheritKey(cmd *cobra.Command, restored *deploy.Directory, keys recovery.Keys) error {
	if err := recovery.Inherit(restored, keys); err != nil {
		return fmt.Errorf("the network is restored, but has no copy of its recovery key, so keep yours: %w", err)
	}
	if record, _ := recovery.Read(restored.Path); record.Public != "" { // Inherit has read it
		cmd.Printf("Its backups are sealed to the recovery key %s. If you have changed that since, change it again.\n", plain(record.Public))
	}
	warnOfRecoveryKey(cmd, restored.Path)
	return nil
}

func postsAlarms(d *deploy.Directory) bool {
	address := d.PostsTo()
	if sc, err := cluster.ReadScenario(d); err == nil {
		address = cmp.Or(address, sc.Deployment.Webhook)
	}
	isURL := func(address string) bool { return address != "" && address != webhook.None }
	return slices.ContainsFunc(append(d.DistrictsPostTo(), address), isURL) && !d.Practice()
}

// ask reads a yes or a no.
func ask(cmd *cobra.Command, question string) (yes, answered bool) {
	cmd.PrintErr(question)
	line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // no line is no answer
	yes, answered = map[string]bool{"y": true, "yes": true, "n": false, "no": false}[strings.ToLower(strings.TrimSpace(line))]
	return yes, answered
}

func printRestored(out io.Writer, b *backup.Backup, d *deploy.Directory, posts bool) {
	printBackup(out, "Restored", b.Contents, d.Path)
	if d.Practice() {
		fmt.Fprintln(out, "It is a copy for practice, and posts no alarms.")
	} else if posts {
		fmt.Fprintln(out, "It posts its alarms to the network's webhook. For a rehearsal, restore it again with --practice.")
	}
	if was := b.Directory.Plan.Retention; d.Plan.Retention != was {
		fmt.Fprintf(out, "The backup is so old that most of its readings would be deleted at once, so the retention is now %v. To let them go:\n"+
			"  levee settings set retention=%v --dir %s\n", api.Duration(d.Plan.Retention), api.Duration(was), d.Path)
	}
	if !d.Practice() {
		fmt.Fprintln(out, "If the old sensors/N/data folders are left, copy them into the new directory before it starts. Their flash has the readings that were still unconfirmed.")
	}
	if len(d.Hosts()) == 0 {
		fmt.Fprintf(out, "Start it with:\n  levee up --dir %s\n", d.Path)
	} else {
		fmt.Fprintf(out, "Copy %s to an empty directory on each machine, and run there:\n  levee up --host NAME --dir SHARE\n", d.SharePath("NAME"))
	}
}
