package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
)

// backUp waits for a whole backup, since a busy machine may have a subregion unavailable for a moment.
func backUp(t *testing.T, dir string) string {
	t.Helper()
	saved := filepath.Join(t.TempDir(), "saved")
	eventually(t, "a whole backup", func() bool {
		_ = os.RemoveAll(saved)
		c := begin(t, "backup", saved, "--dir", dir)
		<-c.exited
		return c.ProcessState.Success()
	})
	return saved
}

// loseAndRestore stops every machine, and makes the backup's network in a new directory.
func (s *site) loseAndRestore(saved string) {
	for _, up := range s.ups {
		up.end(syscall.SIGTERM)
	}
	s.dir, s.shares = filepath.Join(s.TempDir(), "restored"), map[string]string{}
	levee(s.T, 0, "restore", saved, "--dir", s.dir)
}

func TestARestoreOntoNewControlMachinesHasItsReadings(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 70), map[string]string{}, map[string]*command{}}
	left := []string{"a 2 storage,radio,sensors", "b 3 storage", "c 4 storage"}
	levee(t, 0, "init", small, "--dir", s.dir, "--start-in", "5s", "--hosts", s.list(append(left, "hq-1 0 control", "hq-2 1 control")...))
	s.start("hq-1", "hq-2", "a", "b", "c")
	s.running = open(t, s.dir)
	before := s.awaitComplete()
	s.loseAndRestore(backUp(t, s.dir))

	s.start("a", "b", "c")
	list := s.list(append(left, "hq-3 5 control", "hq-4 6 control")...)
	s.apply(3, list)
	s.start("hq-3", "hq-4")

	// With the restored shares taken away, nothing that answers has the readings.
	shares, away := filepath.Join(s.dir, "hosts"), filepath.Join(s.dir, "away")
	if err := os.Rename(shares, away); err != nil {
		t.Fatal(err)
	}
	if said := s.apply(1, list); !strings.Contains(said, "only copies") {
		t.Errorf("moving both replicas without a store gave %q", said)
	}
	if err := os.RemoveAll(shares); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(away, shares); err != nil {
		t.Fatal(err)
	}
	s.apply(0, list)
	s.running = open(t, s.dir)
	s.requireRows(before)
}

func TestARestoreOntoWhollyNewMachinesEndsAtTheFirstTry(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 100), map[string]string{}, map[string]*command{}}
	levee(t, 0, "init", small, "--dir", s.dir, "--start-in", "5s",
		"--hosts", s.list("hq-1 0 control", "hq-2 1 control", "a 2 storage,radio,sensors", "b 3 storage", "c 4 storage"))
	s.start("hq-1", "hq-2", "a", "b", "c")
	s.running = open(t, s.dir)
	before := s.awaitComplete()
	s.loseAndRestore(backUp(t, s.dir))

	list := s.list("hq-3 5 control", "hq-4 6 control", "d 7 storage,radio,sensors", "e 8 storage", "f 9 storage")
	s.apply(3, list)
	s.start("hq-3", "hq-4", "d", "e", "f")
	levee(t, 0, "hosts", "apply", list, "--dir", s.dir, "--force")
	s.running = open(t, s.dir)
	s.requireAllCopies()
	s.requireRows(before)
}

func TestABackupFromADirectoryThatMissedAGrowthHasTheAddedShard(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 60), map[string]string{}, map[string]*command{}}
	levee(t, 0, "init", small, "--set", "deployment.shard_size=4", "--dir", s.dir, "--start-in", "5s",
		"--hosts", s.list("hq-1 0 control", "hq-2 1 control", "a 2 storage,radio,sensors", "b 3 storage", "c 4 storage"))
	older := t.TempDir()
	if err := os.CopyFS(older, os.DirFS(s.dir)); err != nil {
		t.Fatal(err)
	}
	hosts := []string{"hq-1", "hq-2", "a", "b", "c"}
	s.start(hosts...)
	s.running = open(t, s.dir)
	s.awaitComplete()
	levee(t, 0, "grow", "--subregions", "7", "--dir", s.dir)
	s.running = open(t, s.dir)
	before := s.awaitComplete(api.Span(0, 6)...)

	s.loseAndRestore(backUp(t, older))
	s.start(hosts...)
	s.running = open(t, s.dir)
	s.awaitComplete(6) // so the added sensors are on
	s.requireRows(before)
}

