package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// The copies that an upgrade keeps are a backup too. They know nothing of what the network did afterwards, such as
// which sensors joined it. So they are never started, but restored, which begins an era. See journal/bugs/copies-forget-an-enrolment.md.

// copies is what a restore takes from them.
type copies struct {
	plan   *roster.Plan
	public *keys.Public
	// replicas are the sound control stores, the fittest first. revisions are all that any control process knew.
	replicas  []replica
	revisions []revision.Signed
	// shortfalls has those of each shard that has been filled.
	shortfalls map[int][]string
}

// OpenCopies checks some machines' copies from before an upgrade. One of the folders must have the root,
// so on several machines it is the authority. That may be of any later date, since an older store is only an old disk.
func OpenCopies(paths ...string) (*Backup, error) {
	var given []*deploy.Directory
	for _, path := range paths {
		d, err := deploy.Open(path)
		if errors.Is(err, deploy.ErrNoNetwork) || err == nil && !deploy.IsFallback(path) && d.CheckRoot() != nil {
			return nil, fmt.Errorf("%s is neither a machine's %s folder nor the directory that 'levee init' made", path, deploy.FallbackDir)
		} else if err != nil {
			return nil, err
		}
		given = append(given, d)
	}
	i := slices.IndexFunc(given, func(d *deploy.Directory) bool { return d.Share() == "" })
	if i < 0 {
		return nil, errors.New("a machine's copy lacks the CA's key: name the directory that 'levee init' made as well")
	}
	root := given[i]
	b := &Backup{Contents: &Contents{Network: root.Plan.ID()}, Directory: root, copies: &copies{plan: root.Plan, shortfalls: map[int][]string{}}}
	for _, d := range given {
		if d.Plan.ID() != b.Network || d.Era() != root.Era() || d.Practice() != root.Practice() {
			return nil, fmt.Errorf("%s is of another network than %s, or of another restore", d.Path, root.Path)
		} else if d.Plan.Edition() > root.Plan.Edition() {
			return nil, fmt.Errorf("%s has an earlier plan than %s: copy a control process's revisions.json into it, and run 'levee hosts' there", root.Path, d.Path)
		}
	}
	given = slices.DeleteFunc(given, func(d *deploy.Directory) bool { return !deploy.IsFallback(d.Path) })
	if len(given) == 0 {
		return nil, fmt.Errorf("none of these is a machine's %s folder", deploy.FallbackDir)
	}
	if err := b.takeStores(given); err != nil {
		return nil, err
	}
	return b, nil
}

// takeStores finds the copies' control stores. Each shard needs one whose process had caught up.
func (b *Backup) takeStores(given []*deploy.Directory) (err error) {
	c, failures := b.copies, map[int]error{}
	for _, d := range given {
		for _, index := range d.Plan.AllControls() {
			if err := c.take(d, index); err != nil {
				shard := d.Plan.Serves(index)
				failures[shard] = errors.Join(failures[shard], fmt.Errorf("%s: %w", d.DataDir(message.ControlAddr(index)), err))
			}
		}
	}
	slices.SortStableFunc(c.replicas, compareReplicas)
	for shard := range c.plan.Shards() {
		if !slices.ContainsFunc(given, func(d *deploy.Directory) bool { return shard < d.Plan.Shards() }) {
			b.Lacking = append(b.Lacking, ownedBy(c.plan, shard)...) // it was added since
			continue
		}
		r, found := c.fittest(shard)
		if !found {
			return errors.Join(fmt.Errorf("no copy has a sound store of control %v: name the %s folder of one of their machines as well, or restore a backup",
				c.plan.ReplicasOf(shard), deploy.FallbackDir), failures[shard])
		}
		b.Bytes += pebbledisk.SizeOf(r.dir)
		b.Began = min(r.upgraded, cmp.Or(b.Began, r.upgraded))
	}
	c.public, err = b.Directory.PublicKeys(c.revisions)
	return err
}

// take adds a process's store, if a copy has it and it is sound. It says why no shard can start from that store.
func (c *copies) take(d *deploy.Directory, index int) error {
	who := message.ControlAddr(index)
	c.revisions = append(c.revisions, deploy.KeptRevisions(d.File(deploy.ProcessDir(who)))...)
	if entries, _ := pebbledisk.FilesOf(d.DataDir(who)); len(entries) == 0 { // it may be on another machine
		return nil
	}
	mark, err := d.ReadFallbackMark()
	r := replica{dir: d.DataDir(who), index: index, upgraded: mark.At, wasReady: slices.Contains(mark.CaughtUp, index)}
	if err := cmp.Or(err, r.count(c.plan)); err != nil {
		return err
	}
	if d.Plan.IsStandby(index) && r.batches == 0 { // it has never woken
		return nil
	}
	c.replicas = append(c.replicas, r)
	if !r.wasReady {
		return errors.New("its process was down or still catching up")
	}
	return nil
}

// fittest returns the store that a shard starts from.
func (c *copies) fittest(shard int) (_ replica, found bool) {
	i := slices.IndexFunc(c.replicas, func(r replica) bool { return r.wasReady && c.plan.Serves(r.index) == shard })
	if i < 0 {
		return replica{}, false
	}
	return c.replicas[i], true
}

// fillFromCopies writes a shard's store, and leaves the copies as they are.
func (b *Backup) fillFromCopies(ctx context.Context, shard int, dir string) error {
	c := b.copies
	first, found := c.fittest(shard)
	if !found {
		return nil
	}
	if err := first.copyTo(ctx, dir); err != nil {
		return err
	}
	return pebbledisk.Edit(dir, func(store disk.Disk) error {
		apart, err := c.addOthers(ctx, store, first)
		if err != nil {
			return err
		}
		shortfalls, date, err := c.judge(store, first, apart)
		c.shortfalls[shard], b.Began = shortfalls, min(b.Began, date)
		return err
	})
}

// addOthers gives a copy of one replica's store what the other stores have. It returns what addLogs does.
func (c *copies) addOthers(ctx context.Context, store disk.Disk, first replica) (apart []int, _ error) {
	for _, r := range c.replicas {
		if r == first {
			continue
		}
		err := pebbledisk.ReadDisk(r.dir, func(other disk.Disk) error {
			err := addAnswers(kept.Store{Disk: store}, kept.Store{Disk: other})
			if err != nil || c.plan.Serves(r.index) != c.plan.Serves(first.index) {
				return err
			}
			some, err := addLogs(c.plan, c.public, store, other, first.index)
			apart = append(apart, some...)
			return err
		})
		if err := cmp.Or(ctx.Err(), r.damage(err)); err != nil {
			return nil, err
		}
	}
	return apart, nil
}
