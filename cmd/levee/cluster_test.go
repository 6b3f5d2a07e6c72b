package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
)

// The clusters mostly wait for the clock, so all run at once however few the cores.
func TestRealProcesses(t *testing.T) {
	t.Parallel()
	var running sync.WaitGroup
	defer running.Wait()
	for name, test := range map[string]func(*testing.T){
		"AQueryJustAfterAFaultIsUnavailable":         aQueryJustAfterAFaultIsUnavailable,
		"StoredReadingsOutliveADisk":                 storedReadingsOutliveADisk,
		"AnEmptyReplicaCopiesItsTwin":                anEmptyReplicaCopiesItsTwin,
		"AStandbyTakesOverAndHandsBack":              aStandbyTakesOverAndHandsBack,
		"ARenewedCertificateIsServed":                aRenewedCertificateIsServed,
		"ABusyDefaultPortGivesWay":                   aBusyDefaultPortGivesWay,
		"NoProcessOutlivesUpAndTheNextResumes":       noProcessOutlivesUpAndTheNextResumes,
		"ShardsOnSeveralMachinesSurviveTheLossOfOne": shardsOnSeveralMachinesSurviveTheLossOfOne,
	} {
		running.Go(func() { t.Run(name, test) })
	}
}

func up(t *testing.T, dir string, args ...string) (*command, running) {
	t.Helper()
	c := begin(t, append([]string{"up", "--dir", dir, "--listen", "127.0.0.1:0", "--record"}, args...)...)
	awaitReady(t, c, dir)
	return c, open(t, dir)
}

// underLoad runs faults on a cluster of its own, and checks every answer given meanwhile.
func underLoad(t *testing.T, faults func(r running)) {
	t.Helper()
	_, r := up(t, t.TempDir(), small)
	load := begin(t, "load", "--dir", r.dir, "--for", "1h")
	r.awaitComplete()
	faults(r)
	r.awaitComplete()
	requirePromisesKept(t, load, r.dir)
}

// requireRows waits until the window of an earlier answer is complete with all its rows.
func (r running) requireRows(before *api.Answer) {
	r.Helper()
	r.requireRowsOnce(before, "the old window complete", func(a *api.Answer) bool { return a.Label == api.Complete })
}

func (r running) requireRowsOnce(before *api.Answer, what string, whole func(*api.Answer) bool) {
	r.Helper()
	q := api.Query{Kind: "pressure", From: before.From, To: before.Watermark}
	var after *api.Answer
	defer func() {
		if r.Failed() && after != nil {
			r.Logf("the last answer was %s up to %v, with the gaps %+v", after.Label, after.Watermark, after.Gaps)
		}
	}()
	eventually(r.T, what, func() (ok bool) {
		var err error
		after, err = r.client.Query(r.Context(), q)
		return err == nil && whole(after)
	})
	for _, row := range before.Readings {
		if row.Time <= before.Watermark && !slices.Contains(after.Readings, row) {
			r.Fatalf("%+v is gone", row)
		}
	}
}

func aQueryJustAfterAFaultIsUnavailable(t *testing.T) {
	underLoad(t, func(r running) {
		for _, step := range [][2]string{
			{"kill storage 1", "restart storage 1"},
			{"pause storage 2", "resume storage 2"},
			{"cut storage 1", "heal storage 1"},
			{"cut storage 2 --from control --direction out", "heal storage 2"},
		} {
			victim := int(strings.Fields(step[0])[2][0] - '0')
			eventually(t, "the node up", func() bool { return r.ask(recent(victim)).Label != api.Unavailable })
			r.fault(step[0])
			r.requireUnavailable(victim)
			eventually(t, "its neighbour answered", func() bool { return r.ask(recent(victim+1)).Label != api.Unavailable })
			r.fault(step[1])
		}

		victim := r.pid(message.Storage, 0)
		if err := syscall.Kill(victim, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		eventually(t, "the death in cluster.json", func() bool { return r.pid(message.Storage, 0) == 0 })
		r.requireUnavailable(0)
		r.fault("restart storage 0")
	})
}

func storedReadingsOutliveADisk(t *testing.T) {
	underLoad(t, func(r running) {
		r.fault("snapshot storage 2")
		r.fault("skew-clock storage 3 --offset 2000h")
		before := r.awaitComplete()
		for _, step := range [][2]string{
			{"wipe storage 1", "restart storage 1"},
			{"rollback storage 2", "restart storage 2"},
			{"fill-disk storage 0", "heal storage 0"},
			{"wipe control 0", "restart control 0"},
		} {
			r.fault(step[0])
			if strings.HasPrefix(step[0], "fill-disk") {
				eventually(t, "the node stop", func() bool { return r.pid(message.Storage, 0) == 0 })
			}
			r.ask(recent())
			r.fault(step[1])
			r.requireRows(before)
		}
		r.fault("kill control 1") // what is left had an empty disk
		r.requireRows(before)
	})
}

func aBusyDefaultPortGivesWay(t *testing.T) {
	// If this fails, something else keeps the port busy.
	if taken, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", deploy.DefaultPort)); err == nil {
		defer taken.Close()
	}
	dir := filepath.Join(t.TempDir(), "ana's levee")
	c := begin(t, "up", small, "--dir", dir)
	awaitReady(t, c, dir)
	open(t, dir).ask(recent())
	c.end(syscall.SIGTERM)
	if out := c.output.String(); !strings.Contains(out, `ana'\''s levee'`) {
		t.Fatalf("the query to try does not quote its directory: %s", out)
	}
}

