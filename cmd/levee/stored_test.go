package main

import (
	"io/fs"
	"os"
	"testing"

	"example.com/levee/internal/ops/deploy"
)

// requireAllListed fails if a network has written anything that backups, moves and upgrades know nothing of.
func requireAllListed(t *testing.T, dirs ...string) {
	t.Helper()
	for _, dir := range dirs {
		_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, _ error) error { // a running process removes files
			if name == "." {
				return nil
			}
			kind := deploy.KindOf(name)
			if kind == deploy.Stray {
				t.Errorf("%s is not in the table of what a network stores", name)
			}
			if entry.IsDir() && kind != deploy.Defining {
				return fs.SkipDir
			}
			return nil
		})
	}
}
