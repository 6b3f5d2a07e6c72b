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
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
)

// shardsAtOnce are fetched side by side.
const shardsAtOnce = 8

// Make saves the running network of a directory in a folder that does not
// exist yet. If it fails, it leaves no folder. learn gives the root the network's revisions.
func Make(ctx context.Context, d *deploy.Directory, c *client.Client, learn func(*deploy.Root) error, to string) (_ *Contents, err error) {
	if err := d.CheckRoot(); err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(filepath.Clean(to)), 0o700), os.Mkdir(to, 0o700)); err != nil {
		return nil, fmt.Errorf("a backup needs a new folder: %w", err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(to))
		}
	}()
	contents := &Contents{Format: format, Network: d.Plan.ID(), Began: api.TimeOf(time.Now())}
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
	contents.Unsure = append(api.Subregions{}, slices.Compact(slices.Sorted(slices.Values(slices.Concat(unsure...))))...)
	if err := savePlan(d, learn, filepath.Join(to, planDir)); err != nil {
		return nil, err
	}
	return contents, contents.write(to)
}

// savePlan must follow the stores. A store older than the revisions is only an old disk,
// but a newer one may hold batches under a key that the restored network would not know.
func savePlan(d *deploy.Directory, learn func(*deploy.Root) error, to string) (err error) {
	root, err := d.OpenRoot()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, root.Close()) }()
	if err := learn(root); err != nil {
		return err
	}
	return d.SavePlan(to)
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
