package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/ops/recovery"
	"example.com/levee/internal/run/cluster"
)

func replaceRootCommand() *cobra.Command {
	var change deploy.RootChange
	change.Field, change.Publish = cluster.ReadField, levelRevisions
	cmd := &cobra.Command{
		Use:   "replace-root",
		Short: "Lock out whoever has an old backup, or a copy of the directory",
		Long: `Replace-root gives a running network a new root and CA, a new signer for the Authority
and for each storage node, new built-in tokens, a new secret for the webhook and a new
recovery key. It ends every named token. It needs no token, so it works after a thief
has locked you out. The machines restart together, and no reading is lost.

On many machines it needs the key that 'levee master-key' has made, and each machine
its pin. If it breaks off, or a machine is down, give it again: that ends no more tokens.

Sensors' keys cannot be replaced by air, so the thief can still forge readings by radio.

Exit status: 0 the old root rules no machine, 3 give the command again, 1 error, 2 usage.`,
		Example: "  levee replace-root --master-key /media/usb/master --dir authority --comment 'backup disk stolen'",
		Args:    cobra.NoArgs,
	}
	dirFlag(cmd, &change.Dir)
	note, flags := noteFlags(cmd), cmd.Flags()
	masterKey := flags.String("master-key", "", "the `folder` that 'levee master-key' made; one machine needs none")
	flags.BoolVar(&change.LeaveBehind, "leave-behind", false, "go on without machines that do not answer; they are cut off until the command is given again")
	flags.BoolVar(&change.Anew, "anew", false, "make another root, though some machine still lacks the last one")
	flags.BoolVar(&change.IgnoreDown, "ignore-down", false, "do not wait for the network to answer again, if the new root is not the cause")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if err := note.Check(); err != nil {
			return usageError(err)
		}
		if change.Master, err = masterFor(change.Dir, *masterKey); err != nil {
			return err
		}
		change.Report = reporter(cmd)
		change.Action = func(what, subject string) *api.Action { return new(note.Action(api.TimeOf(time.Now()), what, subject)) }
		// Whoever could open the old backups must not get the new root from the next one.
		change.BeforeCommit = func(root *deploy.Root) error {
			_, err := recovery.Renew(root)
			return err
		}
		err = change.Run(cmd.Context())
		if err == nil || change.Made() {
			adviseAfterNewRoot(cmd, change.Dir)
		}
		return unfinished(cmd, err)
	}
	return cmd
}

// masterFor returns nil for a network on one machine.
func masterFor(dir, path string) (*deploy.Master, error) {
	d, err := deploy.Open(dir)
	if err != nil {
		return nil, err
	}
	switch err := d.CheckRoot(); {
	case err != nil:
		return nil, err
	case !d.Spread() && path != "":
		return nil, usagef("a network on one machine has no master key: leave out --master-key")
	case !d.Spread():
		return nil, nil
	case path == "":
		return nil, usagef("a network on many machines needs --master-key. If you have none, 'levee master-key FOLDER' makes one")
	}
	return d.ReadMaster(path)
}

func adviseAfterNewRoot(cmd *cobra.Command, dir string) {
	cmd.Printf(`
Every earlier token has ended. What is left to you:
  Hand out the tokens and the CA in %s, and add the named tokens again.
  Give each webhook's receiver its new secret, from 'levee alarms webhook-secret'. One that checks signatures refuses alarms until then.
  Hand out %s, for 'levee verify'.
  Take a backup. An earlier one, or another copy of the directory, has only the old root.
`, filepath.Join(dir, deploy.InfoFile), filepath.Join(dir, "public.json"))
	offerRecoveryKey(cmd, dir)
}

func masterKeyCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "master-key FOLDER",
		Short: "Make the key that may replace the root, and check that every machine has its pin",
		Long: `The master key lets 'levee replace-root' lock out a thief of a backup, or of --dir.
This makes it in FOLDER, unless that has it, with a pin for each machine. Keep FOLDER
apart from --dir and from the backups, such as on a stick.

Copy each NAME.pin by hand to that machine's directory, as the file 'pin'. Nothing has
to restart. No command can do that for you, since the thief could then do it first.
Give this command again to check the pins, and after adding or rekeying machines.

Exit status: 0 every machine answers to the key, 3 some do not yet, 1 error, 2 usage.`,
		Example: "  levee master-key /media/usb/master --dir authority",
		Args:    cobra.ExactArgs(1),
	}
	dirFlag(cmd, &dir)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		folder := args[0]
		d, err := deploy.Open(dir)
		if err != nil {
			return err
		}
		master, made, err := d.EnsureMaster(folder)
		if err != nil {
			return err
		}
		if made {
			cmd.Printf("Made the master key of network %s in %s. Keep that apart from %s and from the backups.\n", d.Plan.ID(), folder, dir)
			return askForPins(cmd, folder, d.Hosts()[0].Name, errors.New("No machine has its pin yet")) //nolint:staticcheck // it is printed as a sentence
		}
		unpinned, why := master.Unpinned(cmd.Context(), d)
		if why != nil {
			return askForPins(cmd, folder, unpinned[0], fmt.Errorf("%w\n%d of %d machines are down, or lack their pins", why, len(unpinned), len(d.Hosts())))
		}
		cmd.Printf("All %d machines answer to the master key.\n", len(d.Hosts()))
		return nil
	}
	return cmd
}

func askForPins(cmd *cobra.Command, folder, example string, state error) error {
	return unfinished(cmd, fmt.Errorf("%w. Copy each to its machine's directory, for the user who runs levee there:\n  rsync --chown=levee: %s %s:/var/lib/levee/%s\nThen %w",
		state, shellWord(deploy.PinPath(folder, example)), example, deploy.PinFile, deploy.ErrUnfinished))
}
