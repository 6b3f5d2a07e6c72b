package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/ops/backup"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/storage/salvage"
)

// salvageBackup writes a backup's readings to a new CSV file, which is whole and on disk if it exists. It needs no key.
// Instruments' readings go in a folder beside it, which is whole by then too.
func salvageBackup(cmd *cobra.Command, from, out string) error {
	saved, err := backup.OpenStores(from)
	if err != nil {
		return err
	}
	public, err := saved.Directory.FirstPublicKeys()
	if err != nil {
		return err
	}
	postsDir := out + ".instruments"
	if _, err := os.Lstat(postsDir); err == nil {
		return fmt.Errorf("%s exists, and may be another backup's: give --csv another name", postsDir)
	}
	revisions, damage := saved.Revisions()
	catalog := new(instrument.Shelf).Of(revisions)
	posts := backup.NewInstruments(postsDir, catalog)
	file, err := os.OpenFile(out+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	plan := saved.Directory.Plan
	table := salvage.NewTable(file, plan, public)
	authority := func() (*keys.Public, error) { return public, nil }
	keptDir, answers := out+".kept", map[string]bool{}
	for shard := 0; shard < plan.Shards() && err == nil; shard++ {
		var leftOut error
		leftOut, err = saved.Read(cmd.Context(), shard, filepath.Dir(out), func(store string) error {
			unread := pebbledisk.Read(store, func(scan disk.Scanner) error {
				return errors.Join(table.Add(scan, plan.Owned(plan.ReplicasOf(shard)[0])), posts.Add(scan))
			})
			damage = errors.Join(damage, unread, salvageKept(store, authority, keptDir, answers))
			return errors.Join(table.Flush(), posts.Flush(), cmd.Context().Err())
		})
		damage = errors.Join(damage, leftOut)
	}
	if err := errors.Join(err, saveDeclarations(postsDir, catalog, posts), table.Flush(), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()), os.RemoveAll(postsDir))
	}
	if err := errors.Join(os.Rename(file.Name(), out), files.Sync(filepath.Dir(out))); err != nil {
		return err
	}
	printBackup(cmd.OutOrStdout(), "Read", saved.Contents, from)
	cmd.Printf("Wrote %s to %s. The Authority has signed %d. The other %d were not yet sealed, and nothing has checked that their sensors made them.\n"+
		"The file says nothing of what is missing.\n", count(table.Signed+table.Unchecked, "reading"), out, table.Signed, table.Unchecked)
	if len(answers) > 0 {
		cmd.Printf("Wrote %s into %s, for 'levee verify'.\n", count(len(answers), "kept answer"), keptDir)
	}
	printSalvagedInstruments(cmd, postsDir, catalog, posts)
	if posts.Nameless > 0 {
		damage = errors.Join(damage, fmt.Errorf("the backup's revisions name no instrument for %s, so those go by numbers", count(posts.Nameless, "reading")))
	}
	if damage != nil {
		return exitError{3, fmt.Errorf("the file may lack readings: %w", damage)}
	} else if len(saved.Missed) > 0 {
		return exitError{status: 3}
	}
	return nil
}
