package pebbledisk

import (
	"context"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/platform/disk"
)

// A Stepped makes a table of every tableBytes written, and compacts at maxTables.
// Both are small, so that a short run has every class of file.
const (
	tableBytes = 32 << 10
	maxTables  = 6
)

// Stepped is a Disk for virtual time. It works only during calls, so the same
// calls leave the same files once it is closed.
type Stepped struct {
	*Disk
	onSync func(ticket uint64)
	// unflushed counts the bytes that are in no table, and fresh the tables not compacted.
	unflushed, fresh int
}

// OpenStepped is Open for virtual time. Sync only calls onSync, whose owner
// later calls Flush and the node's Synced. fail is as in Options.
func OpenStepped(fs vfs.FS, dir string, onSync func(ticket uint64), fail func(error)) (*Stepped, error) {
	d, err := store{dir: dir, fs: fs, log: slog.New(slog.DiscardHandler), fail: fail}.open(func(options *pebble.Options) {
		options.DisableAutomaticCompactions, options.DisableTableStats = true, true
		options.L0StopWritesThreshold = 1 << 20
		// Only a Flush or Compact of ours can meet one, and returns it.
		options.EventListener.BackgroundError = func(error) {}
	})
	if err != nil {
		return nil, err
	}
	return &Stepped{Disk: d, onSync: onSync}, nil
}

// Write implements disk.Disk.
func (s *Stepped) Write(changes ...disk.Change) {
	s.Disk.Write(changes...)
	for _, c := range changes {
		s.unflushed += len(c.Key) + len(c.Value)
	}
	if s.unflushed < tableBytes {
		return
	}
	s.must(s.db.Flush())
	s.unflushed, s.fresh = 0, (s.fresh+1)%maxTables
	if s.fresh == 0 {
		s.Scrub()
		s.must(s.db.Compact(context.Background(), []byte{}, []byte{0xff}, false))
	}
}

// Sync implements disk.Disk.
func (s *Stepped) Sync(ticket uint64) { s.onSync(ticket) }

// Flush makes every write durable.
func (s *Stepped) Flush() { s.syncLog() }
