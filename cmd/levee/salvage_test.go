package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/files"
)

var fourMachines = []string{"hq 0 control,radio,sensors", "a 1 storage,control", "b 2 storage", "c 3 storage"}

// newSite starts a network on some machines.
func newSite(t *testing.T, machines []string, flags ...string) *site {
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 70), map[string]string{}, map[string]*command{}}
	levee(t, 0, append([]string{"init", small, "--dir", s.dir, "--start-in", "5s", "--hosts", s.list(machines...)}, flags...)...)
	var hosts []string
	for _, line := range machines {
		hosts = append(hosts, strings.Fields(line)[0])
	}
	s.start(hosts...) // together, since each waits for the others
	s.running = open(t, s.dir)
	s.awaitComplete()
	return s
}

// answerSince returns a complete answer whose window begins after now.
func (r running) answerSince(subregions ...int) (a *api.Answer) {
	r.Helper()
	now := api.TimeOf(time.Now())
	eventually(r.T, "a later window", func() bool {
		a = r.awaitComplete(subregions...)
		return a.From > now
	})
	return a
}

// salvaged reads a machine's directory, and checks that it is as it was.
func salvaged(t *testing.T, dir string) (file string) {
	t.Helper()
	look := func() map[string]time.Time {
		changed := map[string]time.Time{}
		_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			changed[path] = info.ModTime()
			return err
		})
		return changed
	}
	file, before := filepath.Join(t.TempDir(), "salvage"), look()
	if levee(t, 0, "salvage", dir, "--out", file); !maps.Equal(before, look()) {
		t.Errorf("salvage has changed %s", dir)
	}
	return file
}

// requireBackOrLeft demands each reading of an earlier answer, in the network or in the CSV files of some imports. It returns how many are in those.
func (r running) requireBackOrLeft(was *api.Answer, imported ...string) (left int) {
	r.Helper()
	inFiles := map[string]bool{}
	for _, file := range imported {
		text, _ := os.ReadFile(file + ".csv")
		rows, _ := csv.NewReader(strings.NewReader(string(text))).ReadAll()
		for _, row := range rows {
			inFiles[strings.Join(row[:6], " ")] = true
		}
	}
	lacking := slices.DeleteFunc(slices.Clone(was.Readings), func(x api.Reading) bool {
		return inFiles[fmt.Sprint("pressure ", x.Sensor, x.Subregion, x.Time, x.Value, x.KM)]
	})
	eventually(r.T, "every reading that was confirmed", func() bool {
		after, err := r.client.Query(r.Context(), api.Query{Kind: "pressure", From: was.From, To: was.To})
		return err == nil && len(was.Readings) > 0 && !slices.ContainsFunc(lacking, func(x api.Reading) bool { return !slices.Contains(after.Readings, x) })
	})
	return len(was.Readings) - len(lacking)
}

// After its backup the lost network moves a node, rekeys one, adds a subregion and locks out a sensor and a token.
func TestASurvivorIsRefusedAndItsReadingsAreImported(t *testing.T) {
	t.Parallel()
	s := newSite(t, fourMachines, "--set", "deployment.shard_size=2")
	levee(t, 0, "tokens", "add", "dana", "--role", "operator", "--dir", s.dir)
	saved := backUp(t, s.dir)
	s.untilDone("grow", "--subregions", "5", "--dir", s.dir) // it begins in a minute, which the next steps use
	moved := s.list(fourMachines[0], fourMachines[1], "d 4 storage", fourMachines[3])
	s.apply(3, moved)
	s.start("d")
	s.untilDone("hosts", "apply", moved, "--dir", s.dir)
	if said := levee(t, 1, "salvage", s.shares["d"], "--out", filepath.Join(t.TempDir(), "running")); !strings.Contains(said, "stop 'levee up'") {
		t.Errorf("of a running machine it says: %s", said)
	}
	s.running = open(t, s.dir)
	s.awaitComplete(api.Span(0, 4)...)
	confirmed := s.answerSince(api.Span(0, 4)...)
	levee(t, 0, "sensors", "revoke", "3", "--dir", s.dir)
	levee(t, 0, "tokens", "revoke", "dana", "--dir", s.dir)
	levee(t, 0, "rekey", "storage", "2", "--dir", s.dir)
	survivors := s.shares
	s.loseAndRestore(saved)

	s.shares["d"] = survivors["d"]
	s.start("hq", "a", "d", "c")
	s.running = open(t, s.dir)
	s.awaitComplete(0)
	if part := s.ask(recent(1)).Subregions[0]; !strings.Contains(part.Reason, "storage 1 is down") {
		t.Errorf("with the survivor running, its subregion is %+v", part)
	}
	s.ups["d"].end(syscall.SIGTERM)
	s.start("b")
	s.awaitComplete()

	first, second := salvaged(t, survivors["d"]), salvaged(t, survivors["c"])
	said := levee(t, 3, "import", first, "--dir", s.dir)
	for _, listed := range []string{"sensor 3", "token dana", "storage 2", "subregions from 4 to 5", first + ".csv", "2 revocations have not been repeated"} {
		if !strings.Contains(said, listed) {
			t.Errorf("%q is not in: %s", listed, said)
		}
	}
	if !strings.Contains(levee(t, 0, "tokens", "list", "--dir", s.dir), "dana") {
		t.Error("the token is revoked unasked")
	}
	if said := levee(t, 0, "import", first, "--yes", "--dir", s.dir); !strings.Contains(said, "Imported 0 readings") || strings.Count(said, "Revoked ") != 2 {
		t.Errorf("repeated, it says: %s", said)
	}
	levee(t, 0, "import", second, "--dir", s.dir) // it has no revocation left to ask about
	if strings.Contains(levee(t, 0, "tokens", "list", "--dir", s.dir), "dana") {
		t.Error("the token is not revoked")
	}
	if left := s.requireBackOrLeft(confirmed, first, second); left == 0 || left > len(confirmed.Readings)/2 {
		t.Errorf("%d of %d readings are in the CSV files", left, len(confirmed.Readings))
	}
	if said := listed(t, 0, "alarms", "--dir", s.dir); strings.Contains(said, string(api.Misbehaviour)) {
		t.Errorf("somebody is accused: %s", said)
	}
}

