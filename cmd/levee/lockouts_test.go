package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
)

func TestALockoutFromAnOlderCopyIsNotConfirmedIfItReplacesNothing(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	r.awaitComplete()
	older := r.secondAuthority()
	levee(t, 0, "tokens", "rotate", "operator", "--dir", r.dir)
	levee(t, 0, "rekey", "storage", "1", "--dir", r.dir)
	stolen := r.info().Token

	r.bothControls("kill")
	levee(t, 1, "tokens", "rotate", "operator", "--dir", older)
	levee(t, 1, "rekey", "storage", "1", "--dir", older)
	r.bothControls("restart")
	eventually(t, "the word that neither has replaced anything", func() bool {
		out := levee(t, 1, "revisions", "publish", "--dir", older)
		return strings.Contains(out, "give 'levee tokens rotate operator' again") && strings.Contains(out, "give 'levee rekey storage 1' again")
	})

	eventually(t, "both given again", func() bool {
		<-begin(t, "tokens", "rotate", "operator", "--dir", older).exited
		c := begin(t, "rekey", "storage", "1", "--dir", older)
		<-c.exited
		return c.ProcessState.Success()
	})
	levee(t, 0, "revisions", "publish", "--dir", older)
	r.requireRefused(0, stolen)
}

func TestARotationMakesTheAuthoritysListOfServersAgain(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 40), map[string]string{}, map[string]*command{}}
	levee(t, 0, "init", small, "--subregions", "3", "--dir", s.dir, "--start-in", "5s", "--hosts", s.list("a 0 control,storage,radio,sensors", "b 1 control,storage", "c 2 storage"))
	s.start("a", "b", "c")
	s.running = open(t, s.dir)
	s.awaitComplete()
	for _, harm := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 100) }} {
		stolen := s.info().Token
		if err := harm(filepath.Join(s.dir, deploy.InfoFile)); err != nil {
			t.Fatal(err)
		}
		levee(t, 0, "tokens", "rotate", "operator", "--dir", s.dir)
		eventually(t, "the old token refused, and the new one taken", func() bool {
			_, old := s.with(0, stolen).Status(t.Context())
			_, err := s.with(0, s.info().Token).Status(t.Context())
			return old != nil && err == nil
		})
		s.requireRefused(0, stolen)
	}
}

// Its processes have read the revisions, and it has yet to write cluster.json.
func TestANetworkThatIsStartingIsNotTakenForOneThatIsStopped(t *testing.T) {
	t.Parallel()
	supervisor, r := up(t, t.TempDir(), small)
	supervisor.end(syscall.SIGTERM)
	starting, err := deploy.Lock(r.dir)
	if err != nil {
		t.Fatal(err)
	}
	if out := levee(t, 1, "tokens", "rotate", "operator", "--dir", r.dir); !strings.Contains(out, "levee revisions publish") {
		t.Errorf("it said %s", out)
	}
	if err := starting.Close(); err != nil {
		t.Fatal(err)
	}
	levee(t, 3, "revisions", "publish", "--dir", r.dir)

	copied := filepath.Join(t.TempDir(), "copy")
	if err := os.CopyFS(copied, os.DirFS(r.dir)); err != nil {
		t.Fatal(err)
	}
	levee(t, 1, "tokens", "rotate", "operator", "--dir", copied)
}

func TestARotationIsNotConfirmedInADirectoryWhoseNetworkDoesNotRunThere(t *testing.T) {
	t.Parallel()
	supervisor, old := up(t, t.TempDir(), small)
	stolen := old.info().Token
	supervisor.end(syscall.SIGTERM)
	copied := filepath.Join(t.TempDir(), "copy")
	if err := os.CopyFS(copied, os.DirFS(old.dir)); err != nil {
		t.Fatal(err)
	}
	supervisor, _ = up(t, copied)
	out := levee(t, 3, "tokens", "rotate", "operator", "--dir", old.dir)
	levee(t, 3, "rekey", "storage", "1", "--dir", old.dir)
	supervisor.end(syscall.SIGTERM)

	_, r := up(t, old.dir)
	r.awaitComplete()
	r.requireRefused(0, stolen)
	if !strings.Contains(out, "nobody is locked out") || !strings.Contains(out, r.info().Token) {
		t.Errorf("it said %s", out)
	}
	levee(t, 0, "revisions", "publish", "--dir", old.dir)
}

// A control process that loses its disk goes on taking the built-in tokens, so it must be able to learn of their ends from storage.
func TestARotationIsConfirmedOnlyOnceStorageHasIt(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 50), map[string]string{}, map[string]*command{}}
	list := s.list("a 0 control,radio,sensors", "b 1 control", "c 2 storage", "d 3 storage", "e 4 storage")
	levee(t, 0, "init", small, "--subregions", "3", "--dir", s.dir, "--start-in", "5s", "--hosts", list)
	s.start("a", "b", "c", "d", "e")
	s.running = open(t, s.dir)
	s.awaitComplete()
	stolen := s.info().Token
	for _, host := range []string{"c", "d", "e"} {
		s.ups[host].end(syscall.SIGTERM)
	}
	eventually(t, "storage out", func() bool {
		status, err := s.client.Status(t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.State != api.StateDown })
	})
	if out := levee(t, 3, "tokens", "rotate", "operator", "--dir", s.dir); !strings.Contains(out, "levee revisions publish") || !strings.Contains(out, s.info().Token) {
		t.Errorf("it said %s", out)
	}
	s.requireRefused(0, stolen)
	levee(t, 3, "revisions", "publish", "--dir", s.dir)
	s.start("c", "d", "e")
	s.running = open(t, s.dir)
	s.awaitComplete()
	levee(t, 0, "revisions", "publish", "--dir", s.dir)
}

func TestARotationFromACopyIsConfirmedOnlyOnceStorageHasIt(t *testing.T) {
	t.Parallel()
	supervisor, stopped := up(t, t.TempDir(), small, "--subregions", "3")
	supervisor.end(syscall.SIGTERM)
	copied := filepath.Join(t.TempDir(), "copy")
	if err := os.CopyFS(copied, os.DirFS(stopped.dir)); err != nil {
		t.Fatal(err)
	}
	_, r := up(t, stopped.dir)
	r.awaitComplete()
	info, err := os.ReadFile(filepath.Join(r.dir, deploy.InfoFile))
	if err = errors.Join(err, os.WriteFile(filepath.Join(copied, deploy.InfoFile), info, 0o600)); err != nil {
		t.Fatal(err)
	}
	levee(t, 0, "fault", "kill", "storage", "0-2", "--dir", r.dir)
	eventually(t, "storage out", func() bool {
		status, err := r.client.Status(t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.State != api.StateDown })
	})
	if out := levee(t, 3, "tokens", "rotate", "operator", "--dir", copied); !strings.Contains(out, "storage is out") {
		t.Errorf("it said %s", out)
	}
}
