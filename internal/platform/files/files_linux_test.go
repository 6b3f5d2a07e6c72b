package files

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// The null device takes any write, and refuses a sync.
func TestAFileIsReplacedOnlyOnceItsContentsAreDurable(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := errors.Join(Write(path, []byte("old")), os.Symlink(os.DevNull, path+".new")); err != nil {
		t.Fatal(err)
	}
	err := Write(path, []byte("new"))
	if left, _ := os.ReadFile(path); err == nil || string(left) != "old" {
		t.Errorf("the write gives %v, and leaves %q", err, left)
	}
}
