package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"example.com/levee/api"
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
	for shard := range plan.Plan.Shards() {
		if owned := plan.Plan.Owned(plan.Plan.ReplicasOf(shard)[0]); len(contents.storeFiles(shard)) == 0 {
			contents.Lacking = append(contents.Lacking, api.Span(owned.First, owned.Last)...)
		}
	}
	d, err := plan.Restore(ctx, path, field, func(shard int, dir string) error {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		for _, name := range contents.storeFiles(shard) {
			if err := errors.Join(ctx.Err(), contents.copyFile(from, name, filepath.Join(dir, filepath.Base(name)))); err != nil {
				return err
			}
		}
		return nil
	}, contents.Lacking...)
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
