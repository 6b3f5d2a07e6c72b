package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/levee/internal/ops/backup"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/ops/recovery"
	"example.com/levee/internal/platform/files"
)

func recoveryKeyCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "recovery-key",
		Short: "Save or change the key that opens the network's backups",
		Long: `Every backup's secrets are sealed to the recovery key, which is in no backup.
'levee init' or the first backup makes it, on this machine. Keep a copy somewhere
else, and apart from the backups: without one, they give only their readings.

By itself, the command says which key that is, and where it is kept.`,
		Example: "  levee recovery-key show --dir authority\n  levee recovery-key confirm /media/usb/levee.key --dir authority",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return changeRecoveryKey(cmd, dir, recovery.Ensure)
		},
	}
	dirFlag(cmd, &dir)
	cmd.AddCommand(showKeyCommand(&dir), confirmKeyCommand(&dir), newKeyCommand(&dir), unsealCommand())
	return cmd
}

func showKeyCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:     "show",
		Short:   "Print the recovery key and the earlier ones, to be kept away from this machine",
		Example: "  levee recovery-key show --dir authority > /media/usb/levee.key",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			d, record, err := withRecoveryKey(*dir, recovery.Ensure)
			if err != nil {
				return err
			}
			keys, err := recovery.Here(d)
			if keys.Only(record.Public) == nil {
				return errors.Join(err, fmt.Errorf("this machine has only the public half of %s: if the other is lost, give 'levee recovery-key new'", record.Public))
			}
			_, err = cmd.OutOrStdout().Write(keys.Text(d.Plan.ID()))
			return err
		},
	}
}

func confirmKeyCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "confirm FILE",
		Short: "Read back your copy of the recovery key, which ends the warnings",
		Long: `Check that FILE has the key to which backups are sealed. With - for FILE, paste it.
A file on the disk that has the network's directory is refused.
From then on 'levee restore' needs --recovery-key, since this user's spare is removed.`,
		Example: "  levee recovery-key confirm /media/usb/levee.key --dir authority\n  ssh vault cat levee.key | levee recovery-key confirm - --dir authority",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			copied, err := readRecoveryKeys(cmd, args[0])
			if err != nil {
				return err
			}
			return changeRecoveryKey(cmd, *dir, func(root *deploy.Root) (recovery.Record, error) {
				near := append(recovery.Places(*dir, copied.Publics()[len(copied)-1]), *dir, os.TempDir())
				if args[0] != "-" && slices.ContainsFunc(near, func(path string) bool { return files.SameDisk(path, args[0]) }) {
					return recovery.Record{}, fmt.Errorf("%s would be lost with this machine's disk: copy it to a stick, a password manager or another machine, "+
						"and give that file, or - to paste it", args[0])
				}
				return recovery.Confirm(root, copied)
			})
		},
	}
}

func newKeyCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "new",
		Short: "Seal the next backups to another key",
		Long: `Make a new recovery key, or take one that age-keygen has made elsewhere.
Earlier backups still open with their own key, and only with that. If it may be
in other hands, take a backup and delete those. Give the command in each copy of
the directory from which backups are taken.`,
		Example: "  levee recovery-key new --dir authority\n  levee recovery-key new --public \"$(age-keygen -y vault.key)\" --dir authority",
		Args:    cobra.NoArgs,
	}
	public := cmd.Flags().String("public", "", "the public `half` of your own key, whose private half then never comes to this machine")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		change := recovery.Renew
		if cmd.Flags().Changed("public") {
			change = func(root *deploy.Root) (recovery.Record, error) { return recovery.Adopt(root, *public) }
		}
		if err := changeRecoveryKey(cmd, *dir, change); err != nil {
			return err
		}
		cmd.Println("Earlier backups still open with their own key, so keep that for as long as you keep them.")
		return nil
	}
	return cmd
}

func unsealCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "unseal BACKUP --out DIR",
		Short:   "Write a backup's plan and keys in the clear, to mend a damaged file from them",
		Example: "  levee recovery-key unseal /mnt/backups/monday --recovery-key /media/usb/levee.key --out unsealed",
		Args:    cobra.ExactArgs(1),
	}
	keyFile := recoveryKeyFlag(cmd)
	out := cmd.Flags().String("out", "", "the new `directory`")
	_ = cmd.MarkFlagRequired("out") // it exists
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		b, _, err := openSealed(cmd, args[0], *keyFile)
		if err != nil {
			return err
		}
		if err := os.Mkdir(*out, 0o700); err != nil {
			return fmt.Errorf("the keys need a new directory: %w", err)
		}
		if err := b.Directory.SavePlan(*out); err != nil {
			return errors.Join(err, os.RemoveAll(*out))
		}
		cmd.Printf("Wrote every secret of network %s in %s. Take what you need, and delete it. Do not start it: 'levee restore' makes a network.\n", plain(b.Network), *out)
		return nil
	}
	return cmd
}

