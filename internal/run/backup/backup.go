package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/run/cluster"
)

// shardsAtOnce are fetched side by side.
const shardsAtOnce = 8

// Make saves the running network of a directory in a folder that does not
// exist yet. If it fails, it leaves no folder.
func Make(ctx context.Context, d *cluster.Directory, c *client.Client, to string) (_ *Contents, err error) {
	if err := errors.Join(os.MkdirAll(filepath.Dir(filepath.Clean(to)), 0o700), os.Mkdir(to, 0o700)); err != nil {
		return nil, fmt.Errorf("a backup needs a new folder: %w", err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(to))
		}
	}()
	contents := &Contents{Format: format, Network: d.Plan.ID(), Began: api.TimeOf(time.Now())}
	if err := d.SavePlan(filepath.Join(to, planDir)); err != nil {
		return nil, err
	}
	unsure := make([]api.Subregions, d.Plan.Shards())
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for shard := range unsure {
		group.Go(func() (err error) {
			unsure[shard], err = fetchShard(ctx, c, shard*d.Plan.Replicas, d.Plan.Replicas, filepath.Join(to, shardDir(shard)))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	contents.Unsure = append(api.Subregions{}, slices.Concat(unsure...)...)
	return contents, contents.write(to)
}

// fetchShard keeps the store of the replica that is sure of the most subregions.
func fetchShard(ctx context.Context, c *client.Client, first, replicas int, dir string) (leastUnsure api.Subregions, err error) {
	var failures []error
	kept, candidate := false, dir+".new"
	for control := first; control < first+replicas && (!kept || len(leastUnsure) > 0); control++ {
		unsure, err := c.Backup(ctx, control, func(archive io.Reader) error { return pebbledisk.Unpack(archive, candidate) })
		if err == nil {
			err = pebbledisk.Verify(candidate)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("control %d: %w", control, err))
		} else if !kept || len(unsure) < len(leastUnsure) {
			if err := errors.Join(os.RemoveAll(dir), os.Rename(candidate, dir)); err != nil {
				return nil, err
			}
			kept, leastUnsure = true, unsure
		}
		if err := os.RemoveAll(candidate); err != nil {
			return nil, err
		}
	}
	if !kept {
		return nil, errors.Join(failures...)
	}
	return leastUnsure, nil
}
