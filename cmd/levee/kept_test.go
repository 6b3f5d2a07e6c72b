package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// leaveAnAnswerBehind moves the only control processes from hq to a while hq is off.
// An answer that is taken while the store is copied would be a race to test.
func leaveAnAnswerBehind(t *testing.T) (s *site, list string) {
	rest := []string{"b 2 storage,radio,sensors", "c 3 storage"}
	s = newSite(t, append([]string{"hq 0 control", "a 1 storage"}, rest...), "--set", "deployment.replicas=1", "--set", "deployment.shard_size=2")
	levee(t, 0, "note", "evacuate", "--keep", "pressure", "--dir", s.dir)
	listed(t, 0, "actions", "--save", t.TempDir(), "--dir", s.dir)
	s.ups["hq"].end(syscall.SIGTERM)
	list = s.list(append([]string{"hq 0 radio", "a 1 storage,control"}, rest...)...)
	if said := s.apply(1, list); !strings.Contains(said, "kept answers") {
		t.Errorf("with their machine off, it says: %s", said)
	}
	levee(t, 3, "hosts", "apply", list, "--dir", s.dir, "--force")
	s.running = open(t, s.dir)
	s.awaitComplete()
	listed(t, 3, "actions", "--save", t.TempDir(), "--dir", s.dir)
	return s, list
}

func TestASilentMachinesOnlyKeptAnswerIsNotGivenUpForItsTwin(t *testing.T) {
	t.Parallel()
	rest := []string{"a 1 control", "b 2 storage,radio,sensors", "d 4 storage"}
	s := newSite(t, append([]string{"hq 0 control", "c 3 storage"}, rest...))
	s.ups["a"].end(syscall.SIGTERM)
	levee(t, 0, "note", "evacuate", "--keep", "pressure", "--dir", s.dir)
	listed(t, 0, "actions", "--save", t.TempDir(), "--dir", s.dir)
	s.ups["hq"].end(syscall.SIGTERM)
	s.start("a")
	s.awaitComplete()
	if said := s.apply(1, s.list(append([]string{"c 3 storage,control"}, rest...)...)); !strings.Contains(said, "only copy of a kept answer") {
		t.Errorf("it says: %s", said)
	}
}

func TestARestoredShareStandsInForNoAnswerThatWasKeptSince(t *testing.T) {
	t.Parallel()
	rest := []string{"b 2 storage,radio,sensors", "c 3 storage"}
	s := newSite(t, append([]string{"hq 0 control", "a 1 storage"}, rest...), "--set", "deployment.replicas=1")
	s.loseAndRestore(backUp(t, s.dir))
	s.start("hq", "a", "b", "c")
	s.running = open(t, s.dir)
	s.awaitComplete()
	levee(t, 0, "note", "evacuate", "--keep", "pressure", "--dir", s.dir)
	listed(t, 0, "actions", "--save", t.TempDir(), "--dir", s.dir)
	s.ups["hq"].end(syscall.SIGTERM)
	list := s.list(append([]string{"a 1 storage,control"}, rest...)...)
	if said := s.apply(3, list); !strings.Contains(said, "only copy of a kept answer") {
		t.Errorf("it says: %s", said)
	}
	s.start("hq")
	s.untilDone("hosts", "apply", list, "--dir", s.dir)
	listed(t, 0, "actions", "--save", t.TempDir(), "--dir", s.dir)
}

func TestTheMachineOfAReplicaThatWasRemovedWhileSilentKeepsItsOnlyAnswer(t *testing.T) {
	t.Parallel()
	rest := []string{"hq 0 control", "b 2 storage,radio,sensors", "c 3 storage", "d 4 storage"}
	s := newSite(t, append(slices.Clone(rest), "a 1 control"))
	s.ups["hq"].end(syscall.SIGTERM)
	levee(t, 0, "note", "evacuate", "--keep", "pressure", "--dir", s.dir)
	listed(t, 0, "actions", "--save", t.TempDir(), "--dir", s.dir)
	s.ups["a"].end(syscall.SIGTERM)
	s.start("hq")
	s.awaitComplete()
	s.untilDone("grow", "--replicas", "1", "--dir", s.dir)
	if said := s.apply(3, s.list(rest...)); !strings.Contains(said, "only copy of a kept answer") {
		t.Errorf("it says: %s", said)
	}
	s.start("a")
	s.untilDone("hosts", "apply", s.list(rest...), "--dir", s.dir)
	listed(t, 0, "actions", "--save", t.TempDir(), "--dir", s.dir)
}

