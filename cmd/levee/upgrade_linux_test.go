package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/platform/release"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/run/cluster"
)

// A copy of the test binary is another release if it ends in a tail, which has that release's name and the role that fails to start in it.
const tailFormat, tailSize = "release %-16s fails %-16s", 47

func init() {
	program, err := os.Open("/proc/self/exe")
	if err != nil {
		panic(err)
	}
	defer program.Close()
	var name, role string
	_, _ = program.Seek(-tailSize, io.SeekEnd)
	if _, err := fmt.Fscanf(program, "release %s fails %s", &name, &role); err != nil {
		return
	}
	if name == "spoiling" && os.Args[1] == "up" {
		_ = os.Chmod(filepath.Join(os.Args[slices.Index(os.Args, "--dir")+1], deploy.FallbackDir, "levee"), 0o600)
	}
	if name == "new" && os.Args[1] == "run" {
		crashIfMarked(os.Args[slices.Index(os.Args, "--dir")+1])
	}
	if release.Name = name; os.Args[1] == "run" && os.Args[2] == role || os.Args[1] == role {
		os.Exit(9)
	} else if os.Args[1] == "run" && "mute-"+os.Args[2] == role {
		release.Name = "mute" // it starts, and nobody talks with it
	}
}

// crashMark ends the name of a file beside a share whose supervisor dies as soon as it has started a process of the new release.
const crashMark = ".crash"

func crashIfMarked(share string) {
	if _, err := os.Stat(share + crashMark); err == nil {
		_ = syscall.Kill(os.Getppid(), syscall.SIGKILL)
		os.Exit(9)
	}
}

// fleet is a site on which each machine has a binary of its own, and so has the operator's desk.
type fleet struct {
	*site
	bin string
}

func newFleet(t *testing.T, machines ...string) fleet {
	f := fleet{&site{running{T: t, dir: t.TempDir()}, freePorts(t, 60), map[string]string{}, map[string]*command{}}, t.TempDir()}
	if machines != nil {
		levee(t, 0, "init", small, "--set", "protocol.period=5s", "--dir", f.dir, "--record", "--start-in", "5s", "--hosts", f.list(machines...))
	}
	return f
}

func (f fleet) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// install replaces the machines' binaries, as a package manager does.
func (f fleet) install(name, failing string, hosts ...string) {
	self, err := os.Executable()
	f.must(err)
	built := filepath.Join(f.bin, "built")
	// Another process writes it, since a child of this one would inherit the open file, and keep it from being run.
	f.must(exec.Command("sh", "-c", `cp "$0" "$1" && printf %s "$2" >> "$1"`, self, built, fmt.Sprintf(tailFormat, name, failing)).Run())
	for _, host := range hosts {
		f.must(os.RemoveAll(filepath.Join(f.bin, host)))
		f.must(os.Link(built, filepath.Join(f.bin, host)))
	}
	f.must(os.Remove(built))
}

func (f fleet) begin(host string, args ...string) *command {
	return beginBy(f.T, func(_ string, args ...string) *exec.Cmd { return exec.Command(filepath.Join(f.bin, host), args...) }, args...)
}

func (f fleet) start(hosts ...string) {
	for _, host := range hosts {
		if f.shares[host] == "" {
			f.shares[host] = filepath.Join(f.TempDir(), host)
			f.must(os.CopyFS(f.shares[host], os.DirFS(filepath.Join(f.dir, "hosts", host))))
		}
		f.ups[host] = f.begin(host, "up", "--host", host, "--dir", f.shares[host], "--stop-on-death")
	}
	for _, host := range hosts {
		awaitReady(f.T, f.ups[host], f.shares[host])
	}
	f.running = open(f.T, f.dir)
}

func (f fleet) upgrade(status int, says string, flags ...string) {
	f.Helper()
	c := f.begin("desk", append([]string{"upgrade", "--dir", f.dir}, flags...)...)
	if <-c.exited; c.ProcessState.ExitCode() != status || !strings.Contains(c.output.String(), says) {
		f.Fatalf("levee upgrade: %v, want status %d and %q", c.ProcessState, status, says)
	}
}

