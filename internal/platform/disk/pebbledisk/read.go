package pebbledisk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/platform/disk"
)

// Read shows a store that nobody has open. It writes nothing, so the disk may be mounted read-only.
func Read(dir string, read func(disk.Scanner) error) (err error) {
	s := store{dir: dir, fs: readerFS{vfs.Default}, log: slog.New(slog.DiscardHandler), fail: func(error) {}}
	lock, err := s.lock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	options := s.options()
	options.ReadOnly, options.Lock, options.EventListener.BackgroundError = true, lock, nil
	db, err := pebble.Open(dir, options)
	if err != nil {
		return err
	}
	return errors.Join(read(func(from, to []byte, visit func(key, value []byte) bool) error { return scan(db, from, to, visit) }), db.Close())
}

// ReadDisk is Read for code that takes a disk.Disk. It fails if any read has.
func ReadDisk(dir string, use func(disk.Disk) error) error {
	return Read(dir, func(scan disk.Scanner) error { return scan.Read(use) })
}

// Hidden returns any damage behind which Read may have missed writes without noticing. Pebble takes
// a bad record for the end of its log or manifest, which will do only while other copies are alive.
func Hidden(dir string) error {
	s := store{dir: dir, fs: readerFS{vfs.Default}, log: slog.New(slog.DiscardHandler), fail: func(error) {}}
	last, err := s.inspect()
	if err != nil {
		return err
	}
	if synced := lastSynced(dir); synced > last {
		return fmt.Errorf("%w: its log has lost its end, with at least %d writes that were on the disk", ErrDamaged, synced-last)
	}
	logs, err := fs.Glob(os.DirFS(dir), "*.log")
	if len(logs) == 0 {
		return errors.Join(err, fmt.Errorf("%w: its log is missing", ErrDamaged))
	}
	for _, name := range logs {
		log, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		if writtenAfter(log, last+1) { // one write may have been cut short
			return fmt.Errorf("%w: %s goes on after a bad record", ErrDamaged, name)
		}
	}
	return nil
}

// readerFS takes a reader's lock, which needs no leave to write.
type readerFS struct{ vfs.FS }

func (readerFS) Lock(name string) (io.Closer, error) {
	file, err := os.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return io.NopCloser(nil), nil
	} else if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
