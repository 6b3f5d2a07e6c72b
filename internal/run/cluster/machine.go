package cluster

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/world/fault"
	"example.com/levee/internal/world/scenario"
)

// machine is a member as a fault.Machine. Its caller holds the member's lock.
type machine struct {
	cluster *Cluster
	member  *member
}

func (m machine) path(name string) string { return m.cluster.Directory().FileOf(m.member.who, name) }

func (m machine) Running() bool { return m.member.child.running() }

func (m machine) Start(ctx context.Context) error { return m.cluster.launch(ctx, m.member) }

// Kill loses what the store has not synced either way, since that waits in the process.
func (m machine) Kill(bool) {
	if m.member.child != nil {
		m.member.child.kill()
	}
	m.member.pid.Store(0)
}

func (m machine) Settle(ctx context.Context) error {
	child, faults := m.member.child, &m.member.faults
	switch {
	case !child.running():
		return nil
	case faults.Paused():
		child.pause()
		return nil
	}
	share, _ := faults.Troubles().Starvation()
	child.run(share)
	return m.member.give(ctx, order{})
}

// snapshotRevisions is the copy of a process's revisions that goes with that of its store.
const snapshotRevisions = deploy.SnapshotDir + "-revisions.json"

func (m machine) revisions() string { return m.cluster.Directory().RevisionsOf(m.member.who) }

func (m machine) Snapshot(ctx context.Context) error {
	if err := m.copyStore(ctx, m.path(deploy.SnapshotDir)); err != nil {
		return err
	}
	return mirror(m.path(snapshotRevisions), m.revisions())
}

// mirror makes one file a copy of another, or removes it if that one does not exist.
func mirror(to, from string) error {
	text, err := os.ReadFile(from)
	if errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(to)
	}
	if err != nil {
		return err
	}
	return os.WriteFile(to, text, 0o600)
}

func (m machine) copyStore(ctx context.Context, to string) error {
	dir, err := filepath.Abs(to)
	if err = errors.Join(err, os.RemoveAll(dir)); err != nil {
		return err
	}
	if m.Running() && !m.member.faults.Paused() {
		return m.member.give(ctx, order{Snapshot: dir})
	}
	// Nothing writes to the files now.
	if _, err := os.Stat(m.path(deploy.StoreDir)); errors.Is(err, fs.ErrNotExist) {
		return os.Mkdir(dir, 0o700)
	}
	return pebbledisk.Copy(m.path(deploy.StoreDir), dir)
}

func (m machine) HasSnapshot() bool {
	_, err := os.Stat(m.path(deploy.SnapshotDir))
	return err == nil
}

// Wipe takes all that the process has written for itself, as a lost disk would. It keeps what its share gave it.
func (m machine) Wipe() error {
	if err := m.cluster.Directory().CheckStore(m.member.who); err != nil {
		return err
	}
	return errors.Join(pebbledisk.Remove(m.path(deploy.StoreDir)), os.RemoveAll(m.revisions()))
}

func (m machine) Rollback() error {
	if err := m.Wipe(); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(m.path(deploy.StoreDir), os.DirFS(m.path(deploy.SnapshotDir))), mirror(m.revisions(), m.path(snapshotRevisions)))
}

func (m machine) Corrupt(f scenario.Fault) error {
	harm, err := fault.Corrupt(f, vfs.Default, m.path(deploy.StoreDir), rand.New(rand.NewPCG(rand.Uint64(), 0)))
	if err == nil {
		m.cluster.notify("the store of %s is harmed: %s", m.member.who, harm)
	}
	return err
}

// give has the running process carry out an order, and tells it the troubles in force.
func (m *member) give(ctx context.Context, o order) error {
	o.Troubles = m.faults.Troubles()
	m.child.tell(o)
	return m.child.obeyed(ctx)
}
