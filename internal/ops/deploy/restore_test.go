package deploy

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
)

const storeFile = "readings"

func fillWithAFile(_ int, dir string) error {
	return files.Write(filepath.Join(dir, storeFile), []byte("readings"))
}

// brokenOff returns what a kill would leave as each store is about to be written.
func brokenOff(t *testing.T, saved *Directory) (left []string) {
	t.Helper()
	path := t.TempDir()
	_, err := saved.Restore(t.Context(), path, Restoring{Field: ReadField, Fill: func(shard int, dir string) error {
		left = append(left, t.TempDir())
		if err := os.CopyFS(left[len(left)-1], os.DirFS(path)); err != nil {
			return err
		}
		return fillWithAFile(shard, dir)
	}})
	if err != nil || len(left) != saved.Plan.Controls() {
		t.Fatalf("%d stores were restored: %v", len(left), err)
	}
	return left
}

func TestARestoreThatBreaksOffCannotBeStartedAndCanBeGivenAgain(t *testing.T) {
	for name, hosts := range map[string][]Host{"one machine": nil, "many machines": machines(4)} {
		t.Run(name, func(t *testing.T) {
			saved := planned(t, t.TempDir(), 6, hosts)
			for _, path := range brokenOff(t, saved) {
				if _, err := Open(path); err == nil || !strings.Contains(err.Error(), "levee restore") {
					t.Errorf("opening half a restore gave %v", err)
				}
				if err := requireUnused(path); err == nil {
					t.Error("a new network may be made over half a restore")
				}
				for _, h := range hosts {
					if _, err := FindShare(filepath.Join(path, sharesDir, h.Name), h.Name); err == nil {
						t.Errorf("%s can be started before the stores are there", h.Name)
					}
				}
				if _, err := saved.Restore(t.Context(), path, Restoring{Field: ReadField, Fill: fillWithAFile}); err != nil {
					t.Fatal(err)
				}
				requireStores(t, path)
				if _, err := saved.Restore(t.Context(), path, Restoring{Field: ReadField, Fill: fillWithAFile}); err == nil {
					t.Error("a finished restore was written over")
				}
				requireStores(t, path)
			}
		})
	}
}

func requireStores(t *testing.T, path string) {
	t.Helper()
	d, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, index := range d.Plan.ActiveControls() {
		who := message.ControlAddr(index)
		home, err := Open(d.HomeOf(who))
		if err == nil {
			_, err = os.Stat(filepath.Join(home.DataDir(who), storeFile))
		}
		if err != nil {
			t.Errorf("%s: %v", who, err)
		}
	}
}

func TestAShareThatIsMadeAgainAfterARestoreHasItsStore(t *testing.T) {
	d, err := planned(t, t.TempDir(), 6, machines(4)).Restore(t.Context(), t.TempDir(), Restoring{Field: ReadField, Fill: fillWithAFile})
	if err != nil {
		t.Fatal(err)
	}
	who := message.ControlAddr(0)
	makeAgain := func(when string) {
		share := filepath.Join(t.TempDir(), "share")
		if err := d.WriteShare(d.HostOf(who), share, ReadField); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(filepath.Join(share, ProcessDir(who), StoreDir, storeFile)); err != nil {
			t.Errorf("%s: %v", when, err)
		}
	}
	makeAgain("at once")
	w, err := d.newShareWriter(ReadField)
	for _, h := range d.Hosts() {
		if err = errors.Join(err, w.refreshShare(h.Name)); err != nil {
			t.Fatal(err)
		}
	}
	makeAgain("once a command has brought the shares up to date")
}
