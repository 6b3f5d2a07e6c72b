package pebbledisk

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"example.com/levee/internal/platform/files"
)

// Nothing that a store holds tells an earlier copy of it from the store itself after a power cut. But no program
// can copy a file's change time. So a store has an empty file that is never touched, and that time is its origin.
// A snapshot of a whole volume keeps change times, and passes for the original.

const originFile, lastOriginFile = "ORIGIN", "last-origin"

// Origin is the same at each opening of a store, and differs in a copy of its files. It is 0 unless they are the machine's.
func (d *Disk) Origin() uint64 { return d.origin }

// dropCopiedOrigin must come before the store is opened. A program that copies only what differs leaves
// the origin alone. It puts back the log, though, which has then changed well after the time that it was written.
func dropCopiedOrigin(dir string) error {
	const slack = time.Second
	entries, _ := os.ReadDir(dir) // opening the store reports why it cannot be read
	var newest unix.Stat_t
	for _, entry := range entries {
		var stat unix.Stat_t
		if filepath.Ext(entry.Name()) == ".log" && unix.Stat(filepath.Join(dir, entry.Name()), &stat) == nil && stat.Mtim.Nano() > newest.Mtim.Nano() {
			newest = stat
		}
	}
	if time.Duration(newest.Ctim.Nano()-newest.Mtim.Nano()) <= slack {
		return nil
	}
	return errors.Join(os.RemoveAll(filepath.Join(dir, originFile)), files.Sync(dir))
}

// originOf gives a store an origin if it has none.
func originOf(dir string) (uint64, error) {
	path := filepath.Join(dir, originFile)
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(os.WriteFile(path, nil, 0o600), files.Sync(path), files.Sync(dir), unix.Stat(path, &stat))
	}
	return uint64(stat.Ctim.Nano()), err
}

// noteOrigin gives a store a new origin if another has been open in its place since it was.
func noteOrigin(dir string, origin uint64, log *slog.Logger) (_ uint64, err error) {
	var last uint64
	path := filepath.Join(filepath.Dir(dir), lastOriginFile)
	known := files.ReadJSON(path, &last) == nil
	if known && last == origin {
		return origin, nil
	}
	if known {
		if err := os.Remove(filepath.Join(dir, originFile)); err != nil {
			return 0, err
		}
		if origin, err = originOf(dir); err != nil {
			return 0, err
		}
	}
	if err := files.WriteJSON(path, origin); err != nil { // a full disk must not keep the process from starting
		log.Warn("cannot note which store is in use", "error", err)
	}
	return origin, nil
}
