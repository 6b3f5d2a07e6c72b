package deploy

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyTheDirectoryThatItsLockNamesIsWhereTheNetworkRuns(t *testing.T) {
	r := Root{Directory: &Directory{Path: t.TempDir()}}
	for named, want := range map[string]bool{r.Path: true, t.TempDir(): false, filepath.Join(r.Path, "on-another-machine"): false, "": false} {
		if err := os.WriteFile(r.File(lockFile), []byte(named), 0o600); err != nil || r.RunsHere() != want {
			t.Errorf("with %q in its lock: %v (%v)", named, r.RunsHere(), err)
		}
	}
}
