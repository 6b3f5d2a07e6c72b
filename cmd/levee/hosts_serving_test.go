package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/run/cluster"
)

// change is `hosts apply` within the test's process. It calls onMove once a move is signed.
func (s *site) change(list string, onMove func()) *deploy.HostChange {
	text, err := os.ReadFile(list)
	if err != nil {
		s.Fatal(err)
	}
	wanted, err := deploy.ParseHosts(bytes.NewReader(text))
	if err != nil {
		s.Fatal(err)
	}
	return &deploy.HostChange{
		Field:   cluster.ReadField,
		Dir:     s.dir,
		Wanted:  wanted,
		Action:  func(what, subject string) *api.Action { return &api.Action{What: what, Subject: subject, By: "dana"} },
		Publish: func(context.Context, *deploy.Root) error { return nil },
		Report: func(format string, _ ...any) {
			if strings.Contains(format, "move") {
				onMove()
			}
		},
	}
}

func TestAMoveIsNotDoneUntilItsSubregionIsUpAgain(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 70), map[string]string{}, map[string]*command{}}
	kept := []string{"hq 0 control", "a 1 storage,control", "b 2 storage", "field 5 radio,sensors"}
	levee(t, 0, "init", small, "--dir", s.dir, "--start-in", "2s", "--hosts", s.list(append(kept, "c 3 storage")...))
	s.start("hq", "a", "b", "c", "field")
	s.running = open(t, s.dir)
	list := s.list(append(kept, "d 4 storage")...)
	s.apply(3, list)
	s.start("d")
	before := s.awaitComplete()
	oldStores := func() []string {
		all, _ := filepath.Glob(filepath.Join(s.shares["c"], "storage", "*", "*"))
		return all
	}

	// The node finds no radio from its new machine. The second time it is not up to begin with.
	for range 2 {
		change := s.change(list, func() { s.ups["field"].end(syscall.SIGTERM) })
		change.Patience = time.Second
		if err := change.Apply(t.Context()); !errors.Is(err, deploy.ErrUnfinished) || !strings.Contains(err.Error(), "was up before") || len(oldStores()) == 0 {
			t.Fatalf("the old machine has %q, after: %v", oldStores(), err)
		}
	}
	s.start("field")
	s.apply(0, list)
	if left := oldStores(); len(left) > 0 {
		t.Errorf("the old machine still has %q", left)
	}
	s.requireRows(before)

	// A subregion that was not up holds no move up.
	s.ups["field"].end(syscall.SIGTERM)
	eventually(t, "no node up", func() bool {
		status, err := s.client.Status(t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.State == api.StateUp })
	})
	list = s.list(append(kept, "e 6 storage")...)
	s.apply(3, list)
	s.start("e")
	if out := s.apply(3, list); !strings.Contains(out, "The rest is done") {
		t.Errorf("the command said %q", out)
	}
}

func TestAMoveToAMachineThatIsCutOffEndsAndCanBeUndone(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 70), map[string]string{}, map[string]*command{}}
	kept := []string{"hq 0 control", "a 1 storage,control", "b 2 storage", "field 5 radio,sensors"}
	levee(t, 0, "init", small, "--dir", s.dir, "--start-in", "2s", "--hosts", s.list(append(kept, "c 3 storage")...))
	s.start("hq", "a", "b", "c", "field")
	s.running = open(t, s.dir)
	list := s.list(append(kept, "d 4 storage")...)
	s.apply(3, list)
	s.start("d")
	before := s.awaitComplete()

	// The want of a radio stops the change after its move, so that the node can be cut off on its new machine.
	change := s.change(list, func() { s.ups["field"].end(syscall.SIGTERM) })
	change.Patience = time.Second
	if err := change.Apply(t.Context()); !errors.Is(err, deploy.ErrUnfinished) {
		t.Fatal(err)
	}
	d, err := deploy.Open(s.dir)
	if err != nil {
		t.Fatal(err)
	}
	moved := d.ByHost()["d"][0]
	levee(t, 0, "fault", "cut", "storage", fmt.Sprint(moved.Index), "--from", "backhaul", "--dir", s.shares["d"])
	s.start("field")
	eventually(t, "the node down", func() bool {
		status, err := s.client.Status(t.Context(), moved.Index)
		return err == nil && status.Nodes[0].State == api.StateDown
	})
	change = s.change(list, func() {})
	change.ArrivePatience = time.Second
	if err := change.Apply(t.Context()); !errors.Is(err, deploy.ErrUnfinished) || !strings.Contains(err.Error(), "on d does not reach the control center") {
		t.Fatal(err)
	}
	s.apply(0, s.list(append(kept, "c 3 storage")...))
	s.awaitComplete()
	s.requireRows(before)
}

