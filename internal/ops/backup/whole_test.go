package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/scenario"
)

func networkOf(t *testing.T, shardSize int) *deploy.Directory {
	t.Helper()
	sc, err := scenario.Parse(t.Name(), fmt.Appendf(nil, "layout: {subregions: 6, sensors: 20, length: 100}\ndeployment: {shard_size: %d}", shardSize))
	must(t, err)
	d, err := cluster.Create(t.TempDir(), sc, deploy.Options{})
	must(t, err)
	return d
}

// sending returns a client of control processes that each send an empty store, with these revisions.
func sending(t *testing.T, controls int, revisions []api.SignedRevision) *client.Client {
	t.Helper()
	store := t.TempDir()
	disk, err := pebbledisk.Open(store, pebbledisk.Options{})
	must(t, err)
	must(t, disk.Close())
	var reading sync.Mutex
	control := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reading.Lock()
		defer reading.Unlock()
		if err := sendStore(w, r, store, revisions); err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(control.Close)
	c, err := client.New(client.Config{Servers: slices.Repeat([]string{control.URL}, controls)})
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func learnNothing(*deploy.Root) error { return nil }

// The replica that is asked for revisions first may be cut off, and know none of them.
func TestABackupHasTheRevisionsOfTheReplicaThatSentItsStore(t *testing.T) {
	d, elsewhere, node := networkOf(t, 6), t.TempDir(), message.StorageAddr(1)
	must(t, os.CopyFS(elsewhere, os.DirFS(d.Path)))
	other, err := deploy.Open(elsewhere)
	must(t, err)
	root, err := other.OpenRoot()
	must(t, err)
	defer root.Close()
	_, err = root.Rekey(nil, node)
	must(t, err)

	saved := filepath.Join(t.TempDir(), "backup")
	contents, err := Make(t.Context(), d, sending(t, 2, root.State().Signed()), learnNothing, saved, Options{})
	must(t, err)
	if slices.ContainsFunc(contents.storeFiles(0), func(name string) bool { return strings.HasSuffix(name, api.BackupRevisions) }) {
		t.Error("the revisions were left in the store")
	}
	_, restored, err := restore(t, saved, t.TempDir())
	must(t, err)
	root, err = restored.OpenRoot()
	must(t, err)
	defer root.Close()
	if rekeys := root.State().Rekeys(node.Process()); rekeys != 1 {
		t.Errorf("it knows of %d rekeys", rekeys)
	}
}

// Release 0.3.0 could write such a backup, from a directory that had missed a growth.
func TestARestoreSaysWhichShardsItsBackupLacks(t *testing.T) {
	saved := filepath.Join(t.TempDir(), "backup")
	written, err := Make(t.Context(), networkOf(t, 3), sending(t, 4, nil), learnNothing, saved, Options{})
	must(t, err)
	contents, _, err := restore(t, saved, t.TempDir())
	if must(t, err); len(contents.Lacking) > 0 {
		t.Errorf("a whole backup lacks %v", contents.Lacking)
	}

	must(t, os.RemoveAll(filepath.Join(saved, shardDir(1))))
	must(t, os.Remove(filepath.Join(saved, contentsFile)))
	written.Files = nil
	must(t, written.write(saved))
	contents, restored, err := restore(t, saved, t.TempDir())
	if must(t, err); !slices.Equal(contents.Lacking, api.Span(3, 5)) {
		t.Errorf("it lacks %v, want 3-5", contents.Lacking)
	}
	must(t, pebbledisk.Verify(restored.DataDir(message.ControlAddr(0))))
	root, err := restored.OpenRoot()
	must(t, err)
	defer root.Close()
	if state := root.State(); state.BackupLacks(state.Era, restored.Plan, 2) || !state.BackupLacks(state.Era, restored.Plan, 3) {
		t.Error("the revisions do not say which")
	}
}
