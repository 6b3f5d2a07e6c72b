package pebbledisk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
)

// prepare leaves in the directory either nothing or a whole, numbered store,
// and returns the number of its last write.
func (s store) prepare() (lastWrite uint64, err error) {
	names, err := s.fs.List(s.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	// A store on its own disk has folders of copies in it, which are named after it.
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, s.fs.PathBase(s.dir)+".") })
	// All of Pebble's files but the lock have a number in their names. Its first manifest alone is a store that was never finished.
	if !slices.ContainsFunc(names, func(name string) bool {
		return strings.ContainsAny(name, "0123456789") && name != "MANIFEST-000001" || name == damageNote
	}) {
		return 0, nil
	}
	lastWrite, err = s.inspect()
	switch {
	case errors.Is(err, ErrDamaged):
		return 0, s.setAside(err)
	case err == nil && lastWrite == 0:
		return 1, s.beginNumbering()
	}
	return lastWrite, err
}

// inspect checks the store without changing it. Opened for writing, Pebble
// would delete the tables that a damaged manifest has forgotten.
func (s store) inspect() (_ uint64, err error) {
	lock, err := s.lock()
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	// This fails for a store of a newer Pebble, which is not damage.
	found, err := pebble.Peek(s.dir, s.fs)
	if err != nil {
		return 0, err
	}
	if note, err := s.readNote(); err == nil {
		return 0, fmt.Errorf("%w: %s", ErrDamaged, note)
	}
	if _, err := s.fs.Stat(s.fs.PathJoin(s.dir, unwantedFile)); err == nil {
		return 0, fmt.Errorf("%w: it was being replaced or removed", ErrDamaged)
	}
	if !found.Exists {
		return 0, fmt.Errorf("%w: no marker names its manifest", ErrDamaged)
	}
	n, err := s.readLastWrite(lock)
	if err == nil && n == 0 {
		err = s.readToEnd(found.ManifestFilename)
	}
	if err != nil && !blamesMachine(err) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return n, err
}

func (s store) readLastWrite(lock *pebble.Lock) (uint64, error) {
	options := s.options()
	options.ReadOnly, options.Lock = true, lock
	db, err := pebble.Open(s.dir, options)
	if err != nil {
		return 0, err
	}
	n, err := lastWrite(db)
	return n, errors.Join(err, db.Close())
}

// readToEnd fails unless the manifest ends with a whole record. That is the
// only sign of a hole in a store whose writes have no numbers.
func (s store) readToEnd(manifest string) error {
	file, err := s.fs.Open(manifest)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	records := record.NewReader(file, 0)
	for {
		r, err := records.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			_, err = io.Copy(io.Discard, r)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", manifest, err)
		}
	}
}
