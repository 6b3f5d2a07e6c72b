package files

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// Only a power cut would show a missing sync. But nothing else has a reason to open the parent.
func TestANewDirectoryIsSyncedIntoItsParent(t *testing.T) {
	parent := t.TempDir()
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Close(events) }()
	if _, err := unix.InotifyAddWatch(events, parent, unix.IN_OPEN); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(parent, "backups") + "/"
	if err := MakeDir(path); err != nil {
		t.Fatal(err)
	}
	if _, err := unix.Read(events, make([]byte, 4096)); err != nil {
		t.Errorf("the parent was not opened: %v", err)
	}
	if err := MakeDir(path + "a/b"); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path + "a/b"); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("%v, %v", info, err)
	}
}
