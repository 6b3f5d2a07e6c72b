package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/revision"
)

var withoutB = []string{"hq 0 control,radio,sensors", "a 1 storage,control", "c 3 storage", "d 4 storage", "e 5 storage"}

func listWithB() []string { return slices.Insert(slices.Clone(withoutB), 2, "b 2 storage") }

// movedAfterItsBackup returns a network whose storage 1 has moved from b to e, in with storage 4, and an answer from after that.
func movedAfterItsBackup(t *testing.T) (_ *site, backup string, _ *api.Answer) {
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 80), map[string]string{}, map[string]*command{}}
	levee(t, 0, "init", small, "--subregions", "5", "--dir", s.dir, "--start-in", "5s", "--hosts", s.list(listWithB()...))
	s.start("hq", "a", "b", "c", "d", "e")
	s.running = open(t, s.dir)
	s.awaitComplete()
	saved := backUp(t, s.dir)
	s.untilDone("hosts", "apply", s.list(withoutB...), "--dir", s.dir)
	if _, err := os.Stat(filepath.Join(s.shares["e"], "storage/1/data")); err != nil {
		t.Fatal(err)
	}
	before := s.awaitComplete()
	s.awaitAllCopies()
	return s, saved, before
}

func (s *site) awaitAllCopies() {
	s.Helper()
	eventually(s.T, "three copies of everything", func() bool {
		status, err := s.client.Status(s.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.State != api.StateUp || n.Copies < 3 })
	})
}

// The restored network moves storage 1 too, so it refuses the survivor's.
func TestASurvivorsStoreThatCannotJoinIsKeptAndHandedOver(t *testing.T) {
	t.Parallel()
	s, saved, before := movedAfterItsBackup(t)
	survivor := s.shares["e"]
	s.loseAndRestore(saved)
	s.start("hq", "a", "c", "d", "e")
	list := s.list(append(slices.Clone(withoutB), "f 6 storage")...)
	s.apply(3, list)
	s.start("f")
	s.untilDone("hosts", "apply", list, "--dir", s.dir)
	s.running = open(t, s.dir)
	s.ups["e"].end(syscall.SIGTERM)
	s.shares["e"] = survivor
	s.start("e")
	s.awaitComplete(4)

	var kept []string
	eventually(t, "the step that hands the store over", func() bool {
		out := s.apply(3, list)
		kept, _ = filepath.Glob(filepath.Join(survivor, "lost-network/*/1"))
		return len(kept) == 1 && strings.Contains(out, "stop 'levee up' on f, put "+strings.TrimPrefix(kept[0], survivor+"/")+"/data from e in place of its storage/1/data")
	})
	s.ups["f"].end(syscall.SIGTERM)
	store := filepath.Join(s.shares["f"], "storage/1/data")
	if err := errors.Join(os.RemoveAll(store), os.CopyFS(store, os.DirFS(filepath.Join(kept[0], "data")))); err != nil {
		t.Fatal(err)
	}
	s.start("f")
	s.requireSurvivingRows(before)
	if err := os.RemoveAll(kept[0]); err != nil {
		t.Fatal(err)
	}
	s.untilDone("hosts", "apply", list, "--dir", s.dir)
}

// It may not have handed over everything yet, and nothing that the restored node has can show that.
func TestASurvivorsStoreThatHasJoinedIsKeptToo(t *testing.T) {
	t.Parallel()
	keptAfterJoining(t, func(*site) {})
}

func TestASurvivorsStoreIsKeptThoughItsShareWasCopiedByHand(t *testing.T) {
	t.Parallel()
	keptAfterJoining(t, func(s *site) { s.copyShareOver("e") })
}

// copyShareOver restarts a machine with its present share, and the stores that it had.
func (s *site) copyShareOver(host string) {
	s.Helper()
	share := filepath.Join(s.TempDir(), "share")
	levee(s.T, 0, "init", "--host", host, "--dir", s.dir, "--out", share)
	s.ups[host].end(syscall.SIGTERM)
	if out, err := exec.CommandContext(s.Context(), "cp", "-a", share+"/.", s.shares[host]).CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, out)
	}
	s.start(host)
}

func keptAfterJoining(t *testing.T, meanwhile func(*site)) {
	s, saved, before := movedAfterItsBackup(t)
	survivor := s.shares["e"]
	s.loseAndRestore(saved)
	s.shares["e"] = survivor
	s.start("hq", "a", "b", "c", "d", "e")
	s.running = open(t, s.dir)
	s.requireSurvivingRows(before)
	meanwhile(s)

	list := s.list(listWithB()...)
	s.untilDone("hosts", "apply", list, "--dir", s.dir)
	if kept, _ := filepath.Glob(filepath.Join(survivor, "lost-network/*/1/data")); len(kept) != 1 {
		t.Errorf("the survivor keeps %q", kept)
	}
	eventually(t, "word of the store", func() bool {
		c := begin(t, "hosts", "apply", list, "--dir", s.dir)
		<-c.exited
		return strings.Contains(c.output.String(), "e keeps the lost network's store of storage 1")
	})
}

// The share that is copied over the survivor is from before its node was moved, so it has that node's keys of the new era.
func TestASurvivorsStoreIsKeptThoughAStaleShareGaveItNewKeys(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 80), map[string]string{}, map[string]*command{}}
	stays := []string{"hq 0 control,radio,sensors", "a 1 storage,control", "c 3 storage"}
	levee(t, 0, "init", small, "--dir", s.dir, "--start-in", "5s", "--hosts", s.list(stays[0], stays[1], "b 2 storage", stays[2]))
	s.start("hq", "a", "b", "c")
	s.running = open(t, s.dir)
	s.awaitComplete()
	survivor := s.shares["b"]
	s.loseAndRestore(backUp(t, s.dir))
	s.start("hq", "a", "c")
	stays = append(stays, "d 4 storage")
	s.apply(3, s.list(stays...))
	s.start("d")
	s.untilDone("hosts", "apply", s.list(stays...), "--dir", s.dir)

	copyShare := func() {
		if out, err := exec.CommandContext(t.Context(), "cp", "-a", filepath.Join(s.dir, "hosts/b")+"/.", survivor).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		s.shares["b"] = survivor
		s.start("b")
	}
	copyShare()
	eventually(t, "the survivor's node knowing of the restore", func() bool {
		var kept []revision.Signed
		return files.ReadJSON(filepath.Join(survivor, "storage/1/revisions.json"), &kept) == nil && revision.LastEra(kept) != 0
	})
	list := s.list(append(stays, "b 2 storage")...)
	s.apply(3, list)
	s.ups["b"].end(syscall.SIGTERM)
	copyShare()
	eventually(t, "the store being set aside", func() bool {
		c := begin(t, "hosts", "apply", list, "--dir", s.dir)
		<-c.exited
		stores, _ := filepath.Glob(filepath.Join(survivor, "storage/1/data"))
		return len(stores) == 0
	})
	if kept, _ := filepath.Glob(filepath.Join(survivor, "lost-network/*/1/data")); len(kept) != 1 {
		t.Errorf("the survivor keeps %q", kept)
	}
}