func noProcessOutlivesUpAndTheNextResumes(t *testing.T) {
	dir := t.TempDir()
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	// A failed first start leaves nothing to resume, so other settings may follow.
	if out := levee(t, 1, "up", small, "--seed", "98", "--dir", dir, "--listen", taken.Addr().String()); !strings.Contains(out, "--listen") {
		t.Fatalf("up on a port in use said: %s", out)
	}
	first, r := up(t, dir, small)
	before := r.awaitComplete()
	if out := levee(t, 1, "up", "--dir", dir, "--listen", "127.0.0.1:0"); !strings.Contains(out, "already running") {
		t.Fatalf("a second up said: %s", out)
	}
	requireGone := func(up *command, r running, signal syscall.Signal) {
		r.fault("pause storage 1")
		processes := r.info().Processes
		up.end(signal)
		eventually(t, "every process gone", func() bool {
			return !slices.ContainsFunc(processes, func(p deploy.ProcessInfo) bool { return alive(p.PID) })
		})
	}
	requireGone(first, r, syscall.SIGKILL)

	if out := levee(t, 1, "up", small, "--seed", "99", "--dir", dir); !strings.Contains(out, "other settings") {
		t.Fatalf("up with another seed said: %s", out)
	}
	// One unusable folder keeps only its own process down. Its ruined store is then rebuilt.
	keys := filepath.Join(dir, "storage/3/keys.json")
	if err := errors.Join(os.Rename(keys, keys+".kept"), os.Mkdir(keys, 0o700)); err != nil {
		t.Fatal(err)
	}
	manifests, _ := filepath.Glob(filepath.Join(dir, "storage/3/data/MANIFEST-*"))
	for _, path := range manifests {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	if out := levee(t, 1, "up", "--dir", dir, "--listen", "127.0.0.1:0", "--stop-on-death"); !strings.Contains(out, "storage 3 did not start") {
		t.Fatalf("up --stop-on-death said: %s", out)
	}
	second, r := up(t, dir)
	r.requireUnavailable(3)
	if err := errors.Join(os.Remove(keys), os.Rename(keys+".kept", keys)); err != nil {
		t.Fatal(err)
	}
	r.fault("restart storage 3")
	r.requireRows(before)
	if _, err := os.Stat(filepath.Join(dir, "storage/3/data.damaged-1")); err != nil {
		t.Fatalf("the ruined store was not kept: %v", err)
	}
	requireGone(second, r, syscall.SIGTERM)
	if _, err := deploy.ReadInfo(dir); err == nil || second.ProcessState.ExitCode() != 0 {
		t.Fatalf("up ended with %v; reading cluster.json then gave the error %v", second.ProcessState, err)
	}

	third, r := up(t, dir, "--stop-on-death")
	victim, other := r.pid(message.Radio, 0), r.pid(message.Storage, 0)
	if err := syscall.Kill(victim, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the radio started again", func() bool { return !slices.Contains([]int{0, victim}, r.pid(message.Radio, 0)) })
	if !alive(other) {
		t.Fatal("one death stopped another process")
	}
	if err := syscall.Kill(r.pid(message.Radio, 0), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	if <-third.exited; third.ProcessState.ExitCode() != 1 {
		t.Fatalf("after a second death, up ended with %v", third.ProcessState)
	}
}

// portsGiven is the end of the last range that freePorts returned. Its test may not be listening there yet.
var portsGiven struct {
	sync.Mutex
	end int
}

// freePorts finds consecutive ports below the range that the kernel hands out.
func freePorts(t *testing.T, n int) (first int) {
	t.Helper()
	portsGiven.Lock()
	defer portsGiven.Unlock()
	first = max(10000+os.Getpid()%150*100, portsGiven.end) // all the tests together take thousands, and that range begins at 32768
	for port := first; port < first+n; port++ {
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err != nil {
			first = port + 1
		} else if err := listener.Close(); err != nil {
			t.Fatal(err)
		}
	}
	portsGiven.end = first + n
	return first
}

func shardsOnSeveralMachinesSurviveTheLossOfOne(t *testing.T) {
	dir, port := t.TempDir(), freePorts(t, 30)
	hosts := filepath.Join(t.TempDir(), "hosts")
	if err := os.WriteFile(hosts, fmt.Appendf(nil, "a 127.0.0.1:%d\nb 127.0.0.1:%d\nc 127.0.0.1:%d storage,control\n", port, port+10, port+20), 0o600); err != nil {
		t.Fatal(err)
	}
	levee(t, 0, "init", small, "--hosts", hosts, "--dir", dir, "--record", "--start-in", "5s",
		"--set", "deployment.shard_size=2", "--set", "deployment.sensors_per_process=1", "--set", "layout.sensors=8", "--set", "layout.spares=0")
	share := func(host string) string { return filepath.Join(dir, "hosts", host) }
	ups := map[string]*command{}
	for _, host := range []string{"a", "b", "c"} {
		ups[host] = begin(t, "up", "--host", host, "--dir", dir)
	}
	for host, up := range ups {
		awaitReady(t, up, share(host))
	}
	r := open(t, dir)
	load := begin(t, "load", "--dir", dir, "--for", "1h")
	before := r.awaitComplete()

	ups["c"].end(syscall.SIGTERM)
	if out := ups["c"].output.String(); !strings.Contains(out, "Console:") || strings.Contains(out, r.info().Token) {
		t.Fatalf("a machine's log should name the console, and no token: %s", out)
	}
	r.requireUnavailable(2)
	replacement := filepath.Join(t.TempDir(), "c")
	levee(t, 0, "init", "--host", "c", "--dir", dir, "--out", replacement)
	awaitReady(t, begin(t, "up", "--host", "c", "--dir", replacement), replacement)
	r.requireRows(before)
	r.fault("kill storage 0")
	r.requireUnavailable(0)
	requirePromisesKept(t, load, dir, share("a"), share("b"), share("c"), replacement)
}
