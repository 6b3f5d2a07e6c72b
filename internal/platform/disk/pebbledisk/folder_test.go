package pebbledisk

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
)

func TestAStoreStaysOnItsOwnDisk(t *testing.T) {
	archive, size := exported(t)
	own, dir := t.TempDir(), filepath.Join(t.TempDir(), "data")
	if err := errors.Join(os.Symlink(own, dir), os.Mkdir(filepath.Join(own, "lost+found"), 0o700), os.Mkdir(filepath.Join(own, "data.before-upgrade-7"), 0o700)); err != nil {
		t.Fatal(err)
	}
	// after opens the store once a step is done.
	after := func(step string, err error, filled bool, setAside int) *Disk {
		t.Helper()
		if beside, _ := os.ReadDir(filepath.Dir(dir)); err != nil || len(beside) != 1 || beside[0].Type() != os.ModeSymlink {
			t.Fatalf("%s gives %v, and leaves %v on the system's disk", step, err, beside)
		}
		d := openAt(t, dir)
		if has := d.Get([]byte("last")) != nil; has != filled || len(d.SetAside()) != setAside {
			t.Fatalf("after %s it has its data: %v, and has set aside %v", step, has, d.SetAside())
		}
		return d
	}
	replace := func(d *Disk) error {
		_, err := d.Replace(bytes.NewReader(archive), size, func(disk.Disk) error { return nil })
		return err
	}
	d := after("a twin's copy", replace(openAt(t, dir)), true, 0)
	d = after("damage", errors.Join(d.writeNote(io.EOF), d.Close()), false, 1)
	if !d.CopyProvedDamaged(time.Hour) || SizeOf(filepath.Join(own, d.SetAside()[0])) == 0 {
		t.Error("the damaged copy was not kept")
	}
	d = after("another copy", replace(d), true, 1)
	elsewhere := filepath.Join(t.TempDir(), "data")
	if err := errors.Join(d.Close(), Copy(dir, elsewhere), Verify(elsewhere)); err != nil {
		t.Errorf("a copy of it gives %v", err)
	}
	if err := after("a wipe", Remove(dir), false, 1).Close(); err != nil {
		t.Error(err)
	}
}

func TestAStoreThatWasHalfInstalledIsNone(t *testing.T) {
	archive, _ := exported(t)
	from, dir := filepath.Join(t.TempDir(), "copy"), t.TempDir()
	if err := Unpack(bytes.NewReader(archive), from); err != nil {
		t.Fatal(err)
	}
	_ = refill(dir, func() error {
		return eachFile(from, dir, func(from, to string) error {
			if filepath.Ext(from) == ".log" {
				return errors.New("the power fails")
			}
			return os.Rename(from, to)
		})
	})
	if Verify(dir) == nil {
		t.Error("it passes for a store")
	}
	if d := openAt(t, dir); d.Get([]byte("0")) != nil || len(d.SetAside()) > 0 || d.Close() != nil {
		t.Error("it does not start empty")
	}
}
