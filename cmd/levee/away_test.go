package main

import (
	"net"
	"strings"
	"syscall"
	"testing"

	"example.com/levee/internal/ops/deploy"
)

func TestAMachineThatOnlyDialsIsReachedAfterTheControlMachinesWereReplacedInItsAbsence(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 60), map[string]string{}, map[string]*command{}}
	kept := []string{"field 0 radio,sensors", "a 1 storage", "b 2 storage", "c 3 storage"}
	levee(t, 0, "init", small, "--set", "deployment.replicas=1", "--dir", s.dir, "--start-in", "5s", "--hosts", s.list(append(kept, "old 4 control")...))
	s.start("field", "a", "b", "c", "old")
	s.running = open(t, s.dir)
	before := s.awaitComplete()

	// With its port taken, b can only dial, as behind NAT.
	s.ups["b"].end(syscall.SIGTERM)
	d, err := deploy.Open(s.dir)
	if err != nil {
		t.Fatal(err)
	}
	b, _ := d.Host("b")
	taken, err := net.Listen("tcp", d.SupervisorAddress(b))
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	go func() {
		for conn, err := taken.Accept(); err == nil; conn, err = taken.Accept() {
			conn.Close()
		}
	}()

	list := s.list(append(kept, "new 5 control")...)
	s.apply(3, list)
	s.start("new")
	if said := s.apply(3, list); !strings.Contains(said, "Leave old running") {
		t.Errorf("while b was away, it said %q", said)
	}
	s.start("b")
	s.untilDone("hosts", "apply", list, "--dir", s.dir)
	if d, err = deploy.Open(s.dir); err != nil || !d.Removed("old") {
		t.Errorf("the old machine is still listed (%v)", err)
	}
	s.running = open(t, s.dir)
	s.requireRows(before)
	s.awaitComplete()
}