func (f fleet) requireRelease(name string) {
	f.Helper()
	f.awaitComplete()
	eventually(f.T, "every node at release "+name, func() bool {
		status, err := f.client.Status(f.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return !strings.HasPrefix(n.Version, name) })
	})
	for host, up := range f.ups {
		if !alive(up.Process.Pid) {
			f.Fatalf("the supervisor of %s has ended", host)
		}
	}
}

// requireEveryReading leaves no slot silent since an earlier answer began.
func (r running) requireEveryReading(before *api.Answer) {
	r.Helper()
	all := *before
	all.Watermark = api.TimeOf(time.Now())
	r.requireRowsOnce(&all, "every reading", func(a *api.Answer) bool { return a.Label == api.Complete && a.Watermark >= all.Watermark })
}

var fleetMachines, fleetHosts = []string{"hq 0 control,radio,sensors", "a 1 storage,control", "b 2 storage", "c 3 storage"}, []string{"hq", "a", "b", "c"}

func TestAnUpgradeLosesNoReading(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetMachines...)
	d, err := deploy.Open(f.dir)
	f.must(err)
	b, _ := d.Host("b")
	taken, err := net.Listen("tcp", d.SupervisorAddress(b)) // so b can only dial, as behind NAT
	f.must(err)
	defer taken.Close()
	f.install("old", "none", fleetHosts...)
	f.start(fleetHosts...)
	before := f.awaitComplete()
	load := begin(t, "load", "--dir", f.dir, "--for", "1h")

	f.install("new", "none", "desk", "hq", "a", "c")
	f.upgrade(1, "\nb: "+filepath.Join(f.bin, "b")+" is old")
	levee(t, 0, "fault", "restart", "storage", "2", "--dir", f.shares["c"])
	f.must(os.Remove(filepath.Join(f.bin, "b")))
	f.must(os.WriteFile(filepath.Join(f.bin, "b"), []byte("half a download"), 0o700))
	f.upgrade(1, "cannot take over")
	f.requireRelease("old")

	f.install("broken", "control", append(fleetHosts, "desk")...)
	f.upgrade(1, "The old program is answering again")
	f.requireRelease("old")

	f.install("new", "none", append(fleetHosts, "desk")...)
	f.upgrade(0, "4 of 4 machines run new")
	if a := f.ask(recent()); a.Label == api.Unavailable {
		t.Errorf("the command has ended before the network answers: %+v", a.Subregions)
	}
	f.requireRelease("new")
	f.requireEveryReading(before)
	requirePromisesKept(t, load, f.dirs()...)

	f.goBackToCopies()
	f.requireRows(before)
}

// goBackToCopies follows the runbook, and returns the directories that it leaves behind.
func (f fleet) goBackToCopies() (failed map[string]string) {
	for _, host := range fleetHosts {
		if status := f.ups[host].end(syscall.SIGTERM); status != 0 {
			f.Errorf("%s stopped with status %d", host, status)
		}
		f.must(os.Rename(filepath.Join(f.shares[host], deploy.FallbackDir, "levee"), filepath.Join(f.bin, host)))
	}
	authority, failed := f.dir, f.shares
	copyOf := func(host string) string { return filepath.Join(failed[host], deploy.FallbackDir) }
	f.dir, f.shares = filepath.Join(f.TempDir(), "restored"), map[string]string{}
	for cause, args := range map[string][]string{
		"'levee restore'":        {"up", "--host", "hq", "--dir", copyOf("hq")},
		"lacks the CA's key":     {"restore", copyOf("hq"), "--dir", f.dir},
		"sound store of control": {"restore", authority, copyOf("b"), "--dir", f.dir},
		"is neither":             {"restore", authority, failed["hq"], "--dir", f.dir},
	} {
		if said := levee(f.T, 1, args...); !strings.Contains(said, cause) {
			f.Errorf("%q says %q, want %q", args, said, cause)
		}
	}
	levee(f.T, 0, "restore", authority, copyOf("a"), "--dir", f.TempDir())
	levee(f.T, 0, "restore", filepath.Join(authority, deploy.FallbackDir), copyOf("a"), "--dir", f.dir)
	f.start(fleetHosts...)
	f.requireRelease("old")
	return failed
}

