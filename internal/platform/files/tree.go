package files

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// syncsAtOnce wait together, and so share the disk's flushes.
const syncsAtOnce = 64

// SyncTree makes a directory durable, with all that is in it and the way to it. It does not wait for what other
// programs have written, as a sync of the whole file system would. It passes over a file that is deleted meanwhile.
func SyncTree(dir string) error {
	var group errgroup.Group
	group.SetLimit(syncsAtOnce)
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.IsDir() || entry.Type().IsRegular()) {
			group.Go(func() error { return unlessAbsentOrForeign(Sync(filepath.Join(dir, name))) })
		}
		if name == "." {
			return err
		}
		return unlessAbsentOrForeign(err)
	})
	return errors.Join(err, group.Wait(), syncParents(dir))
}

// syncParents is for a directory that may have just been made, together with any of its parents.
func syncParents(dir string) error {
	dir, err := filepath.Abs(dir)
	for ; err == nil && SameDisk(dir, filepath.Dir(dir)) && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		err = unlessAbsentOrForeign(Sync(filepath.Dir(dir)))
	}
	return err
}

// unlessAbsentOrForeign drops the error about a file that is gone, or that this user cannot open and so has not written, such as lost+found.
func unlessAbsentOrForeign(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}
