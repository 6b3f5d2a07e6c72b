package main

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
)

// site is machines on loopback, each with a directory of its own.
type site struct {
	running
	port   int
	shares map[string]string
	ups    map[string]*command
}

// list writes a list of machines from entries such as "a 2 storage" or "hq 0 control site=north", where the number picks the ports.
func (s *site) list(entries ...string) string {
	var text []byte
	for _, entry := range entries {
		var name string
		var place int
		if _, err := fmt.Sscan(entry, &name, &place); err != nil {
			s.Fatal(err)
		}
		text = fmt.Appendf(text, "%s 127.0.0.1:%d %s\n", name, s.port+10*place, strings.SplitN(entry, " ", 3)[2])
	}
	path := filepath.Join(s.TempDir(), "hosts")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		s.Fatal(err)
	}
	return path
}

func (s *site) start(hosts ...string) { s.startWith(nil, hosts...) }

func (s *site) startWith(flags []string, hosts ...string) {
	for _, host := range hosts {
		if s.shares[host] == "" {
			s.shares[host] = filepath.Join(s.TempDir(), host)
			if err := os.CopyFS(s.shares[host], os.DirFS(filepath.Join(s.dir, "hosts", host))); err != nil {
				s.Fatal(err)
			}
		}
		s.ups[host] = begin(s.T, append([]string{"up", "--host", host, "--dir", s.shares[host]}, flags...)...)
	}
	for _, host := range hosts {
		eventually(s.T, host+" running", func() bool {
			_, err := deploy.ReadInfo(s.shares[host])
			return err == nil
		})
	}
}

func (s *site) dirs() []string { return append(slices.Collect(maps.Values(s.shares)), s.dir) }

func (s *site) apply(status int, list string) string {
	s.Helper()
	return levee(s.T, status, "hosts", "apply", list, "--dir", s.dir, "--by", "dana")
}

func (s *site) requireAllCopies() {
	s.Helper()
	status, err := s.client.Status(s.Context())
	if err != nil || slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.Copies < 3 }) {
		s.Fatalf("want three copies of everything, got %+v (%v)", status, err)
	}
}

func TestMachinesChangeUnderLoad(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 90), map[string]string{}, map[string]*command{}}
	levee(t, 0, "init", small, "--dir", s.dir, "--record", "--start-in", "5s",
		"--hosts", s.list("hq 0 control,radio,sensors", "a 1 storage,control", "b 2 storage", "c 3 storage"))
	s.start("hq", "a", "b", "c")
	s.running = open(t, s.dir)
	before := s.awaitComplete()
	load := begin(t, "load", "--dir", s.dir, "--for", "1h")

	// Every role moves to new machines, and one machine gets a new address.
	list := s.list("hq-2 4 control,radio,sensors", "a 5 storage,control", "b 2 storage", "d 6 storage")
	s.apply(3, list)
	s.start("hq-2", "d")
	s.apply(0, list)
	s.requireAllCopies()
	s.requireRows(before)
	before = s.awaitComplete()
	if left, _ := filepath.Glob(filepath.Join(s.shares["c"], "*", "*", "*")); len(left) > 0 {
		t.Errorf("a machine that was removed still has %q", left)
	}
	if out := s.apply(0, list); strings.Contains(out, "Revision") {
		t.Errorf("the same list again changed something: %s", out)
	}

	// A machine is lost, and comes back after it has been replaced.
	s.ups["b"].end(syscall.SIGTERM)
	list = s.list("hq-2 4 control,radio,sensors", "a 5 storage,control", "d 6 storage", "e 7 storage")
	s.apply(3, list)
	s.start("e")
	s.apply(0, list)
	s.requireAllCopies()
	s.requireRows(before)
	s.ups["e"].end(syscall.SIGTERM)
	s.start("b")
	s.awaitComplete(3)
	s.requireUnavailable(1)
	s.start("e")
	s.ups["b"].end(syscall.SIGTERM) // which is no fault of the node that it used to run
	before = s.awaitComplete()

	want := []string{"add-host d, hq-2", "change-host a", "move radio 0 from hq to hq-2", "move sensors 0 from hq to hq-2", "move control 0 from hq to hq-2",
		"move storage 2 from c to d", "remove-host c, hq", "add-host e", "move storage 1 from b to e", "remove-host b"}
	log, err := s.client.Actions(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, a := range log.Actions {
		got = append(got, a.What+" "+a.Subject)
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Errorf("the operator log has %q, want %q", got, want)
	}
	requirePromisesKept(t, load, s.dirs()...)

	saved := filepath.Join(t.TempDir(), "saved")
	levee(t, 0, "backup", saved, "--dir", s.dir)
	delete(s.ups, "b")
	for _, up := range s.ups {
		up.end(syscall.SIGTERM)
	}
	s.dir, s.shares = filepath.Join(t.TempDir(), "restored"), map[string]string{}
	levee(t, 0, "restore", saved, "--dir", s.dir)
	s.start("hq-2", "a", "d", "e")
	s.running = open(t, s.dir)
	s.requireRows(before)
}