func TestAMovedReplicaMustBeReachedByEveryNodeThatReachedTheOldOne(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]bool{"retired": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 70), map[string]string{}, map[string]*command{}}
			kept := []string{"hq 0 control,radio,sensors", "a 1 storage", "b 2 storage", "c 3 storage"}
			levee(t, 0, "init", small, "--dir", s.dir, "--start-in", "2s", "--hosts", s.list(append(kept, "hq-2 4 control")...))
			s.start("hq", "hq-2", "a", "b", "c")
			s.running = open(t, s.dir)
			list := s.list(append(kept, "hq-3 5 control")...)
			s.apply(3, list)
			s.start("hq-3")
			before := s.awaitComplete()
			fault := func(args ...string) {
				levee(t, 0, append(append([]string{"fault"}, args...), "--dir", s.shares["a"])...)
			}
			awaitState := func(state string) {
				eventually(t, "storage 0 "+state, func() bool {
					status, err := s.client.Status(t.Context(), 0)
					return err == nil && status.Nodes[0].State == state
				})
			}

			// Without its radio the subregion is not up, so only the link can show the fault.
			fault("cut", "storage", "0", "--from", "radio")
			awaitState(api.StateImpaired)
			if lost {
				s.ups["hq-2"].end(syscall.SIGTERM)
			}
			for range 2 {
				eventually(t, "the missing link named", func() bool { // the replica may be slow to start
					change := s.change(list, func() { fault("cut", "storage", "0", "--from", "control") })
					change.ArrivePatience = time.Second
					err := change.Apply(t.Context())
					if !errors.Is(err, deploy.ErrUnfinished) {
						t.Fatal(err)
					}
					return strings.Contains(err.Error(), "on hq-3 is not reached by storage 0 on a")
				})
			}
			fault("heal", "storage", "0")
			s.apply(0, list)
			s.running = open(t, s.dir)
			s.awaitComplete()
			s.requireRows(before)

			// A node that did not reach the old one holds no move up.
			fault("cut", "storage", "0", "--from", "control")
			config, err := client.ReadConfig(s.dir)
			if err != nil {
				t.Fatal(err)
			}
			moved, err := client.New(client.Config{Servers: config.Servers[1:], CA: config.CA, Token: config.Token})
			if err != nil {
				t.Fatal(err)
			}
			defer moved.Close()
			eventually(t, "storage 0 unlinked", func() bool {
				status, err := moved.Status(t.Context(), 0)
				return err == nil && slices.Equal(status.Unlinked, []int{0})
			})
			list = s.list(append(kept, "hq-4 6 control")...)
			s.apply(3, list)
			s.start("hq-4")
			s.apply(0, list)
		})
	}
}

func TestAChangeStopsAtTheFirstNodesThatCannotServeWhoeverGivesItAgain(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 90), map[string]string{}, map[string]*command{}}
	kept := []string{"hq 0 control", "hq-2 1 control", "field 2 radio,sensors"}
	levee(t, 0, "init", small, "--dir", s.dir, "--start-in", "2s", "--hosts", s.list(append(kept, "a 3 storage", "b 4 storage", "c 5 storage")...))
	s.start("hq", "hq-2", "field", "a", "b", "c")
	s.running = open(t, s.dir)
	list := s.list(append(kept, "d 6 storage", "e 7 storage", "f 8 storage")...)
	s.apply(3, list)
	s.start("d", "e", "f")
	before := s.awaitComplete()
	second := filepath.Join(t.TempDir(), "second")
	if err := os.CopyFS(second, os.DirFS(s.dir)); err != nil {
		t.Fatal(err)
	}

	// The first nodes find no radio from their new machine.
	for i, dir := range []string{s.dir, s.dir, second} {
		change := s.change(list, func() { s.ups["field"].end(syscall.SIGTERM) })
		change.Dir, change.Patience, change.Force = dir, time.Second, i == 1
		levee(t, 0, "hosts", "--dir", dir) // it learns the revisions
		if err := change.Apply(t.Context()); !errors.Is(err, deploy.ErrUnfinished) || !strings.Contains(err.Error(), "--ignore-down") {
			t.Fatalf("try %d: %v", i, err)
		}
		d, err := deploy.Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		if on := d.ByHost(); len(on["a"]) > 0 || len(on["b"]) == 0 || len(on["c"]) == 0 {
			t.Fatalf("try %d: the first round alone should have moved: %v", i, on)
		}
	}
	if out := levee(t, 3, "hosts", "apply", list, "--dir", second, "--by", "dana", "--ignore-down"); !strings.Contains(out, "The rest is done") {
		t.Errorf("the command said %q", out)
	}
	s.start("field")
	s.apply(0, list)
	s.awaitComplete()
	s.requireRows(before)
	if record, err := deploy.ReadDisturbed(s.shares["hq"]); err != nil || record.Subregions != nil {
		t.Errorf("a machine still has %v (%v)", record, err)
	}
}

func TestApplyStartsAProcessWhosePortWasTaken(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 40), map[string]string{}, map[string]*command{}}
	list := s.list("hq 0 control,radio,sensors", "a 1 storage,control", "b 2 storage", "c 3 storage")
	levee(t, 0, "init", small, "--dir", s.dir, "--start-in", "2s", "--hosts", list)
	s.start("hq", "a", "b", "c")
	s.running = open(t, s.dir)
	s.awaitComplete()
	levee(t, 0, "fault", "kill", "control", "1", "--dir", s.shares["a"])
	taken, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", s.port+10))
	if err != nil {
		t.Fatal(err)
	}
	levee(t, 1, "fault", "restart", "control", "1", "--dir", s.shares["a"])
	if err := taken.Close(); err != nil {
		t.Fatal(err)
	}
	s.apply(0, list)
	eventually(t, "both replicas up", func() bool {
		status, err := s.client.Status(t.Context())
		return err == nil && !slices.ContainsFunc(status.Controls, func(c api.Control) bool { return c.State != api.ControlUp })
	})
}