func TestAStoreOfALostNetworkIsNeitherOpenedNorWiped(t *testing.T) {
	t.Parallel()
	supervisor, lost := up(t, t.TempDir(), small)
	lost.awaitComplete()
	saved, dir := backUp(t, lost.dir), t.TempDir()
	confirmed := lost.answerSince(1)
	supervisor.end(syscall.SIGTERM)
	levee(t, 0, "restore", saved, "--dir", dir)
	_, r := up(t, dir)
	r.awaitComplete()
	for _, who := range []string{"control 1", "storage 1"} {
		store := filepath.Join(strings.Replace(who, " ", "/", 1), "data")
		r.fault("wipe " + who)
		if err := os.CopyFS(filepath.Join(dir, store), os.DirFS(filepath.Join(lost.dir, store))); err != nil {
			t.Fatal(err)
		}
		for _, fault := range []string{"restart", "wipe"} {
			if said := levee(t, 1, append([]string{"fault", fault, "--dir", dir}, strings.Fields(who)...)...); !strings.Contains(said, "levee salvage") {
				t.Errorf("%s %s says: %s", fault, who, said)
			}
		}
	}
	file := salvaged(t, filepath.Join(dir, "storage/1/data"))
	for _, who := range []string{"control 1", "storage 1"} {
		if err := os.RemoveAll(filepath.Join(dir, strings.Replace(who, " ", "/", 1), "data")); err != nil {
			t.Fatal(err)
		}
		r.fault("restart " + who)
	}
	r.awaitComplete()
	levee(t, 0, "import", file, "--dir", dir)
	r.requireBackOrLeft(confirmed)
}

func TestAnImportSaysWhatIsWrongWithItsFile(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	r.awaitComplete()
	foreign := salvaged(t, filepath.Join(unpackRelease(t, "backups/ae4e430"), "lost"))
	whole, _ := os.ReadFile(foreign)
	cut, text := filepath.Join(t.TempDir(), "cut"), filepath.Join(t.TempDir(), "text")
	r.writeFile(cut, whole[:len(whole)-4])
	r.writeFile(text, []byte("readings"))
	for file, cause := range map[string]string{foreign: "another network", cut: "not a whole file", text: "not a whole file"} {
		if said := levee(t, 1, "import", file, "--dir", r.dir); !strings.Contains(said, cause) {
			t.Errorf("want %q in: %s", cause, said)
		}
	}
	if said := levee(t, 1, "salvage", t.TempDir(), "--out", cut+".new"); !strings.Contains(said, "no store") {
		t.Errorf("of an empty directory it says: %s", said)
	}
	levee(t, 1, "salvage", r.dir, "--out", foreign)
}

func unpackRelease(t *testing.T, archive string) string {
	path := t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "tar", "-xjf", "../../testdata/"+archive+".tar.bz2", "-C", path).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return path
}

// resumeRelease starts a directory of the test data, whose readings must not expire however old that is.
func resumeRelease(t *testing.T, dir string) running {
	manifest := filepath.Join(dir, "network.json")
	text, err := os.ReadFile(manifest)
	text = regexp.MustCompile(`"retention":\d+`).ReplaceAll(text, fmt.Append(nil, `"retention":`, int64(100*365*24*time.Hour)))
	if err := errors.Join(err, os.WriteFile(manifest, text, 0o600), os.Remove(manifest+files.ChecksumSuffix)); err != nil {
		t.Fatal(err)
	}
	_, r := up(t, dir)
	return r
}

