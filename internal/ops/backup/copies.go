package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// The copies that an upgrade keeps are a backup too. They know nothing of what the network did afterwards, such as
// which sensors joined it. So they are never started, but restored, which begins an era. See journal/bugs/copies-forget-an-enrolment.md.

// copies is what a restore takes from them.
type copies struct {
	// stores has a folder for each shard.
	stores    []string
	revisions []revision.Signed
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
	b := &Backup{Contents: &Contents{Network: root.Plan.ID()}, Directory: root, copies: new(copies)}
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
	for shard := range root.Plan.Shards() {
		if !slices.ContainsFunc(given, func(d *deploy.Directory) bool { return shard < d.Plan.Shards() }) {
			b.Lacking = append(b.Lacking, ownedBy(root.Plan, shard)...) // it was added since
		} else if err := b.takeStore(shard, given); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// takeStore finds the first sound store of a shard.
func (b *Backup) takeStore(shard int, given []*deploy.Directory) error {
	var failures error
	for _, d := range given {
		for _, index := range d.Plan.ActiveControls() {
			who := message.ControlAddr(index)
			entries, _ := os.ReadDir(d.DataDir(who)) // it may be on another machine
			if d.Plan.Serves(index) != shard || len(entries) == 0 {
				continue
			}
			mark, err := d.ReadFallbackMark()
			if err == nil && !slices.Contains(mark.CaughtUp, index) {
				err = errors.New("its process was down or still catching up")
			}
			if err = cmp.Or(err, pebbledisk.Hidden(d.DataDir(who))); err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", d.DataDir(who), err))
				continue
			}
			for _, entry := range entries {
				if info, err := entry.Info(); err == nil {
					b.Bytes += info.Size()
				}
			}
			b.Began = min(mark.At, cmp.Or(b.Began, mark.At))
			b.copies.stores = append(b.copies.stores, d.DataDir(who))
			b.copies.revisions = append(b.copies.revisions, deploy.KeptRevisions(d.File(deploy.ProcessDir(who)))...)
			return nil
		}
	}
	return errors.Join(fmt.Errorf("no copy has a sound store of control %v: name the %s folder of one of their machines as well, or restore a backup",
		b.Directory.Plan.ReplicasOf(shard), deploy.FallbackDir), failures)
}

// fill leaves the copies as they are.
func (c *copies) fill(ctx context.Context, shard int, dir string) error {
	if shard >= len(c.stores) {
		return nil
	}
	from := c.stores[shard]
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := errors.Join(ctx.Err(), copyFile(filepath.Join(from, entry.Name()), filepath.Join(dir, entry.Name()))); err != nil {
			return err
		}
	}
	if err := pebbledisk.Verify(dir); err != nil {
		return fmt.Errorf("%s is damaged, so move it away and use another replica's, or restore a backup: %w", from, err)
	}
	return nil
}