func TestABackupFromAnOlderCopyOnOneMachineNamesTheDirectoryToUse(t *testing.T) {
	t.Parallel()
	dir, older := t.TempDir(), t.TempDir()
	awaitReady(t, begin(t, "up", small, "--dir", dir), dir)
	open(t, dir).awaitComplete()
	// The stores change while they are read, and a backup does not read them.
	names, _ := filepath.Glob(filepath.Join(dir, "*"))
	for _, name := range names {
		if text, err := os.ReadFile(name); err == nil {
			if err := os.WriteFile(filepath.Join(older, filepath.Base(name)), text, 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	levee(t, 0, "grow", "--replicas", "3", "--dir", dir)
	if said := levee(t, 1, "backup", filepath.Join(t.TempDir(), "saved"), "--dir", older); !strings.Contains(said, "older copy") {
		t.Errorf("the command said %q", said)
	}
	backUp(t, dir)
}

func TestNoBackupIsMadeThatCouldNotBeRestored(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	r.awaitComplete()
	authority, saved := r.secondAuthority(), filepath.Join(t.TempDir(), "saved")
	r.writeFile(filepath.Join(authority, "scenario.yaml"), nil)
	if out := levee(t, 1, "backup", saved, "--dir", authority); !strings.Contains(out, "scenario.yaml") {
		t.Errorf("it said %s", out)
	}
	levee(t, 0, "restore", backUp(t, r.secondAuthority()), "--dir", t.TempDir())

	// No backup has a file that is replayed, so none depends on it.
	text, err := os.ReadFile(small)
	if err != nil {
		t.Fatal(err)
	}
	r.writeFile(filepath.Join(authority, "scenario.yaml"), append(text, "radio: {trace: moved.k7}\n"...))
	backUp(t, authority)
}

// On one machine the ports are in no revision, so a copy of the directory can have them from another run.
func TestABackupTakesNoShardsStoreForAnothers(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small, "--set", "shard_size=2")
	r.awaitComplete()
	older, info := r.secondAuthority(), r.info()
	slices.Reverse(info.Control)
	text, err := json.Marshal(info)
	if err != nil {
		t.Fatal(err)
	}
	r.writeFile(filepath.Join(older, "cluster.json"), text)
	eventually(t, "the refusal's cause", func() bool {
		return strings.Contains(levee(t, 1, "backup", filepath.Join(t.TempDir(), "saved"), "--dir", older), "not of shard")
	})
	backUp(t, r.dir)
}

// One control process has moved since the backup, so only the storage nodes know which certificate it needs.
func TestALostControlSiteNeedsOnlyTheAuthorityRestored(t *testing.T) {
	t.Parallel()
	others := []string{"hq-1 0 control", "a 2 storage,radio,sensors", "b 3 storage", "c 4 storage"}
	s := newSite(t, append(others, "hq-2 1 control"))
	saved, moved := backUp(t, s.dir), s.list(append(others, "hq-3 5 control")...)
	levee(t, 0, "tokens", "add", "dana", "--role", "viewer", "--dir", s.dir)
	s.apply(3, moved)
	s.start("hq-3")
	s.untilDone("hosts", "apply", moved, "--dir", s.dir)
	since := s.answerSince()
	for _, host := range []string{"hq-1", "hq-2", "hq-3"} {
		s.ups[host].end(syscall.SIGTERM)
	}

	s.dir = filepath.Join(t.TempDir(), "authority")
	levee(t, 0, "restore", saved, "--authority-only", "--dir", s.dir)
	kept, err := os.ReadFile(filepath.Join(s.shares["b"], "storage/1/revisions.json"))
	if err != nil {
		t.Fatal(err)
	}
	s.writeFile(filepath.Join(s.dir, "revisions.json"), kept)
	levee(t, 0, "hosts", "--dir", s.dir)
	for _, host := range []string{"hq-1", "hq-3"} {
		s.shares[host] = filepath.Join(t.TempDir(), host)
		levee(t, 0, "init", "--host", host, "--dir", s.dir, "--out", s.shares[host])
	}
	s.start("hq-1", "hq-3")
	s.running = open(t, s.dir)
	s.requireRows(since)
	s.untilDone("settings", "set", "retention=60d", "--dir", s.dir)
	if said := levee(t, 0, "tokens", "list", "--dir", s.dir); !strings.Contains(said, "dana") {
		t.Errorf("the tokens are: %s", said)
	}
}

// The operator leaves out the step that brings the growth, as the runbook once allowed.
func TestAfterALostControlSiteAShardThatWasAddedSinceTheBackupRunsAgain(t *testing.T) {
	t.Parallel()
	machines := []string{"hq-1 0 control", "hq-2 1 control", "a 2 storage,radio,sensors", "b 3 storage", "c 4 storage"}
	s := newSite(t, machines, "--set", "deployment.shard_size=4")
	saved := backUp(t, s.dir)
	s.untilDone("grow", "--subregions", "6", "--dir", s.dir)
	s.dir = filepath.Join(t.TempDir(), "authority")
	if said := levee(t, 0, "restore", saved, "--authority-only", "--dir", s.dir); !strings.Contains(said, "growth") || !strings.Contains(said, "levee hosts apply") {
		t.Errorf("the restore says: %s", said)
	}
	for _, host := range []string{"hq-1", "hq-2"} {
		s.ups[host].end(syscall.SIGTERM)
		s.shares[host] = filepath.Join(t.TempDir(), host)
		levee(t, 0, "init", "--host", host, "--dir", s.dir, "--out", s.shares[host])
	}
	s.start("hq-1", "hq-2")
	eventually(t, "the added shard", func() bool {
		<-begin(t, "hosts", "apply", s.list(machines...), "--dir", s.dir).exited
		status, err := open(t, s.dir).client.Status(t.Context(), 5)
		return err == nil && status.Nodes[0].Copies == 3
	})
}

func TestAStartDeletesTheSnapshotsOfABackupOrMoveThatBrokeOff(t *testing.T) {
	t.Parallel()
	first, r := up(t, t.TempDir(), small)
	first.end(syscall.SIGTERM)
	for _, folder := range []string{"control/1/outgoing", "storage/2/transit"} {
		if err := files.Write(filepath.Join(r.dir, folder, "left.sst"), nil); err != nil {
			t.Fatal(err)
		}
	}
	up(t, r.dir)
	eventually(t, "no snapshot", func() bool {
		left, _ := filepath.Glob(filepath.Join(r.dir, "*/*/*/left.sst"))
		return len(left) == 0
	})
}

func TestTheReadingsOfAnOldBackupStayUntilAnOperatorDecides(t *testing.T) {
	t.Parallel()
	supervisor, r := up(t, t.TempDir(), small, "--set", "retention=30s")
	before := r.awaitComplete()
	saved, dir := backUp(t, r.dir), t.TempDir()
	supervisor.end(syscall.SIGTERM)
	time.Sleep(30 * time.Second) // until all of it is older than the retention
	if said := levee(t, 1, "restore", saved, "--authority-only", "--dir", dir); !strings.Contains(said, "one machine") {
		t.Errorf("it says: %s", said)
	}
	if said := levee(t, 0, "restore", saved, "--dir", dir); !strings.Contains(said, "levee settings set retention=30s") {
		t.Errorf("it says: %s", said)
	}
	_, r = up(t, dir)
	r.answerSince()
	r.requireRows(before)
	levee(t, 0, "settings", "set", "retention=30s", "--yes", "--dir", dir)
	eventually(t, "the readings gone", func() bool {
		a, err := r.client.Query(t.Context(), api.Query{Kind: "pressure", From: before.From, To: before.To})
		return err == nil && len(a.Readings) == 0
	})
}
