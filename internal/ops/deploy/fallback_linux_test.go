package deploy

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/levee/internal/proto/message"
)

func TestAnUpgradeKeepsTheCopyOfAStoreOnItsOwnDisk(t *testing.T) {
	other, err := os.MkdirTemp("/dev/shm", "levee") //nolint:usetesting // it must be another file system
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = os.RemoveAll(other) }()
	d, who := planned(t, t.TempDir(), 3, nil), message.ControlAddr(0)
	if err := errors.Join(os.Symlink(other, d.DataDir(who)), os.WriteFile(filepath.Join(other, "1.sst"), []byte("rows"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if err := errors.Join(d.PrepareFallback(d.File(ManifestFile), nil), d.KeepFallback(), d.TidyFallback()); err != nil {
			t.Fatal(err)
		}
	}
	err = os.Remove(filepath.Join(other, "1.sst"))
	if kept, _ := os.ReadFile(filepath.Join(d.File(FallbackDir), ProcessDir(who), StoreDir, "1.sst")); string(kept) != "rows" {
		t.Errorf("the copy has %q", kept)
	}
	err = errors.Join(err, d.DiscardFallback())
	if left, _ := os.ReadDir(other); err != nil || len(left) > 0 {
		t.Errorf("the other disk still has %v: %v", left, err)
	}
}

func TestTheCopyOfAStoreOnItsOwnDiskOutlastsAMoveAndARename(t *testing.T) {
	other, err := os.MkdirTemp("/dev/shm", "levee") //nolint:usetesting // it must be another file system
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = os.RemoveAll(other) }()
	d, who, renamed := planned(t, t.TempDir(), 3, nil), message.ControlAddr(0), filepath.Join(t.TempDir(), "aside")
	if err := errors.Join(os.Symlink(other, d.DataDir(who)), os.WriteFile(filepath.Join(other, "1.sst"), []byte("rows"), 0o600),
		d.PrepareFallback(d.File(ManifestFile), nil), d.KeepFallback(), d.removeFolder(who), os.Rename(d.Path, renamed)); err != nil {
		t.Fatal(err)
	}
	d.Path = renamed
	if kept, err := os.ReadFile(filepath.Join(d.File(FallbackDir), ProcessDir(who), StoreDir, "1.sst")); string(kept) != "rows" {
		t.Errorf("the copy has %q: %v", kept, err)
	}
	err = d.DiscardFallback()
	if left, _ := os.ReadDir(other); err != nil || len(left) > 0 {
		t.Errorf("the other disk still has %v: %v", left, err)
	}
}
