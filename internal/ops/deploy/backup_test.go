package deploy

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/levee/internal/platform/files"
)

func TestAPlanIsSavedThroughLinksToOtherDisks(t *testing.T) {
	d, other, saved := planned(t, t.TempDir(), 3, nil), t.TempDir(), t.TempDir()
	for _, name := range []string{"storage/1", "control", operatorFile} {
		moved := filepath.Join(other, filepath.Base(name))
		if err := errors.Join(os.Rename(d.File(name), moved), os.Symlink(moved, d.File(name))); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(os.Symlink(other, d.File("load")), os.WriteFile(d.File("storage/1/log.1"), nil, 0o600), d.SavePlan(saved)); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]bool{"storage/1/" + keysFile: true, "control/0/" + keysFile: true, operatorFile: true, "load": false, "storage/1/log.1": false} {
		if _, err := os.Stat(filepath.Join(saved, name)); want != (err == nil) {
			t.Errorf("%s: want it saved %v, got %v", name, want, err)
		}
	}
	if err := os.RemoveAll(filepath.Join(other, "control")); err != nil {
		t.Fatal(err)
	}
	if d.SavePlan(t.TempDir()) == nil {
		t.Error("a plan was saved without the keys on a disk that is away")
	}
}

func TestNoCopyTakesAStrayFile(t *testing.T) {
	d, saved := planned(t, t.TempDir(), 3, nil), t.TempDir()
	strays := []string{"passwords.txt", "answer.json", "up.log", "control/0/core.json", "control/notes.yaml", "control/old/" + keysFile}
	for _, name := range strays {
		if err := files.Write(d.File(name), nil); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(d.SavePlan(saved), d.PrepareFallback(d.File(ManifestFile), nil), d.KeepFallback()); err != nil {
		t.Fatal(err)
	}
	for _, copied := range []string{saved, d.File(FallbackDir)} {
		for i, name := range append(strays, ManifestFile+files.ChecksumSuffix, "control/0/"+keysFile) {
			if want := i >= len(strays); exists(filepath.Join(copied, name)) != want {
				t.Errorf("%s in %s: want it copied %v", name, copied, want)
			}
		}
	}
}
