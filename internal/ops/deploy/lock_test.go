package deploy

import (
	"syscall"
	"testing"
)

func TestALockIsFreeOnceClosedThoughAChildStillHasItsFile(t *testing.T) {
	dir := t.TempDir()
	held, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	inherited, err := syscall.Dup(int(held.(heldLock).file.Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Close(inherited) }()
	if err := held.Close(); err != nil {
		t.Fatal(err)
	}
	if held, err = Lock(dir); err != nil {
		t.Fatal(err)
	}
	_ = held.Close()
}
