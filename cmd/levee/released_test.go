package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestAllThatRelease050StoredOpensWhole(t *testing.T) {
	t.Parallel()
	requireOpensWhole(t, "release-0.5.0/data", "network", "backup", "network/before-upgrade")
}

func TestAllThatRelease060StoredOpensWhole(t *testing.T) {
	t.Parallel()
	requireOpensWhole(t, "backups/49f4b48", "network", "backup")
}

// requireOpensWhole starts an archive's network, and restores its other folders.
func requireOpensWhole(t *testing.T, archive string, names ...string) {
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := unpackRelease(t, archive)
			dir := filepath.Join(path, name)
			if name != "network" {
				dir = t.TempDir()
				levee(t, 0, "restore", filepath.Join(path, name), "--dir", dir)
			}
			resumeRelease(t, dir).requireRows(answerIn(t, filepath.Join(path, "pressure.json")))
			said := listed(t, 0, "actions", "--save", filepath.Join(path, "kept"), "--dir", dir)
			for _, action := range []string{"evacuate", "wallboard", "remind"} {
				if !strings.Contains(said, action) {
					t.Errorf("%q is not in the log: %s", action, said)
				}
			}
			for _, signed := range []string{"kept", "export", "proof.json"} {
				levee(t, 0, "verify", filepath.Join(path, signed), "--key", filepath.Join(dir, "authority.json"))
			}
		})
	}
}
