package main

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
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
