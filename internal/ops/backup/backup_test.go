package backup

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/ops/recovery"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/scenario"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The store that is saved may have batches under the new key.
func TestARestoredNetworkKnowsOfARekeyDuringItsBackup(t *testing.T) {
	sc, err := scenario.Parse(t.Name(), []byte("layout: {subregions: 3, sensors: 20, length: 100}"))
	must(t, err)
	d, err := cluster.Create(t.TempDir(), sc, deploy.Options{})
	must(t, err)
	store := t.TempDir()
	disk, err := pebbledisk.Open(store, pebbledisk.Options{})
	must(t, err)
	must(t, disk.Close())

	node := message.Addr{Role: message.Storage, Index: 1}
	control := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		root, err := d.OpenRoot()
		if err == nil {
			defer root.Close()
			_, err = root.Rekey(nil, node)
		}
		if err != nil || sendStore(w, r, store, nil) != nil {
			t.Errorf("the control process failed: %v", err)
		}
	}))
	defer control.Close()
	c, err := client.New(client.Config{Servers: []string{control.URL}})
	must(t, err)
	defer c.Close()

	saved := filepath.Join(t.TempDir(), "backup")
	_, err = Make(t.Context(), d, c, func(*deploy.Root) error { return nil }, saved, Options{})
	must(t, err)
	_, restored, err := restore(t, saved, t.TempDir())
	must(t, err)
	root, err := restored.OpenRoot()
	must(t, err)
	defer root.Close()
	if rekeys := root.State().Rekeys(node.Process()); rekeys != 1 {
		t.Errorf("it knows of %d rekeys", rekeys)
	}
}

func restore(t *testing.T, from, to string) (*Contents, *deploy.Directory, error) {
	public, _ := SealedTo(from) // Open fails too
	b, err := Open(from, recovery.Spare(public))
	if err != nil {
		return nil, nil, err
	}
	d, err := b.Restore(t.Context(), to, cluster.ReadField, false)
	return b.Contents, d, err
}
