package pebbledisk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func originIn(t *testing.T, dir string) uint64 {
	t.Helper()
	d, err := Open(dir, Options{NoteOrigin: true, Fail: func(err error) { panic(err) }})
	if err == nil {
		err = d.Close()
	}
	if err != nil {
		t.Fatal(err)
	}
	return d.Origin()
}

func TestOnlyACopyOfAStoreHasAnotherOrigin(t *testing.T) {
	for name, c := range map[string]struct {
		meddle func(dir string) error
		same   bool
	}{
		"left alone": {func(string) error { return nil }, true},
		"moved":      {func(dir string) error { return errors.Join(os.Rename(dir, dir+"2"), os.Rename(dir+"2", dir)) }, true},
		"copied": {func(dir string) error {
			return errors.Join(os.Rename(dir, dir+"2"), Copy(dir+"2", dir))
		}, false},
		"put back after another has been in use": {func(dir string) error {
			err := os.Rename(dir, dir+"2")
			originIn(t, dir)
			return errors.Join(err, os.RemoveAll(dir), os.Rename(dir+"2", dir))
		}, false},
		"only its log put back, with its date": {func(dir string) error {
			logs, err := filepath.Glob(filepath.Join(dir, "*.log"))
			for _, log := range logs {
				err = errors.Join(err, os.Chtimes(log, time.Time{}, time.Now().Add(-time.Minute)))
			}
			return err
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := filepath.Join(t.TempDir(), "data")
			first := originIn(t, dir)
			time.Sleep(time.Second) // the coarsest step of a file's times
			if err := c.meddle(dir); err != nil {
				t.Fatal(err)
			}
			if second, third := originIn(t, dir), originIn(t, dir); first == 0 || (second == first) != c.same || third != second {
				t.Errorf("its origins are %d, %d and %d", first, second, third)
			}
		})
	}
}
