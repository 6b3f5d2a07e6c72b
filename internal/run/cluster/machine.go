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

func (m machine) Snapshot(ctx context.Context) error { return m.copyStore(ctx, deploy.SnapshotDir) }

func (m machine) copyStore(ctx context.Context, name string) error {
	dir, err := filepath.Abs(m.path(name))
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
	return os.CopyFS(dir, os.DirFS(m.path(deploy.StoreDir)))
}

func (m machine) HasSnapshot() bool {
	_, err := os.Stat(m.path(deploy.SnapshotDir))
	return err == nil
}

func (m machine) Wipe() error { return os.RemoveAll(m.path(deploy.StoreDir)) }

func (m machine) Rollback() error {
	if err := m.Wipe(); err != nil {
		return err
	}
	return os.CopyFS(m.path(deploy.StoreDir), os.DirFS(m.path(deploy.SnapshotDir)))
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
