package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
)

// Restore checks a backup, and makes its network in an empty directory.
func Restore(ctx context.Context, from, path string, field deploy.FieldReader) (*Contents, *deploy.Directory, error) {
	contents, err := check(from)
	if err != nil {
		return nil, nil, err
	}
	plan, err := deploy.Open(filepath.Join(from, planDir))
	if err != nil {
		return nil, nil, err
	}
	d, err := plan.Restore(ctx, path, field, func(shard int, dir string) error {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		for name := range contents.Files {
			if filepath.Dir(name) != shardDir(shard) {
				continue
			}
			if err := errors.Join(ctx.Err(), contents.copyFile(from, name, filepath.Join(dir, filepath.Base(name)))); err != nil {
				return err
			}
		}
		return nil
	})
	return contents, d, err
}

// copyFile makes an empty file anew: a store needs some for their names.
func (c *Contents) copyFile(backup, name, to string) error {
	if c.isEmpty(name) {
		return pebbledisk.CreateFile(to, strings.NewReader(""))
	}
	file, err := os.Open(filepath.Join(backup, name))
	if err != nil {
		return err
	}
	defer file.Close()
	return pebbledisk.CreateFile(to, file)
}
