package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
)

// shardsAtOnce are fetched side by side.
const shardsAtOnce = 8

// Make saves the running network of a directory in a folder that does not
// exist yet. If it fails, it leaves no folder. The directory and the client must have the network's
// present plan. learn gives the root the network's revisions.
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
	plan := d.Plan
	fetched := make([]fetch, plan.Shards())
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for shard := range fetched {
		group.Go(func() error {
			return fetched[shard].shard(ctx, c, shard*plan.Replicas, plan.Replicas, filepath.Join(to, shardDir(shard)))
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var revisions []api.SignedRevision
	contents.Unsure = api.Subregions{}
	for _, f := range fetched {
		contents.Unsure, revisions = append(contents.Unsure, f.unsure...), append(revisions, f.revisions...)
	}
	slices.Sort(contents.Unsure)
	// The replica that learn asks may be cut off. Those that vouch for the stores vouch for their revisions too.
	learnAll := func(root *deploy.Root) error { return errors.Join(root.Learn(revisions), learn(root)) }
	if err := savePlan(d, learnAll, filepath.Join(to, planDir)); err != nil {
		return nil, err
	}
	if d.Plan.Shards() != plan.Shards() || !slices.Equal(d.Plan.ActiveControls(), plan.ActiveControls()) {
		return nil, errors.New("the network has other control processes than the backup began with: give the command again")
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