func answerIn(t *testing.T, path string) *api.Answer {
	a := new(api.Answer)
	if err := files.ReadJSON(path, a); err != nil {
		t.Fatal(err)
	}
	a.Watermark = min(a.Watermark, a.To) // requireRows asks up to that
	return a
}

func TestTheStoresOfEveryReleaseCanBeSalvaged(t *testing.T) {
	t.Parallel()
	for _, archive := range []string{"format-1/data", "backups/99ce283", "backups/2a44dd6", "backups/ae4e430", "backups/49f4b48"} {
		said := levee(t, 0, "salvage", unpackRelease(t, archive), "--out", filepath.Join(t.TempDir(), "salvage"))
		for line := range strings.Lines(said) {
			if _, counts, _ := strings.Cut(line, ": "); strings.HasPrefix(counts, "0 batches") {
				t.Errorf("%s: %s", archive, line)
			}
		}
	}
}

func TestSalvageSaysThatAStoreHasLostAFile(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.log", "MANIFEST-*"} {
		dir := filepath.Join(unpackRelease(t, "backups/ae4e430"), "lost")
		lost, _ := filepath.Glob(filepath.Join(dir, "storage/1/data", pattern))
		for _, file := range lost {
			_ = os.Remove(file)
		}
		if said := levee(t, 3, "salvage", dir, "--out", filepath.Join(t.TempDir(), "salvage")); !strings.Contains(said, "storage/1/data could not all be read") {
			t.Errorf("without %s it says: %s", pattern, said)
		}
	}
}

func TestSalvageSaysThatALogOf050HasLostItsEnd(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(unpackRelease(t, "release-0.5.0/data"), "network")
	levee(t, 0, "salvage", dir, "--out", filepath.Join(t.TempDir(), "salvage"))
	logs, _ := filepath.Glob(filepath.Join(dir, "storage/1/data/*.log"))
	if err := os.Truncate(logs[len(logs)-1], 1000); err != nil {
		t.Fatal(err)
	}
	if said := levee(t, 3, "salvage", dir, "--out", filepath.Join(t.TempDir(), "salvage")); !strings.Contains(said, "may have lost its end") {
		t.Errorf("it says: %s", said)
	}
}

func TestANodeThatWasStillJoiningLeavesASalvageFileAtTheUpgrade(t *testing.T) {
	t.Parallel()
	path := unpackRelease(t, "backups/ae4e430")
	r := resumeRelease(t, filepath.Join(path, "joining"))
	told := func() bool { return strings.Contains(listed(t, 0, "alarms", "--dir", r.dir), "levee import") }
	eventually(t, "the alarm", told)
	r.awaitComplete()
	file := filepath.Join(r.dir, "storage-1.salvage")
	levee(t, 0, "import", file, "--dir", r.dir)
	later := answerIn(t, filepath.Join(path, "later.json"))
	later.Readings = slices.DeleteFunc(later.Readings, func(x api.Reading) bool { return x.Subregion != 1 })
	r.requireBackOrLeft(later)
	r.requireRows(answerIn(t, filepath.Join(path, "pressure.json")))
	if err := os.Remove(file); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the alarm's end", func() bool {
		all, err := r.client.Alarms(t.Context())
		return err == nil && !slices.ContainsFunc(all.Alarms, func(a api.Alarm) bool { return a.Closed == nil && strings.Contains(a.Reason, "levee import") })
	})
}

func TestAnOperatorDatesTheBackupThatAnEarlierReleaseRestored(t *testing.T) {
	t.Parallel()
	path := unpackRelease(t, "backups/2a44dd6")
	r, was := resumeRelease(t, filepath.Join(path, "restored")), answerIn(t, filepath.Join(path, "pressure.json"))
	r.requireRowsOnce(was, "the undated window", func(a *api.Answer) bool {
		return len(a.Readings) == len(was.Readings) && strings.Contains(a.Subregions[0].Reason, "date-backup")
	})
	var contents struct{ Began string }
	if err := files.ReadJSON(filepath.Join(path, "backup/backup.json"), &contents); err != nil {
		t.Fatal(err)
	}
	levee(t, 1, "revisions", "date-backup", strconv.Itoa(time.Now().Year()+30)+"-01-01", "--dir", r.dir)
	levee(t, 2, "revisions", "date-backup", "9:43", "--dir", r.dir)
	levee(t, 0, "revisions", "date-backup", contents.Began, "--dir", r.dir)
	r.requireRows(was)
}
