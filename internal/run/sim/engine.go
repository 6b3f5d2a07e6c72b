package sim

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/roster"
)

const (
	storeDir    = "node/data"
	snapshotDir = "node/snapshot"
	// restartAfter is how long a supervisor takes to restart a process that found its store damaged.
	restartAfter = 100 * time.Millisecond
)

// engine is the real storage engine on files in memory, for a process whose
// files the scenario harms. Other processes keep to disk.Memory, which is
// faster. A crash loses none of an engine's writes.
type engine struct {
	files vfs.FS
	// store is nil while the process is stopped.
	store *pebbledisk.Stepped
	// foundDamaged is when the process last stopped to rebuild its store, or 0.
	foundDamaged roster.Time
	// unscrubbed is set while the store has a bad checksum that the scrub after its start has yet to meet.
	unscrubbed bool
}

// storeFailure is the panic that ends a call into a node whose store has
// failed, where a real process would exit.
type storeFailure struct{ error }

// catchFailure calls work, and returns the failure of a store that ended it.
func catchFailure(work func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case storeFailure:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	work()
	return nil
}

func (e *engine) open(onSync func(ticket uint64)) (err error) {
	e.store, err = pebbledisk.OpenStepped(e.files, storeDir, onSync, func(err error) { panic(storeFailure{err}) })
	return err
}

func (e *engine) close() {
	if e.store != nil {
		_ = e.store.Close() // a damaged store may complain, and a process that ends does not listen
		e.store = nil
	}
}

// contents reads a copy of the closed store. One that is damaged holds nothing.
func (e *engine) contents() (*disk.Memory, error) {
	reader, found := &engine{files: vfs.NewMem()}, disk.NewMemory()
	if _, err := vfs.Clone(e.files, reader.files, storeDir, storeDir); err != nil {
		return nil, err
	}
	defer reader.close()
	var err error
	failure := catchFailure(func() {
		if err = reader.open(nil); err == nil {
			copyAll(found, reader.store)
		}
	})
	if e.unscrubbed = failure != nil; e.unscrubbed {
		return disk.NewMemory(), nil
	}
	return found.Copy(0), err
}

func copyAll(to, from disk.Disk) {
	from.Scan(nil, bytes.Repeat([]byte{0xff}, 64), func(key, value []byte) bool {
		to.Write(disk.Change{Key: bytes.Clone(key), Value: append([]byte{}, value...)})
		return true
	})
}

func (e *engine) snapshot() error {
	if err := e.files.RemoveAll(snapshotDir); err != nil {
		return err
	}
	if e.store != nil {
		return e.store.Snapshot(snapshotDir)
	}
	_, err := vfs.Clone(e.files, e.files, storeDir, snapshotDir)
	return err
}

func (e *engine) wipe() error { return e.files.RemoveAll(storeDir) }

func (e *engine) rollback() error {
	if err := e.wipe(); err != nil {
		return err
	}
	_, err := vfs.Clone(e.files, e.files, snapshotDir, storeDir)
	return err
}

// mirrored is an engine's store whose writes also go to a disk.Memory. Judges
// read that, so they neither meet the damage nor help the node to find it.
type mirrored struct {
	*pebbledisk.Stepped
	mirror *disk.Memory
}

func (m mirrored) Write(changes ...disk.Change) {
	m.mirror.Write(changes...)
	m.Stepped.Write(changes...)
}

// mountEngine opens the process's engine, with the scrub that follows each start.
func (p *process) mountEngine() disk.Disk {
	mirror, err := p.engine.contents()
	if err == nil {
		p.disk, mirror.OnSync = mirror, p.sync
		err = p.engine.open(mirror.Sync)
	}
	if err != nil {
		panic(storeFailure{err})
	}
	p.later(pebbledisk.ScrubDelay, p.life, func() {
		p.do(func() {
			p.engine.store.Scrub()
			p.engine.unscrubbed = false
		})
	})
	return mirrored{p.engine.store, mirror}
}

// guard calls into the node, and ends the process if its store fails meanwhile.
// One that has found damage is started again, as its supervisor would do.
func (p *process) guard(work func()) {
	if p.engine == nil {
		work()
		return
	}
	switch err := catchFailure(work); {
	case errors.Is(err, pebbledisk.ErrDamaged):
		p.engine.foundDamaged, p.crashed = p.now, true
		p.tell(func() {
			p.die()
			p.laterAlone(restartAfter, p.life, p.revive)
		})
	case err != nil:
		p.fail(fmt.Errorf("the store of %s fails: %w", p.addr, err))
	}
}