func TestGoingBackToTheCopiesVouchesForNothingSinceTheUpgrade(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	levee(t, 0, "init", small, "--set", "protocol.period=5s", "--set", "layout.spares=1", "--dir", f.dir, "--start-in", "5s", "--hosts", f.list(fleetMachines...))
	f.startOld()
	f.install("new", "none", append(fleetHosts, "desk")...)
	f.upgrade(0, "it is answering")
	spare := api.Query{Kind: "moisture", From: api.TimeOf(time.Now()), Sensors: api.SensorSet{{48, 48}}}
	levee(t, 0, "sensors", "enroll", "48", "--dir", f.dir)
	f.reports(48, true)
	spare.To = f.ask(spare).Readings[0].Time
	levee(t, 0, "sensors", "revoke", "3", "--dir", f.dir)
	failed := f.goBackToCopies()
	if a := f.ask(spare); a.Label == api.Complete {
		t.Errorf("an answer is complete with %d readings, though the copies cannot know of the sensor", len(a.Readings))
	}
	for i, host := range []string{"a", "b", "c"} {
		if said := levee(t, 0, "import", salvaged(t, failed[host]), "--yes", "--dir", f.dir); i == 0 && !strings.Contains(said, "sensor 3") {
			t.Errorf("the revocation is not in: %s", said)
		}
	}
	eventually(t, "the spare's reading", func() bool { return len(f.ask(spare).Readings) > 0 })
}

func TestAnUpgradeGoesOnWithoutAMachineThatIsOut(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetMachines...)
	f.install("old", "none", fleetHosts...)
	f.start(fleetHosts...)
	before := f.awaitComplete()
	f.install("new", "none", append(fleetHosts, "desk")...)

	frozen := []int{f.ups["c"].Process.Pid, running{T: t, dir: f.shares["c"]}.pid("storage", 2)}
	thaw := func() { _, _ = syscall.Kill(frozen[0], syscall.SIGCONT), syscall.Kill(frozen[1], syscall.SIGCONT) }
	defer func() { _ = f.ups["c"].Process.Signal(syscall.SIGCONT) }()
	f.must(syscall.Kill(frozen[0], syscall.SIGSTOP))
	f.upgrade(3, "would cut off subregions 2")
	f.must(syscall.Kill(frozen[1], syscall.SIGSTOP))
	f.upgrade(3, "3 of 4 machines run new")
	thaw()

	// A command that is killed while the machine prepares holds nothing up.
	killed := f.begin("desk", "upgrade", "--dir", f.dir)
	copies := func() []string {
		var all []string
		for share := range maps.Values(f.shares) {
			found, _ := filepath.Glob(filepath.Join(share, deploy.FallbackDir+"*"))
			all = append(all, found...)
		}
		return all
	}
	eventually(t, "the last copy begun", func() bool { return len(copies()) == len(fleetHosts) })
	killed.end(syscall.SIGKILL)
	f.upgrade(0, "4 of 4 machines run new")
	f.requireRelease("new")
	f.requireEveryReading(before)
	if f.upgrade(0, "No machine keeps", "--discard-copies"); len(copies()) > 0 {
		t.Errorf("%q are left", copies())
	}
}

// installed describes the desk's program, as JSON.
func (f fleet) installed() string {
	trial := f.begin("desk", "up", "--trial", disk.Format, "--dir", f.dir)
	<-trial.exited
	return trial.output.String()
}

// ordered returns a command whose machines have their order.
func (f fleet) ordered() *command {
	c := f.begin("desk", "upgrade", "--dir", f.dir)
	eventually(f.T, "a machine's copy", func() bool {
		_, err := os.Stat(filepath.Join(f.shares["b"], deploy.FallbackDir))
		return err == nil
	})
	return c
}