func TestASilentMachineKeepsItsOnlyAnswerThoughItsReplicaIsAddedAgainElsewhere(t *testing.T) {
	t.Parallel()
	rest := []string{"hq 0 control", "b 2 storage,radio,sensors", "c 3 storage", "d 4 storage"}
	s := newSite(t, append(slices.Clone(rest), "a 1 control"))
	s.ups["hq"].end(syscall.SIGTERM)
	levee(t, 0, "note", "evacuate", "--keep", "pressure", "--dir", s.dir)
	listed(t, 0, "actions", "--save", t.TempDir(), "--dir", s.dir)
	s.ups["a"].end(syscall.SIGTERM)
	s.start("hq")
	s.awaitComplete()
	s.untilDone("grow", "--replicas", "1", "--dir", s.dir)
	rest[2] += ",control"
	s.apply(3, s.list(append(slices.Clone(rest), "a 1 control")...))
	s.untilDone("grow", "--replicas", "2", "--dir", s.dir)
	if said := s.apply(3, s.list(rest...)); !strings.Contains(said, "only copy of a kept answer") {
		t.Errorf("it says: %s", said)
	}
	s.start("a")
	s.untilDone("hosts", "apply", s.list(rest...), "--dir", s.dir)
	listed(t, 0, "actions", "--save", t.TempDir(), "--dir", s.dir)
}

func TestAnAnswerThatIsLostForGoodHoldsUpNoMove(t *testing.T) {
	t.Parallel()
	s, _ := leaveAnAnswerBehind(t)
	levee(t, 0, "note", "return", "--keep", "pressure", "--dir", s.dir)
	listed(t, 3, "actions", "--save", t.TempDir(), "--dir", s.dir)
	s.untilDone("hosts", "apply", s.list("a 1 storage", "b 2 storage,radio,sensors", "c 3 storage,control"), "--dir", s.dir)
	if left, _ := filepath.Glob(filepath.Join(s.shares["a"], "control", "*")); len(left) > 0 {
		t.Errorf("the old machine still has %q", left)
	}
	listed(t, 3, "actions", "--save", t.TempDir(), "--dir", s.dir)
}

func TestAnOldControlStoreIsDeletedOnlyOnceItsAnswersAreHandedOver(t *testing.T) {
	t.Parallel()
	s, list := leaveAnAnswerBehind(t)
	var aside []string
	for _, index := range []string{"0", "1"} {
		aside = append(aside, filepath.Join(s.shares["hq"], "control", index, "data.damaged-1"))
	}
	if err := errors.Join(os.Mkdir(aside[0], 0o700), os.Mkdir(aside[1], 0o700)); err != nil {
		t.Fatal(err)
	}
	s.start("hq")
	if said := s.apply(3, list); !strings.Contains(said, "data.damaged-1") {
		t.Errorf("with a store set aside, it says: %s", said)
	}
	if err := errors.Join(os.Remove(aside[0]), os.Remove(aside[1])); err != nil {
		t.Fatal(err)
	}

	// Without their logs the old stores cannot be read whole.
	old := filepath.Join(s.shares["hq"], "control", "*", "data", "*")
	logs, _ := filepath.Glob(old + ".log")
	renameLogs := func(from, to string) {
		for _, log := range logs {
			if err := os.Rename(log+from, log+to); err != nil {
				t.Fatal(err)
			}
		}
	}
	renameLogs("", "-away")
	before, _ := filepath.Glob(old)
	said := s.apply(3, list)
	if after, _ := filepath.Glob(old); !slices.Equal(before, after) || !strings.Contains(said, "only copy of a kept answer") {
		t.Errorf("a hand-over that fails leaves %q of %q, and says: %s", after, before, said)
	}
	renameLogs("-away", "")
	s.untilDone("hosts", "apply", list, "--dir", s.dir)
	listed(t, 0, "actions", "--save", t.TempDir(), "--dir", s.dir)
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
	listed(t, 0, "actions", "--save", t.TempDir(), "--dir", r.dir)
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
	for _, damaged := range []string{`[{"`, `[{}]`} {
		if err := os.WriteFile(filepath.Join(old, "revisions.json"), []byte(damaged), 0o600); err != nil {
			t.Fatal(err)
		}
		if said := levee(t, 3, "salvage", old, "--out", filepath.Join(t.TempDir(), "salvage")); !strings.Contains(said, "revisions.json is damaged") {
			t.Errorf("of the revisions %s it says: %s", damaged, said)
		}
	}
	if err := os.Remove(filepath.Join(old, "keys.json")); err != nil {
		t.Fatal(err)
	}
	if said := levee(t, 3, "salvage", old, "--out", filepath.Join(t.TempDir(), "salvage")); !strings.Contains(said, "its kept answers are not all written") {
		t.Errorf("without the key it says: %s", said)
	}
}
