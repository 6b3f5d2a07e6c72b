package pebbledisk

import (
	"io"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// lockedFS refuses locks a number of times, as if another process had them.
type lockedFS struct {
	vfs.FS
	refusals *int
}

func (f lockedFS) Lock(name string) (io.Closer, error) {
	if *f.refusals > 0 {
		*f.refusals--
		return nil, syscall.EAGAIN
	}
	return f.FS.Lock(name)
}

func TestAStoreOpensOnceADyingProcessHasLetGoOfIt(t *testing.T) {
	t.Parallel()
	fs := lockedFS{vfs.Default, new(0)}
	s := store{dir: t.TempDir(), fs: fs, log: slog.New(slog.DiscardHandler), fail: func(err error) { t.Error(err) }}
	for _, refusals := range []int{0, 3} {
		*fs.refusals = refusals
		d, err := s.open(func(*pebble.Options) {})
		if err != nil {
			t.Fatal(err)
		}
		if (d.lastWrite > 1) != (refusals > 0) {
			t.Errorf("with %d refusals its last write is %d", refusals, d.lastWrite)
		}
		if err := d.db.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
