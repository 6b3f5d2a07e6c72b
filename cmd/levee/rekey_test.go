package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
)

// with returns a client of one control process that shows another token.
func (r running) with(control int, token string) *client.Client {
	r.Helper()
	info := r.info()
	c, err := client.New(client.Config{Servers: info.Control[control:][:1], Token: token, CA: info.CA})
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(c.Close)
	return c
}

func (r running) requireRefused(control int, token string) {
	r.Helper()
	_, err := r.with(control, token).Status(r.Context())
	if p, _ := errors.AsType[*api.Problem](err); p == nil || p.Status != http.StatusUnauthorized {
		r.Fatalf("control %d answered a token that has been ended with %v", control, err)
	}
}

func TestTokensSayWhoActedAndEndEverywhere(t *testing.T) {
	t.Parallel()
	supervisor, r := up(t, t.TempDir(), small, "--set", "deployment.shard_size=2")
	r.awaitComplete()
	lines := strings.Fields(levee(t, 0, "tokens", "add", "dana", "--role", "operator", "--dir", r.dir))
	token := lines[len(lines)-1]
	levee(t, 1, "tokens", "add", "dana", "--dir", r.dir)
	if action, err := r.with(3, token).ActOnSensor(t.Context(), 1, "retire", api.Note{By: "someone else"}); err != nil || action.By != "dana" {
		t.Fatalf("the log has %+v: %v", action, err)
	}

	r.fault("kill control 1")
	revoked := false
	for _, err := range r.with(2, token).Events(t.Context(), api.StreamQuery{Query: recent()}) {
		if p, _ := errors.AsType[*api.Problem](err); revoked && p != nil && p.Status == http.StatusUnauthorized {
			break
		}
		if !revoked {
			revoked = strings.Contains(levee(t, 0, "tokens", "revoke", "dana", "--dir", r.dir), "revoke-token")
		}
	}
	r.fault("restart control 1")
	for control := range 4 {
		eventually(t, "a control process that is ready", func() bool {
			_, err := r.with(control, r.info().Token).Status(t.Context())
			return err == nil
		})
		r.requireRefused(control, token)
	}

	first := r.info().Access
	levee(t, 0, "rekey", "control", "2", "--dir", r.dir)
	for control := range 4 {
		r.requireRefused(control, first.Token)
		r.requireRefused(control, first.ViewerToken)
	}
	r.awaitComplete() // the client finds the new token
	if said := listed(t, 0, "revisions", "--dir", r.dir); strings.Count(said, "token dana") != 2 || !strings.Contains(said, "control 2") {
		t.Errorf("the revisions are:\n%s", said)
	}

	second := r.info().Token
	supervisor.end(syscall.SIGTERM)
	levee(t, 3, "tokens", "rotate", "operator", "--dir", r.dir)
	_, r = up(t, r.dir)
	r.awaitComplete()
	r.requireRefused(0, second)
}

func TestAStolenMachineIsLockedOut(t *testing.T) {
	t.Parallel()
	dir, port, hosts := t.TempDir(), freePorts(t, 40), filepath.Join(t.TempDir(), "hosts")
	list := fmt.Appendf(nil, "hq 127.0.0.1:%d control,radio,sensors\na 127.0.0.1:%d storage,control\nb 127.0.0.1:%d storage\nc 127.0.0.1:%d storage\n", port, port+10, port+20, port+30)
	if err := os.WriteFile(hosts, list, 0o600); err != nil {
		t.Fatal(err)
	}
	levee(t, 0, "init", small, "--hosts", hosts, "--dir", dir, "--record", "--start-in", "5s")
	truths, ups := []string{dir}, map[string]*command{}
	start := func(host string) {
		share := filepath.Join(t.TempDir(), host)
		levee(t, 0, "init", "--host", host, "--dir", dir, "--out", share)
		truths, ups[host] = append(truths, share), begin(t, "up", "--host", host, "--dir", share)
	}
	for _, host := range []string{"hq", "a", "c", "b"} {
		start(host)
	}
	r := open(t, dir)
	before := r.awaitComplete()
	load := begin(t, "load", "--dir", dir, "--for", "1h")
	requireRadioFigures(t, dir)

	levee(t, 0, "rekey", "storage", "1", "--dir", dir)
	r.requireUnavailable(1)
	stolen := truths[len(truths)-1]
	awaitReady(t, ups["b"], stolen)
	levee(t, 0, "fault", "restart", "storage", "1", "--dir", stolen)
	r.awaitComplete(3)
	r.requireUnavailable(1)

	ups["b"].end(syscall.SIGTERM)
	start("b")
	r.requireRows(before)
	r.awaitComplete()
	eventually(t, "three copies", func() bool {
		status, err := r.client.Status(t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.Copies < 3 })
	})
	proof := filepath.Join(t.TempDir(), "proof.json")
	<-begin(t, "query", "pressure > 0", "--subregions", "1", "--last", "10m", "--proof", proof, "--dir", dir).exited
	levee(t, 0, "verify", proof, "--dir", dir)
	requirePromisesKept(t, load, truths...)
}

