package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/serve/proof"
)

// salvageKept writes a store's kept answers into dir, as 'levee actions --save' would, and adds their ids to written.
// It asks for the Authority's key only if the store has any.
func salvageKept(store string, key func() (*keys.Public, error), dir string, written map[string]bool) error {
	err := pebbledisk.Read(store, func(scan disk.Scanner) error {
		return kept.Every(scan, func(r kept.Record) error {
			public, err := key()
			if err != nil {
				return err
			}
			authority := r.SignerAmong(public.Authority, public.Former...)
			if err := r.Check(authority); err != nil {
				return err
			}
			action := r.Open().Action
			if written[action.Kept] {
				return nil
			}
			text, err := proof.KeptText(r, authority)
			if err := cmp.Or(err, files.MakeDir(dir)); err != nil {
				return err
			}
			if err := files.Write(filepath.Join(dir, keptFileName(action)), text); err != nil {
				return err
			}
			written[action.Kept] = true
			return nil
		})
	})
	if len(written) > 0 {
		err = errors.Join(err, files.Sync(dir))
	}
	if err != nil {
		return fmt.Errorf("its kept answers are not all written: %w", err)
	}
	return nil
}

// folderOf returns that of a store's process. On a disk of its own, a store is set aside within the one that follows it.
func folderOf(store string) string {
	folder := filepath.Join(store, "..")
	if filepath.Base(folder) == deploy.StoreDir && filepath.Base(store) != deploy.StoreDir {
		return filepath.Dir(folder)
	}
	return folder
}