func TestAChangeSurvivesACrashAfterEachRevision(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 60), map[string]string{}, map[string]*command{}}
	kept := []string{"hq 0 control,radio,sensors", "a 1 storage,control", "b 2 storage"}
	levee(t, 0, "init", small, "--subregions", "6", "--dir", s.dir, "--record", "--start-in", "5s",
		"--hosts", s.list(append(kept, "c 3 storage", "d 4 storage")...))
	s.start("hq", "a", "b", "c", "d")
	s.running = open(t, s.dir)
	before := s.awaitComplete()
	load := begin(t, "load", "--dir", s.dir, "--for", "1h")

	// Three machines are left, so nodes that could stay must make room. One also changes its ports.
	list := s.list(append(kept, "c 5 storage")...)
	signed := func() []byte {
		text, _ := os.ReadFile(filepath.Join(s.dir, "revisions.json"))
		return text
	}
	for turn := 0; ; turn++ {
		earlier, apply := signed(), begin(t, "hosts", "apply", list, "--dir", s.dir)
		for ended := false; !ended && bytes.Equal(earlier, signed()); {
			select {
			case <-apply.exited:
				ended = true
			case <-time.After(time.Millisecond):
			}
		}
		if status := apply.end(syscall.SIGKILL); status == 0 {
			break
		} else if status > 0 {
			t.Fatalf("levee hosts apply ended with status %d", status)
		}
		victim := []string{"c", "a", "b", "d"}[turn%4]
		s.ups[victim].end(syscall.SIGKILL)
		if err := os.Remove(filepath.Join(s.shares[victim], "cluster.json")); err != nil {
			t.Fatal(err)
		}
		s.start(victim)
	}
	s.requireRows(before)
	s.awaitComplete()
	if made := strings.Count(listed(t, 0, "revisions", "--dir", s.dir), " move "); made != 3 {
		t.Errorf("%d moves were made, want 3", made)
	}
	requirePromisesKept(t, load, s.dirs()...)
}

func TestAMoveToAMachineThatHasJustFailedStopsNothing(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 50), map[string]string{}, map[string]*command{}}
	kept := []string{"hq 0 control,radio,sensors", "a 1 storage,control", "b 2 storage"}
	levee(t, 0, "init", small, "--dir", s.dir, "--start-in", "2s", "--hosts", s.list(append(kept, "c 3 storage")...))
	s.start("hq", "a", "b", "c")
	s.running = open(t, s.dir)
	list := s.list(append(kept, "d 4 storage")...)
	s.apply(3, list)
	s.start("d")

	// d takes the store, and fails once the move is signed.
	change := s.change(list, func() { s.ups["d"].end(syscall.SIGTERM) })
	if change.Apply(t.Context()) == nil {
		t.Fatal("a move to a machine that is down succeeded")
	}
	if out := s.apply(3, list); !strings.Contains(out, "goes on running on c") {
		t.Errorf("the command said %q", out)
	}
	before := s.awaitComplete(2)
	s.start("d")
	s.apply(0, list)
	s.requireAllCopies()
	s.requireRows(before)
}
