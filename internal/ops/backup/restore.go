package backup

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/ops/recovery"
	"example.com/levee/internal/platform/disk/pebbledisk"
)

// Backup is a folder whose files have been checked.
type Backup struct {
	*Contents
	// Directory has the plan, and must not be changed.
	Directory *deploy.Directory
	path      string
	// copies takes the place of path, for those of an upgrade.
	copies *copies
}

// Open checks a backup, and unseals it with one of the keys. It tries those first, since the check reads every file.
func Open(path string, keys recovery.Keys) (*Backup, error) {
	contents, err := readContents(path)
	if err != nil {
		return nil, err
	}
	secret, err := contents.unseal(path, keys)
	if err != nil {
		return nil, err
	}
	if err := contents.check(path); err != nil {
		return nil, err
	}
	plan, err := deploy.Open(filepath.Join(path, planDir))
	if err != nil {
		return nil, err
	}
	contents.findLacking(plan.Plan)
	return &Backup{Contents: contents, Directory: plan.Unsealed(secret), path: path}, nil
}

// keptFor is the retention of a network whose backup is so old that most of its readings would expire at once.
// It is more by as much again for a backup that has readings of over half that age.
const keptFor = 10 * 365 * 24 * time.Hour

// Restore makes the backup's network in an empty directory.
func (b *Backup) Restore(ctx context.Context, path string, field deploy.FieldReader, practice bool) (*deploy.Directory, error) {
	how := deploy.Restoring{Field: field, Lacking: b.Lacking, Practice: practice}
	oldest := b.Began
	for _, m := range b.Missed {
		oldest = min(oldest, cmp.Or(m.Kept, oldest))
	}
	if age := time.Since(oldest.UTC()); oldest != 0 && age > b.Directory.Plan.Retention/2 {
		how.Retention = keptFor + (age + b.Directory.Plan.Retention).Round(keptFor)
	}
	if b.copies != nil {
		how.Revisions, how.Undated = b.copies.revisions, true
	}
	how.Fill = func(shard int, dir string) error {
		if b.copies == nil {
			return b.fillStore(ctx, b.path, b.storeFiles(shard), dir)
		}
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		return b.fillFromCopies(ctx, shard, dir)
	}
	return b.Directory.Restore(ctx, path, how)
}

// fillStore makes a store in dir from some files of the backup in a folder.
func (c *Contents) fillStore(ctx context.Context, backup string, names []string, dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if len(names) > 0 && filepath.Ext(names[0]) == pieceSuffix {
		return pebbledisk.Assemble(dir, func(yield func([]byte, error) bool) {
			for _, name := range names {
				if piece, err := os.ReadFile(filepath.Join(backup, name)); !yield(piece, errors.Join(err, ctx.Err())) {
					return
				}
			}
		})
	}
	for _, name := range names {
		if err := errors.Join(ctx.Err(), c.copyFile(backup, name, filepath.Join(dir, filepath.Base(name)))); err != nil {
			return err
		}
	}
	return nil
}

// copyFile makes an empty file anew: a store needs some for their names.
func (c *Contents) copyFile(backup, name, to string) error {
	if c.isEmpty(name) {
		return pebbledisk.CreateFile(to, strings.NewReader(""))
	}
	return copyFile(filepath.Join(backup, name), to)
}
