package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/levee/internal/ops/deploy"
)

func TestACopyRestoredForPracticeCannotTouchTheRealNetwork(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 60), map[string]string{}, map[string]*command{}}
	machines := s.list("hq 0 control,radio,sensors", "a 1 storage,control", "b 2 storage", "c 3 storage")
	levee(t, 0, "init", small, "--subregions", "3", "--dir", s.dir, "--start-in", "5s", "--hosts", machines)
	s.start("hq", "a", "b", "c")
	s.running = open(t, s.dir)
	before := s.awaitComplete()
	saved, practice := filepath.Join(t.TempDir(), "saved"), filepath.Join(t.TempDir(), "practice")
	levee(t, 0, "backup", saved, "--dir", s.dir)
	levee(t, 0, "restore", saved, "--dir", practice)

	signed, _ := os.ReadFile(filepath.Join(practice, "revisions.json"))
	elsewhere := s.list("lab-1 4 control,radio,sensors,storage", "lab-2 5 control,storage", "b 2 storage")
	for _, args := range [][]string{{"hosts", "apply", elsewhere}, {"rekey", "storage", "1"}, {"settings", "set", "retention=6h", "--yes"}, {"tokens", "add", "dana", "--role", "operator"}} {
		if said := levee(t, 1, append(args, "--dir", practice)...); !strings.Contains(said, "restored") {
			t.Errorf("%v says: %s", args, said)
		}
	}
	info, err := deploy.ReadInfo(practice)
	if err != nil {
		t.Fatal(err)
	}
	info.Era = 0 // as an earlier release's restore left it
	unmarked, _ := json.Marshal(info)
	s.writeFile(filepath.Join(practice, deploy.InfoFile), unmarked)
	for _, order := range []string{"retire", "revoke"} {
		if said := levee(t, 1, "sensors", order, "3", "--dir", practice); !strings.Contains(said, "restored") {
			t.Errorf("with no era in cluster.json, %s says: %s", order, said)
		}
	}
	if after, _ := os.ReadFile(filepath.Join(practice, "revisions.json")); string(after) != string(signed) {
		t.Error("a refused command has signed something")
	}
	if d, err := deploy.Open(practice); err != nil || d.Era() == 0 {
		t.Errorf("the copy does not know its era: %v", err)
	}
	requireOwnTokens(t, saved, s.dir)
	s.requireRows(before)
	s.apply(0, machines)
}

// requireOwnTokens checks that a request which names no era, as from curl, cannot reach the real network with a copy's token.
func requireOwnTokens(t *testing.T, backup, realDir string) {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "copy")
	levee(t, 0, "restore", backup, "--practice", "--dir", dir)
	copied, errCopy := deploy.ReadInfo(dir)
	original, errOriginal := deploy.ReadInfo(realDir)
	if errCopy != nil || errOriginal != nil {
		t.Fatal(errCopy, errOriginal)
	}
	if copied.Token == original.Token || copied.ViewerToken == original.ViewerToken {
		t.Error("the copy has a token of the real network")
	}
	if said := levee(t, 1, "sensors", "retire", "3", "--dir", dir); !strings.Contains(said, "restored") {
		t.Errorf("the copy's command says: %s", said)
	}
}

// A supervisor that is killed leaves its cluster.json, whose address the real network may then have.
func TestTheClusterFileOfARestoredMachineNamesItsEra(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 60), map[string]string{}, map[string]*command{}}
	levee(t, 0, "init", small, "--subregions", "3", "--dir", s.dir, "--start-in", "5s", "--hosts", s.list("hq 0 control,radio,sensors", "a 1 storage,control", "b 2 storage", "c 3 storage"))
	s.start("hq", "a", "b", "c")
	s.running = open(t, s.dir)
	s.awaitComplete()
	realShares := s.shares
	s.loseAndRestore(backUp(t, s.dir))
	s.start("hq")
	practice := s.shares["hq"]
	left, err := os.ReadFile(filepath.Join(practice, deploy.InfoFile))
	if err != nil {
		t.Fatal(err)
	}
	s.ups["hq"].end(syscall.SIGTERM)
	s.writeFile(filepath.Join(practice, deploy.InfoFile), left)

	s.shares = realShares
	s.start("hq", "a", "b", "c")
	s.awaitComplete()
	if said := levee(t, 1, "sensors", "retire", "3", "--dir", practice); !strings.Contains(said, "restored") {
		t.Errorf("it says: %s", said)
	}
	levee(t, 0, "sensors", "retire", "3", "--dir", realShares["hq"])
}