func (f fleet) startOld() fleet {
	f.install("old", "none", fleetHosts...)
	f.start(fleetHosts...)
	f.awaitComplete()
	return f
}

func TestARepeatedUpgradeWaitsForWhatTheFirstHasBlinded(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetMachines...).startOld()
	f.install("new", "mute-radio", append(fleetHosts, "desk")...)
	f.ordered().end(syscall.SIGKILL)
	eventually(t, "the new release without its radio", func() bool {
		status, err := f.client.Status(t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return !strings.HasPrefix(n.Version, "new") || n.State == api.StateUp })
	})
	again := deploy.Upgrade{HostChange: deploy.HostChange{Dir: f.dir, Field: cluster.ReadField, Report: t.Logf, ArrivePatience: 3 * time.Second}}
	f.must(json.Unmarshal([]byte(f.installed()), &again.Program))
	for range 3 { // at first a node may still pass for up
		eventually(t, "a wait for the subregions", func() bool {
			err := again.Run(t.Context())
			if !errors.Is(err, deploy.ErrUnfinished) || !strings.Contains(err.Error(), "To wait longer") {
				t.Fatalf("given again: %v", err)
			}
			return strings.Contains(err.Error(), "is impaired")
		})
	}
	f.install("old", "none", append(fleetHosts, "desk")...)
	f.upgrade(0, "it is answering")
	if a := f.ask(recent()); a.Label == api.Unavailable {
		t.Errorf("the command has ended before the network answers: %+v", a.Subregions)
	}
}

func TestAnInterruptedUpgradeStillGoesBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetMachines...).startOld()
	f.install("broken", "control", append(fleetHosts, "desk")...)
	c := f.ordered()
	if status := c.end(syscall.SIGINT); status != 1 || !strings.Contains(c.output.String(), "The old program is answering again") {
		t.Fatalf("it has ended with status %d, and left two releases", status)
	}
	f.requireRelease("old")
}

// The URL may be a secret.
func TestTheNextProgramFindsNoWebhookInItsCommandLine(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.install("old", "none", "desk")
	supervisor := f.begin("desk", "up", small, "--webhook", "none", "--dir", f.dir, "--listen", "127.0.0.1:0")
	awaitReady(t, supervisor, f.dir)
	open(t, f.dir).awaitComplete()
	f.install("new", "none", "desk")
	f.upgrade(0, "it is answering")
	line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", supervisor.Process.Pid))
	if words := strings.Split(string(line), "\x00"); err != nil || slices.Contains(words, "--webhook") || slices.Contains(words, "none") {
		t.Errorf("it runs as %q: %v", words, err)
	}
}

func TestASecondUpgradeAtOnceIsRefused(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.install("old", "none", "desk")
	awaitReady(t, f.begin("desk", "up", small, "--dir", f.dir, "--listen", "127.0.0.1:0"), f.dir)
	f.install("new", "none", "desk")
	info, err := deploy.ReadInfo(f.dir)
	f.must(err)
	// The first has prepared this machine, and waits for others.
	rest, word := io.Pipe()
	defer word.Close()
	order, err := http.NewRequestWithContext(t.Context(), http.MethodPost, info.Supervisor+"/upgrade", io.MultiReader(strings.NewReader(`{"Program":`+f.installed()+"}"), rest))
	f.must(err)
	order.Header.Set("Authorization", "Bearer "+info.SupervisorToken)
	prepared, err := http.DefaultClient.Do(order)
	f.must(err)
	defer prepared.Body.Close()
	f.upgrade(1, "another 'levee upgrade'")
}

func TestOneMachineIsUpgradedAndGoesBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.install("old", "none", "desk")
	f.ups["desk"] = f.begin("desk", "up", small, "--set", "protocol.period=5s", "--set", "layout.spares=1", "--dir", f.dir, "--listen", "127.0.0.1:0")
	awaitReady(t, f.ups["desk"], f.dir)
	f.running = open(t, f.dir)
	backUp(t, f.dir)
	levee(t, 0, "sensors", "enroll", "48", "--dir", f.dir)
	f.reports(48, true)
	before := f.awaitComplete()
	for _, name := range []string{"new", "old"} {
		f.install(name, "none", "desk")
		f.upgrade(0, "it is answering")
		f.requireRelease(name)
	}
	f.install("broken", "storage", "desk")
	f.upgrade(1, "The old program is answering again")
	f.requireEveryReading(before)

	// The copy is later than the backup whose date its stores bear.
	f.ups["desk"].end(syscall.SIGTERM)
	moved, restored := filepath.Join(t.TempDir(), "moved"), filepath.Join(t.TempDir(), "restored")
	f.must(os.Rename(filepath.Join(f.dir, deploy.FallbackDir), moved))
	levee(t, 1, "up", "--dir", moved, "--listen", "127.0.0.1:0")
	levee(t, 0, "restore", moved, "--dir", restored)
	_, r := up(t, restored)
	r.requireRows(before)
}

// On a noexec mount, or without the file's capabilities, the copy of the old program cannot take its place.
func TestAFailedUpgradeGoesBackThoughTheCopyOfTheProgramCannotRun(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetMachines...)
	f.startOld()
	f.install("spoiling", "control", append(fleetHosts, "desk")...)
	f.upgrade(1, "The old program is answering again")
	f.requireRelease("old")
}

func TestASupervisorThatCrashesAfterItsTrialGoesBackWhenItsServiceRestarts(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetMachines...)
	f.startOld()
	f.install("new", "none", append(fleetHosts, "desk")...)
	f.must(os.WriteFile(f.shares["b"]+crashMark, nil, 0o600))
	upgrade := f.begin("desk", "upgrade", "--dir", f.dir)
	for range 2 {
		<-f.ups["b"].exited
		eventually(t, "the end of its processes", func() bool {
			held, err := deploy.Lock(f.shares["b"])
			return err == nil && held.Close() == nil
		})
		f.ups["b"] = f.begin("b", "up", "--host", "b", "--dir", f.shares["b"], "--stop-on-death")
	}
	<-upgrade.exited
	if said := upgrade.output.String(); !strings.Contains(said, "has crashed in 2 starts") || !strings.Contains(said, "The old program is answering again") {
		t.Fatalf("levee upgrade says: %s", said)
	}
	f.requireRelease("old")
}

func TestKnownIssueASupervisorThatCrashesAfterItsTrialDoesNotGoBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.install("old", "none", "desk")
	supervisor := f.begin("desk", "up", small, "--dir", f.dir, "--listen", "127.0.0.1:0")
	awaitReady(t, supervisor, f.dir)
	open(t, f.dir).awaitComplete()
	f.install("crashing", "up", "desk")
	upgrade, found := f.begin("desk", "upgrade", "--dir", f.dir), ""
	select {
	case <-supervisor.exited:
		found = "'levee up' has ended, and nothing runs"
		upgrade.end(syscall.SIGKILL)
	case <-upgrade.exited:
	}
	known.Issue(t, found)
}

// setFormat gives directories the format that an earlier release left.
func (f fleet) setFormat(format int, dirs ...string) {
	for _, dir := range dirs {
		var manifest map[string]json.RawMessage
		f.must(files.ReadChecked(filepath.Join(dir, deploy.ManifestFile), &manifest))
		manifest["format"] = json.RawMessage(fmt.Sprint(format))
		f.must(files.RewriteChecked(filepath.Join(dir, deploy.ManifestFile), manifest))
	}
}

func (f fleet) requireFormat(want int, dirs ...string) {
	f.Helper()
	for _, dir := range dirs {
		var manifest struct{ Format int }
		f.must(files.ReadChecked(filepath.Join(dir, deploy.ManifestFile), &manifest))
		if manifest.Format != want {
			f.Fatalf("%s is in format %d, and not %d", dir, manifest.Format, want)
		}
	}
}

