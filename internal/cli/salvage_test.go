package cli

import (
	"path/filepath"
	"slices"
	"testing"

	"example.com/levee/internal/platform/files"
)

func TestSalvageFindsAStoreThatWasSetAsideOnItsOwnDisk(t *testing.T) {
	dir := t.TempDir()
	store := filepath.Join(dir, "data")
	want := []string{store, filepath.Join(store, "data.damaged-1")}
	for _, folder := range append(want[:2:2], filepath.Join(store, "outgoing")) {
		if err := files.Write(filepath.Join(folder, "000005.sst"), nil); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := findStores(dir); err != nil || !slices.Equal(got, want) {
		t.Errorf("it finds %v, %v", got, err)
	}
}
