package pebbledisk

import (
	"errors"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Verify reads all of a store that nobody has open, and fails if it is damaged.
func Verify(dir string) error {
	var failure error
	s := store{dir: dir, fs: vfs.Default, log: slog.New(slog.DiscardHandler), fail: func(err error) { failure = err }}
	if _, err := s.inspect(); err != nil {
		return err
	}
	tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	for _, table := range tables {
		err = errors.Join(err, s.readTable(filepath.Base(table)))
	}
	return errors.Join(err, failure)
}
