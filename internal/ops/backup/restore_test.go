package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/scenario"
)

func TestABackupWithoutItsEmptyFilesIsRestoredOnANewVolume(t *testing.T) {
	sc, err := scenario.Parse(t.Name(), []byte("layout: {subregions: 3, sensors: 20, length: 100}"))
	must(t, err)
	d, err := cluster.Create(t.TempDir(), sc, deploy.Options{})
	must(t, err)
	saved, volume := t.TempDir(), t.TempDir()
	store, err := pebbledisk.Open(filepath.Join(saved, shardDir(0)), pebbledisk.Options{})
	must(t, err)
	must(t, store.Close())
	must(t, d.SavePlan(filepath.Join(saved, planDir)))
	must(t, (&Contents{Format: 2}).write(saved))

	removed := 0
	must(t, filepath.Walk(saved, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() || info.Size() > 0 {
			return err
		}
		removed++
		return os.Remove(path)
	}))
	if removed == 0 {
		t.Fatal("the backup had no empty file")
	}
	must(t, os.Mkdir(filepath.Join(volume, "lost+found"), 0o700))
	_, restored, err := restore(t, saved, volume)
	must(t, err)
	must(t, pebbledisk.Verify(restored.DataDir(message.Addr{Role: message.Control})))
}

func TestNoCommandChangesThePlanInABackup(t *testing.T) {
	sc, err := scenario.Parse(t.Name(), []byte("layout: {subregions: 3, sensors: 20, length: 100}"))
	must(t, err)
	d, err := cluster.Create(t.TempDir(), sc, deploy.Options{})
	must(t, err)
	saved, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	must(t, d.SavePlan(filepath.Join(saved, planDir)))
	must(t, (&Contents{Format: 2}).write(saved))
	must(t, os.Symlink(filepath.Join(saved, planDir), link))
	for _, path := range []string{filepath.Join(saved, planDir), link} {
		plan, err := deploy.Open(path)
		must(t, err)
		if _, err := plan.OpenRoot(); !errors.Is(err, deploy.ErrInBackup) {
			t.Errorf("%s: %v", path, err)
		}
	}
}
