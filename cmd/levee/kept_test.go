package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// An answer that is taken while the store is copied would be a race to test, so the processes move while their machine is off.
func TestAnOldControlStoreIsDeletedOnlyOnceItsAnswersAreHandedOver(t *testing.T) {
	t.Parallel()
	rest := []string{"b 2 storage,radio,sensors", "c 3 storage"}
	s := newSite(t, append([]string{"hq 0 control", "a 1 storage"}, rest...), "--set", "deployment.replicas=1", "--set", "deployment.shard_size=2")
	levee(t, 0, "note", "evacuate", "--keep", "pressure", "--dir", s.dir)
	levee(t, 0, "actions", "--save", t.TempDir(), "--dir", s.dir)
	s.ups["hq"].end(syscall.SIGTERM)
	list := s.list(append([]string{"hq 0 radio", "a 1 storage,control"}, rest...)...)
	s.apply(3, list)
	s.running = open(t, s.dir)
	s.awaitComplete()
	levee(t, 3, "actions", "--save", t.TempDir(), "--dir", s.dir)

	s.start("hq")
	s.untilDone("hosts", "apply", list, "--dir", s.dir)
	levee(t, 0, "actions", "--save", t.TempDir(), "--dir", s.dir)
	if left, _ := filepath.Glob(filepath.Join(s.shares["hq"], "control", "*")); len(left) > 0 {
		t.Errorf("the old machine still has %q", left)
	}
}

func TestAnAnswerThatOnlyAStoppedReplicaHasIsMissedByABackupAndCanBeSalvaged(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	r.awaitComplete()
	r.fault("kill control 0")
	levee(t, 0, "note", "evacuate", "--keep", "pressure", "--dir", r.dir)
	levee(t, 0, "actions", "--save", t.TempDir(), "--dir", r.dir)
	levee(t, 0, "note", "this syncs the answer too", "--dir", r.dir)
	r.fault("kill control 1")
	r.fault("restart control 0")
	r.awaitComplete()
	if said := levee(t, 3, "backup", filepath.Join(t.TempDir(), "saved"), "--dir", r.dir); !strings.Contains(said, "kept answers") {
		t.Errorf("the backup says: %s", said)
	}

	old := filepath.Join(r.dir, "control", "1")
	said := levee(t, 0, "verify", salvaged(t, old)+".kept", "--key", filepath.Join(r.dir, "public.json"))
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
