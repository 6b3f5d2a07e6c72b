package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// An answer that is taken while the store is copied would be a race to test, so a wipe leaves the network short of one.
func TestALoneControlProcessLeavesItsStoreToSalvageWhileAnAnswerIsLacking(t *testing.T) {
	t.Parallel()
	rest := []string{"b 2 storage", "c 3 storage"}
	s := newSite(t, append([]string{"hq 0 control,radio,sensors", "a 1 storage"}, rest...), "--set", "deployment.replicas=1")
	decide := func(comment string, status int) {
		levee(t, 0, "note", comment, "--keep", "pressure", "--dir", s.dir)
		levee(t, status, "actions", "--save", t.TempDir(), "--dir", s.dir)
	}
	decide("lost", 0)
	levee(t, 0, "fault", "wipe", "control", "0", "--dir", s.shares["hq"])
	levee(t, 0, "fault", "restart", "control", "0", "--dir", s.shares["hq"])
	s.awaitComplete()
	decide("evacuate", 3)
	s.untilDone("hosts", "apply", s.list(append([]string{"hq 0 radio,sensors", "a 1 storage,control"}, rest...)...), "--dir", s.dir)

	old := filepath.Join(s.shares["hq"], "control", "0")
	said := levee(t, 0, "verify", salvaged(t, old)+".kept", "--key", filepath.Join(s.dir, "public.json"))
	if !strings.Contains(said, "evacuate") || !strings.Contains(said, "1 of 1 file verified") || strings.Contains(said, "NOT WHOLE") {
		t.Errorf("of the salvaged answers it says: %s", said)
	}
	if err := os.Remove(filepath.Join(old, "keys.json")); err != nil {
		t.Fatal(err)
	}
	if said := levee(t, 3, "salvage", old, "--out", filepath.Join(t.TempDir(), "salvage")); !strings.Contains(said, "its kept answers are not all written") {
		t.Errorf("without the key it says: %s", said)
	}
}
