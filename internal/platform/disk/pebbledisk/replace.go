package pebbledisk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/files"
)

// A store can be replaced by a copy of another machine's. The copy takes the store's place only once it is whole,
// checked and durable, so a crash leaves the old store, none, or all of the new one.

const (
	// transitSuffix follows a store's name in that of the folder for copies on their way in or out.
	transitSuffix = ".transit"
	// copiedFile is in a store that began as a copy. It is as old as that.
	copiedFile = "COPIED"
)

func (s store) transit() string { return Near(s.dir, filepath.Base(s.dir)+transitSuffix) }

// discardCopies deletes the copies that were on their way when the process last stopped. It must come before any write, since they may have filled the disk.
func (s store) discardCopies() error {
	if _, err := os.Stat(s.transit()); err != nil {
		return nil //nolint:nilerr // opening the store reports why it cannot be read
	}
	lock, err := s.lock() // a process that still runs may be using them
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return os.RemoveAll(s.transit())
	case err != nil:
		return err
	}
	return errors.Join(os.RemoveAll(s.transit()), lock.Close())
}

// inTransit gives use a path for a store, and then deletes whatever is there.
func (d *Disk) inTransit(use func(dir string) error) error {
	if err := os.MkdirAll(d.transit(), 0o700); err != nil {
		return err
	}
	parent, err := os.MkdirTemp(d.transit(), "")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(d.transit()) }() // unless another copy is in it
	return errors.Join(use(filepath.Join(parent, "store")), os.RemoveAll(parent))
}

// Export gives send the store as of now, packed, and the size of its files.
func (d *Disk) Export(send func(archive io.Reader, size int64) error) error {
	return d.inTransit(func(dir string) error {
		if err := d.Snapshot(dir); err != nil {
			return err
		}
		archive := Packed(dir)
		return errors.Join(send(archive, SizeOf(dir)), archive.Close())
	})
}

// Replace puts an exported store in this one's place, once prepare has accepted and changed it.
// It reports whether it has closed the Disk, which it does unless the copy is of no use.
func (d *Disk) Replace(archive io.Reader, size int64, prepare func(disk.Disk) error) (closed bool, err error) {
	err = d.inTransit(func(dir string) error {
		if err := Unpack(archive, dir); err != nil {
			return err
		}
		if SizeOf(dir) != size { // an archive that ends between two files passes for whole
			return io.ErrUnexpectedEOF
		}
		if err := Verify(dir); err != nil {
			return err
		}
		copied, err := Open(dir, Options{Synced: func(uint64) {}, Fail: d.fail, Log: d.log})
		if err != nil {
			return err
		}
		err = prepare(copied)
		copied.Sync(1)
		if err := errors.Join(err, copied.Close(), os.WriteFile(filepath.Join(dir, copiedFile), nil, 0o600), syncFiles(dir)); err != nil {
			return err
		}
		closed = true
		if err := d.Close(); err != nil {
			return err
		}
		return Install(dir, d.dir)
	})
	return closed, err
}

// SizeOf adds up those files of a store that can be read.
func SizeOf(dir string) (size int64) {
	entries, _ := FilesOf(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
	}
	return size
}

func syncFiles(dir string) error {
	entries, err := os.ReadDir(dir)
	var syncs errgroup.Group
	syncs.SetLimit(8) // they share the file system's commits
	for _, entry := range entries {
		syncs.Go(func() error { return files.Sync(filepath.Join(dir, entry.Name())) })
	}
	return errors.Join(err, syncs.Wait(), files.Sync(dir))
}

// CopyProvedDamaged reports whether a store has been set aside that Replace put there within some time.
func (d *Disk) CopyProvedDamaged(within time.Duration) bool {
	return slices.ContainsFunc(d.SetAside(), func(name string) bool {
		info, err := os.Stat(filepath.Join(Near(d.dir, name), copiedFile))
		return err == nil && time.Since(info.ModTime()).Abs() < within
	})
}
