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
	"example.com/levee/internal/ops/recovery"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/roster"
)

// shardsAtOnce are fetched side by side.
const shardsAtOnce = 8

// Options say how a backup uses earlier ones, and what it notes.
type Options struct {
	// After is the one to add to. By default that is the newest beside the new folder.
	After string
	// Full shares no file with it.
	Full bool
	// PostsAlarms is as in Contents.
	PostsAlarms bool
}

// Make saves the running network of a directory in a folder that does not
// exist yet. If it fails, it leaves no folder. The directory and the client must have the network's
// present plan. learn gives the root the network's revisions.
func Make(ctx context.Context, d *deploy.Directory, c *client.Client, learn func(*deploy.Root) error, to string, o Options) (_ *Contents, err error) {
	if err := d.CheckRoot(); err != nil {
		return nil, err
	}
	authority, err := d.Authority()
	if err != nil {
		return nil, err
	}
	if _, err := recovery.Read(d.Path); err != nil { // the stores may take hours
		return nil, err
	}
	parent := filepath.Dir(filepath.Clean(to))
	before, err := findEarlier(d, o.After, parent)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(files.MakeDir(parent), os.Mkdir(to, 0o700)); err != nil {
		return nil, fmt.Errorf("a backup needs a new folder: %w", err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(to))
		}
	}()
	contents := &Contents{Format: format, Network: d.Plan.ID(), Began: api.TimeOf(time.Now()), Unsure: api.Subregions{}, PostsAlarms: o.PostsAlarms, Files: map[string]string{}}
	plan := d.Plan
	fetched, err := fetchAll(ctx, plan, c, before, to, o)
	if err != nil {
		return nil, err
	}
	var revisions []api.SignedRevision
	for shard, f := range fetched {
		if f.missed != nil {
			missed := Missed{Shard: shard, Subregions: ownedBy(plan, shard), Why: f.missed.Error()}
			if missed.Kept, err = f.keep(ctx, before, shard, missed.Subregions, authority); err != nil {
				return nil, err
			}
			contents.Missed = append(contents.Missed, missed)
		}
		contents.addStore(shard, f.store)
		contents.Unsure, revisions = append(contents.Unsure, f.unsure...), append(revisions, f.revisions...)
	}
	slices.Sort(contents.Unsure)
	// The replica that learn asks may be cut off. Those that vouch for the stores vouch for their revisions too.
	learnAll := func(root *deploy.Root) error { return errors.Join(root.Learn(revisions), learn(root)) }
	if contents.RecoveryKey, err = savePlan(d, learnAll, to); err != nil {
		return nil, err
	}
	if d.Plan.Shards() != plan.Shards() || !slices.Equal(d.Plan.ActiveControls(), plan.ActiveControls()) {
		return nil, errors.New("the network has other control processes than the backup began with: give the command again")
	}
	return contents, errors.Join(contents.write(to), files.Sync(parent))
}

// fetchAll fails if no shard sends its store.
func fetchAll(ctx context.Context, plan *roster.Plan, c *client.Client, before []earlier, to string, o Options) ([]fetch, error) {
	fetched := make([]fetch, plan.Shards())
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for shard := range fetched {
		group.Go(func() error {
			f := &fetched[shard]
			if f.dir, f.reuse = filepath.Join(to, shardDir(shard)), copyFile; !o.Full {
				f.reuse, f.known = linkFile, pieces(before, shard)
			}
			return f.shard(ctx, c, plan, shard)
		})
	}
	err := group.Wait()
	if err == nil && !slices.ContainsFunc(fetched, func(f fetch) bool { return f.missed == nil }) {
		err = fetched[0].missed
	}
	return fetched, err
}

func (c *Contents) addStore(shard int, store []file) {
	for _, f := range store {
		c.Files[filepath.Join(shardDir(shard), f.name)], c.Bytes = f.hash, c.Bytes+f.size
		if f.from != "" {
			c.Reused += f.size
		}
	}
}

func ownedBy(plan *roster.Plan, shard int) api.Subregions {
	return slices.Collect(plan.Owned(plan.ReplicasOf(shard)[0]).All)
}

// savePlan must follow the stores. A store older than the revisions is only an old disk,
// but a newer one may hold batches under a key that the restored network would not know.
// It returns the public half of the key that it has sealed the secrets to.
func savePlan(d *deploy.Directory, learn func(*deploy.Root) error, to string) (public string, err error) {
	err = d.WithRoot(func(root *deploy.Root) (err error) {
		if err := learn(root); err != nil {
			return err
		}
		if public, err = recovery.Use(root); err != nil {
			return err
		}
		return sealPlan(d, public, to)
	})
	return public, err
}