func TestAnOlderCopyOfTheAuthorityLocksOutAllThatAMachineRuns(t *testing.T) {
	t.Parallel()
	dir, older, port, hosts := t.TempDir(), t.TempDir(), freePorts(t, 40), filepath.Join(t.TempDir(), "hosts")
	list := fmt.Appendf(nil, "hq 127.0.0.1:%d control,radio,sensors\na 127.0.0.1:%d storage,control\nb 127.0.0.1:%d storage\nc 127.0.0.1:%d storage\n", port, port+10, port+20, port+30)
	if err := os.WriteFile(hosts, list, 0o600); err != nil {
		t.Fatal(err)
	}
	levee(t, 0, "init", small, "--hosts", hosts, "--dir", dir, "--start-in", "5s")
	if err := os.CopyFS(older, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	first := levee(t, 0, "hosts", "--dir", older)
	ups := map[string]*command{}
	start := func(host string) {
		share := filepath.Join(t.TempDir(), host)
		levee(t, 0, "init", "--host", host, "--dir", dir, "--out", share)
		ups[host] = begin(t, "up", "--host", host, "--dir", share)
	}
	for _, host := range []string{"hq", "a", "b", "c"} {
		start(host)
	}
	open(t, dir).awaitComplete()
	levee(t, 0, "grow", "--subregions", "6", "--dir", dir)
	if got, want := levee(t, 0, "hosts", "--dir", older), levee(t, 0, "hosts", "--dir", dir); got != want || got == first {
		t.Errorf("the older copy lists\n%s\nand the other\n%s", got, want)
	}

	// With every replica rekeyed, only a new share can bring the change in.
	rekey := begin(t, "rekey", "control", "0", "1", "--dir", dir)
	if <-rekey.exited; rekey.ProcessState.ExitCode() != 1 || !strings.Contains(rekey.output.String(), "Start one with its new share") {
		t.Errorf("%v: %s", rekey.ProcessState, rekey.output.String())
	}
	ups["a"].end(syscall.SIGTERM)
	start("a")
	eventually(t, "the rekey confirmed", func() bool {
		publish := begin(t, "revisions", "publish", "--dir", dir)
		<-publish.exited
		return publish.ProcessState.ExitCode() == 0
	})
}

func TestADirectoryThatMissedARekeyStillLearnsEveryRevision(t *testing.T) {
	t.Parallel()
	s, older := newSite(t, fourMachines), t.TempDir()
	if err := os.CopyFS(older, os.DirFS(s.dir)); err != nil {
		t.Fatal(err)
	}
	levee(t, 0, "tokens", "add", "dana", "--role", "viewer", "--dir", s.dir)
	levee(t, 0, "rekey", "control", "1", "--dir", s.dir)
	levee(t, 0, "revisions", "publish", "--dir", older)
	if got, want := len(deploy.KeptRevisions(older)), len(deploy.KeptRevisions(s.dir)); got != want || want < 2 {
		t.Errorf("it has %d revisions of %d", got, want)
	}
}

func TestARekeyOfEveryControlProcessIsConfirmedOnceTheyHaveTheirKeys(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small, "--set", "deployment.replicas=1")
	r.awaitComplete()
	old := r.info().Token
	levee(t, 0, "rekey", "control", "0", "--dir", r.dir)
	r.awaitComplete()
	eventually(t, "the old token refused", func() bool {
		_, err := r.with(0, old).Status(t.Context())
		p, _ := errors.AsType[*api.Problem](err)
		return p != nil && p.Status == http.StatusUnauthorized
	})
}
