package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
)

// fetch is what a shard's replicas have said beside the store.
type fetch struct {
	// unsure is as in Contents, and revisions are all that any of them knew.
	unsure    api.Subregions
	revisions []api.SignedRevision
}

// shard keeps the store of the replica that is sure of the most subregions.
func (f *fetch) shard(ctx context.Context, c *client.Client, first, replicas int, dir string) error {
	var failures []error
	kept, candidate := false, dir+".new"
	for control := first; control < first+replicas && (!kept || len(f.unsure) > 0); control++ {
		unsure, err := c.Backup(ctx, control, func(archive io.Reader) error { return pebbledisk.Unpack(archive, candidate) })
		if err == nil {
			err = errors.Join(f.takeRevisions(filepath.Join(candidate, api.BackupRevisions)), pebbledisk.Verify(candidate))
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("control %d: %w", control, err))
		} else if !kept || len(unsure) < len(f.unsure) {
			if err := errors.Join(os.RemoveAll(dir), os.Rename(candidate, dir)); err != nil {
				return err
			}
			kept, f.unsure = true, unsure
		}
		if err := os.RemoveAll(candidate); err != nil {
			return err
		}
	}
	if !kept {
		return errors.Join(failures...)
	}
	return nil
}

// takeRevisions takes their file out of a store's folder. A process that knows none sends none.
func (f *fetch) takeRevisions(path string) error {
	var known api.Revisions
	if err := files.ReadJSON(path, &known); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	f.revisions = append(f.revisions, known.Revisions...)
	return os.Remove(path)
}