// Release 0.6.0 refuses any format above 3.
func TestTheFormatRisesOnlyOnceAnUpgradeHasSucceeded(t *testing.T) {
	t.Parallel()
	f := newFleet(t, fleetMachines...)
	f.startOld()
	dirs := append(slices.Collect(maps.Values(f.shares)), f.dir)
	f.setFormat(2, dirs...)

	f.install("broken", "radio", append(fleetHosts, "desk")...) // every machine but one starts
	f.upgrade(1, "The old program is answering again")
	f.requireFormat(2, dirs...)

	f.install("new", "none", append(fleetHosts, "desk")...)
	f.upgrade(0, "it is answering")
	f.requireFormat(4, dirs...)
	f.requireFormat(2, filepath.Join(f.shares["a"], deploy.FallbackDir))

	// A machine that missed the upgrade gets the new release by a restart.
	f.ups["c"].end(syscall.SIGTERM)
	f.setFormat(2, f.shares["c"])
	f.start("c")
	f.requireFormat(4, f.shares["c"])

	// The way back needs the root in a directory that the earlier release opens.
	rootCopy, restored := filepath.Join(f.dir, deploy.FallbackDir), t.TempDir()
	levee(t, 0, "restore", rootCopy, filepath.Join(f.shares["a"], deploy.FallbackDir), "--dir", restored)
	f.requireFormat(2, rootCopy, restored, filepath.Join(restored, "hosts", "a"))
	f.upgrade(0, "No machine keeps", "--discard-copies")
	if deploy.IsFallback(rootCopy) {
		t.Error("the authority keeps its copy")
	}
}

// withoutReserves makes a network of four shards as 0.6.0 did, once forgetReserves has followed.
var withoutReserves = []string{"--set", "shard_size=1", "--set", "deployment.standby=false", "--set", "deployment.gateways=0", "--set", "protocol.period=5s"}

func (f fleet) forgetReserves() {
	path := filepath.Join(f.dir, deploy.ScenarioFile)
	text, err := os.ReadFile(path)
	f.must(err)
	f.must(os.WriteFile(path, regexp.MustCompile(`(?m)^ *(standby|gateways):.*\n`).ReplaceAll(text, nil), 0o600))
}

func TestAWideNetworkGetsItsReservesAtItsUpgrade(t *testing.T) {
	t.Parallel()
	f, hosts := newFleet(t), []string{"hq", "hq-2", "a", "b", "c"}
	f.port = freePorts(t, 120)
	list := f.list("hq 0 control,radio,sensors", "hq-2 3 control", "a 6 storage", "b 8 storage", "c 10 storage")
	levee(t, 0, append([]string{"init", small, "--dir", f.dir, "--start-in", "5s", "--hosts", list}, withoutReserves...)...)
	f.forgetReserves()
	f.install("old", "none", hosts...)
	f.start(hosts...)
	before := f.awaitComplete()
	f.setFormat(2, append(slices.Collect(maps.Values(f.shares)), f.dir)...)

	f.lose("hq-2")
	f.install("new", "none", "hq", "a", "b", "c", "desk")
	f.upgrade(3, "standbys from 0 to 4, gateways from 0 to 4")
	f.running = open(t, f.dir)
	f.requireRows(before)

	f.start("hq-2")
	f.install("new", "none", append(hosts, "desk")...)
	f.upgrade(0, "5 of 5 machines run")
	f.requireReserves(4, 4)
	if runs := f.placement().On("hq-2"); !slices.Contains(runs, message.GatewayAddr(1)) {
		t.Errorf("the machine that was out runs %v", runs)
	}
	f.requireEveryReading(before)
}

func TestAWideNetworkOnOneMachineGetsItsReservesAtAPlainStart(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	first, r := up(t, f.dir, append([]string{small}, withoutReserves...)...)
	before := r.awaitComplete()
	first.end(syscall.SIGTERM)
	f.forgetReserves()
	f.setFormat(2, f.dir)
	_, r = up(t, f.dir)
	r.requireReserves(4, 4)
	open(t, f.dir).requireRows(before)
}
