package internal

import (
	"go/build"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"
)

const module = "example.com/levee/internal/"

// layers are the folders of docs/architecture.md, from the bottom up.
var layers = []string{
	"platform", "proto", "net", "sensor", "storage", "ledger", "alarm", "shard", "gateway", "serve", "daemon",
	"ops", "world", "judge", "run", "lab", "cli",
}

func layerOf(path string) int {
	folder, _, _ := strings.Cut(path, "/")
	return slices.Index(layers, folder)
}

// Among other things, this keeps the simulator's truth from whatever would run on a levee. Tests may import anything.
func TestAFolderImportsOnlyThoseBelowIt(t *testing.T) {
	everyPlatform := build.Default
	everyPlatform.UseAllFiles = true
	err := fs.WalkDir(os.DirFS("."), ".", func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || dir == "." {
			return err
		}
		if layerOf(dir) < 0 {
			t.Errorf("%s has no place among the layers", dir)
			return fs.SkipDir
		}
		pkg, _ := everyPlatform.ImportDir(dir, 0) // a folder without Go files has no imports, and the compiler reports the rest
		for _, imported := range pkg.Imports {
			if path, own := strings.CutPrefix(imported, module); own && layerOf(path) > layerOf(dir) {
				t.Errorf("%s imports %s, which is above it", dir, path)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// The compiler keeps the parts of a control process from importing it. This keeps them from each other, but for the office's records.
func TestThePartsOfControlMeetOnlyThroughInterfaces(t *testing.T) {
	parts := []string{"shard/audit", "shard/carried", "shard/history", "shard/local", "shard/posts", "alarm/watch"}
	for _, part := range append([]string{"shard/office", "shard/view"}, parts...) {
		pkg, err := build.ImportDir(part, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, imported := range pkg.Imports {
			if other, _ := strings.CutPrefix(imported, module); slices.Contains(parts, other) {
				t.Errorf("%s imports %s", part, other)
			}
		}
	}
}
