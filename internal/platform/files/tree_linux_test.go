package files

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// opened returns a test of whether a path has been opened since. Only a power cut would show a missing sync, but nothing else here opens these.
func opened(t *testing.T, path string) func() bool {
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Close(events) })
	if _, err := unix.InotifyAddWatch(events, path, unix.IN_OPEN); err != nil {
		t.Fatal(err)
	}
	return func() bool {
		_, err := unix.Read(events, make([]byte, 4096))
		return err == nil
	}
}

func TestATreeIsSyncedToItsLeavesAndNothingBesideIt(t *testing.T) {
	parent := t.TempDir()
	leaf, beside := filepath.Join(parent, "tree", "storage", "keys"), filepath.Join(parent, "other", "file")
	if err := errors.Join(Write(leaf, nil), Write(beside, nil), os.Symlink("nowhere", leaf+".link"), unix.Mkfifo(leaf+".pipe", 0o600)); err != nil {
		t.Fatal(err)
	}
	sawLeaf, sawBeside := opened(t, leaf), opened(t, beside)
	if err := SyncTree(filepath.Join(parent, "tree")); err != nil || !sawLeaf() || sawBeside() {
		t.Errorf("it gives %v, or misses the tree's file, or opens another", err)
	}
	if SyncTree(filepath.Join(parent, "absent")) == nil {
		t.Error("a tree that is not there passes for durable")
	}
}