func withRecoveryKey(dir string, use func(*deploy.Root) (recovery.Record, error)) (d *deploy.Directory, record recovery.Record, err error) {
	if d, err = deploy.Open(dir); err != nil {
		return nil, record, err
	}
	err = d.WithRoot(func(root *deploy.Root) (err error) {
		record, err = use(root)
		return err
	})
	return d, record, err
}

// changeRecoveryKey says how things stand after a change.
func changeRecoveryKey(cmd *cobra.Command, dir string, change func(*deploy.Root) (recovery.Record, error)) error {
	_, record, err := withRecoveryKey(dir, change)
	if err != nil {
		return err
	}
	cmd.Printf("Backups are sealed to the recovery key %s.\n", plain(record.Public))
	if record.State == recovery.Confirmed {
		cmd.Println("You keep it away from this machine, and 'levee restore' takes it as --recovery-key.")
	} else {
		cmd.Print(keyAdvice(dir, record))
	}
	return nil
}

// keyAdvice asks for a copy of a key that has not been confirmed.
func keyAdvice(dir string, record recovery.Record) string {
	places := recovery.Places(dir, record.Public)
	if len(places) == 0 {
		return fmt.Sprintf("The recovery key is not on this machine, and no copy of it has been confirmed. Without one, no backup can be restored. Give one of:\n"+
			"  levee recovery-key confirm FILE --dir %s\n  levee recovery-key new --dir %[1]s\n", shellWord(dir))
	}
	return fmt.Sprintf("The recovery key is only on this machine, in %s.\nIf that is lost, no backup can be restored. Put a copy somewhere else, apart from the backups:\n"+
		"  levee recovery-key show --dir %s > FILE\n  levee recovery-key confirm FILE --dir %[2]s\n", strings.Join(places, " and "), shellWord(dir))
}

// offerRecoveryKey makes the key while somebody is there to save it, and before the directory is copied.
// The command's own work is done by then, so a failure does not change its status.
func offerRecoveryKey(cmd *cobra.Command, dir string) {
	if _, record, err := withRecoveryKey(dir, recovery.Ensure); err != nil {
		cmd.PrintErrln("warning: backups need a recovery key:", plainLines(err.Error()))
	} else if record.State != recovery.Confirmed {
		cmd.Print("\nBackups are sealed to a recovery key. ", keyAdvice(dir, record))
	}
}

// warnOfRecoveryKey speaks up for as long as backups depend on a key that may exist only on this machine.
func warnOfRecoveryKey(cmd *cobra.Command, dir string) {
	if record, _ := recovery.Read(dir); record.State == recovery.Unconfirmed { // the next backup reports a damaged record
		cmd.PrintErr("warning: ", keyAdvice(dir, record))
	}
}

func recoveryKeyFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("recovery-key", "", "the `file` with the key that opens the backup, or - to paste it (default this user's spare, if there is one)")
}

func readRecoveryKeys(cmd *cobra.Command, path string) (recovery.Keys, error) {
	if path != "-" {
		return recovery.ReadFile(path)
	}
	if in, ok := cmd.InOrStdin().(*os.File); ok && term.IsTerminal(int(in.Fd())) {
		cmd.PrintErrln("Paste the recovery key, and then press Enter and Ctrl-D.")
	}
	keys, err := recovery.Parse(cmd.InOrStdin())
	if err != nil {
		return nil, fmt.Errorf("standard input: %w", err)
	}
	return keys, nil
}

// openSealed opens a backup with the keys in a file, or else with this user's spare. It returns those keys.
func openSealed(cmd *cobra.Command, path, keyFile string) (*backup.Backup, recovery.Keys, error) {
	public, err := backup.SealedTo(path)
	if err != nil {
		return nil, nil, err
	}
	keys := recovery.Spare(public)
	if keyFile != "" && public != "" {
		if keys, err = readRecoveryKeys(cmd, keyFile); err != nil {
			return nil, nil, err
		}
	}
	b, err := backup.Open(path, keys)
	if errors.Is(err, backup.ErrNoKey) {
		err = fmt.Errorf("%w\nGive --recovery-key your copy of that key, or the %s in the directory that was backed up.\n"+
			"If every copy is lost, this still gives the readings:\n  levee salvage %s --csv readings.csv", err, deploy.RecoveryKeyFile, shellWord(path))
	}
	return b, keys, err
}
