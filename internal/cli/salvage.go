package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/internal/ops/backup"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/storage/salvage"
)

func salvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "salvage DIR (--out FILE | --csv FILE)",
		Short: "Read the stores of a machine that has outlived its network, or a backup that cannot be opened",
		Long: `Write the revisions of every store under DIR, and its sensors' and instruments'
readings, to the new file FILE. Write a control store's kept answers into the
directory FILE.kept.
Stop 'levee up' there first. This needs only DIR, and changes nothing in it.
'levee import' gives FILE to the restored network.

With --csv, DIR is a backup, and FILE gets its sensors' readings as a table. The
directory FILE.instruments gets its instruments and their readings, for 'levee
instruments apply' and 'post'. That needs no recovery key, but room beside FILE
for one shard's store.

Exit status: 0 all read, 3 written without what a damaged store hides, 1 error, 2 usage.`,
		Example: "  levee salvage /var/lib/levee --out east-2.salvage\n  levee salvage /mnt/backups/monday --csv readings.csv",
		Args:    cobra.ExactArgs(1),
	}
	out := cmd.Flags().String("out", "", "the new `file`")
	table := cmd.Flags().String("csv", "", "the new `file` for a backup's readings")
	cmd.MarkFlagsOneRequired("out", "csv")
	cmd.MarkFlagsMutuallyExclusive("out", "csv")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if _, err := os.Lstat(*table); err == nil {
			return fmt.Errorf("%s exists: give --csv a new file", *table)
		} else if *table != "" {
			return salvageBackup(cmd, args[0], *table)
		}
		if _, err := os.Lstat(*out); err == nil {
			return fmt.Errorf("%s exists, and may be another machine's: give --out a new file", *out)
		}
		stores, err := findStores(args[0])
		if _, notBackup := backup.SealedTo(args[0]); stores == nil && notBackup == nil {
			return fmt.Errorf("%s is a backup: give --csv for its readings, or use 'levee restore'", args[0])
		} else if err != nil || stores == nil {
			return errors.Join(fmt.Errorf("no store was read in %s", args[0]), err)
		}
		first, err := describeStores(stores)
		if err != nil {
			return err
		}
		var damage error
		keptDir, answers := *out+".kept", map[string]bool{}
		err = salvage.Write(*out, first, func(w *salvage.Writer) error {
			for _, store := range stores {
				w.Batches, w.Segments, w.Posts = 0, 0, 0
				key := sync.OnceValues(func() (*keys.Public, error) { return deploy.AuthorityKeysIn(folderOf(store)) })
				if err := cmp.Or(pebbledisk.Read(store, w.Add), pebbledisk.Hidden(store), pebbledisk.Torn(store), pebbledisk.OnceCut(store), salvageKept(store, key, keptDir, answers), deploy.CheckKeptRevisions(folderOf(store))); err != nil {
					damage = errors.Join(damage, fmt.Errorf("%s could not all be read, so keep it, and salvage its neighbours too: %w", store, err))
				}
				cmd.Printf("%s: %d batches and %d segments, and %d batches of instruments' readings\n", store, w.Batches, w.Segments, w.Posts)
				if err := cmd.Context().Err(); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		cmd.Printf("Wrote them and %d revisions. Give the file to the restored network with:\n  levee import %s --dir AUTHORITY\n", len(first.Revisions), *out)
		if len(answers) > 0 {
			cmd.Printf("Wrote %s into %s. Keep that for 'levee verify', since they are not imported.\n", count(len(answers), "kept answer"), keptDir)
		}
		if damage != nil {
			return exitError{3, damage}
		}
		return nil
	}
	return cmd
}

// findStores follows symbolic links, since any folder may have been put on another disk. It also finds stores that have been set aside.
func findStores(dir string, above ...fs.FileInfo) (stores []string, _ error) {
	info, err := os.Stat(dir)
	if err != nil || !info.IsDir() || info.Name() == "lost+found" || slices.ContainsFunc(above, func(a fs.FileInfo) bool { return os.SameFile(a, info) }) {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		return strings.HasPrefix(e.Name(), "MANIFEST-") || strings.HasPrefix(e.Name(), "OPTIONS-") || filepath.Ext(e.Name()) == ".sst"
	}) {
		// On a disk of its own, a store's folder has those that were set aside. Its other folders are passing copies.
		stores = []string{dir}
		entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return !strings.HasPrefix(e.Name(), deploy.StoreDir+".damaged-") })
	}
	for _, entry := range entries {
		found, failure := findStores(filepath.Join(dir, entry.Name()), append(above, info)...)
		stores, err = append(stores, found...), errors.Join(err, failure)
	}
	return stores, err
}

// describeStores returns a salvage file's first part, with each revision once.
func describeStores(stores []string) (first api.Salvage, _ error) {
	seen := map[string]bool{}
	for _, store := range stores {
		err := pebbledisk.Read(store, func(scan disk.Scanner) error {
			stamp, err := deploy.ReadStamp(scan)
			first.Practice = first.Practice || stamp != nil && stamp.Practice
			return err
		})
		if errors.Is(err, pebbledisk.ErrInUse) {
			return first, fmt.Errorf("%s: %w: stop 'levee up' first", store, err)
		}
		for _, r := range deploy.KeptRevisions(folderOf(store)) {
			if !seen[string(r.Signature)] {
				first.Revisions, seen[string(r.Signature)] = append(first.Revisions, r), true
			}
		}
	}
	return first, nil
}
