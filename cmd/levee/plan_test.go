package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ops/deploy"
)

// secondAuthority copies what an operator needs to change the plan.
func (r running) secondAuthority() string {
	second := r.TempDir()
	names, _ := filepath.Glob(filepath.Join(r.dir, "*.*"))
	for _, name := range names {
		if text, err := os.ReadFile(name); err == nil {
			r.writeFile(filepath.Join(second, filepath.Base(name)), text)
		}
	}
	return second
}

func (r running) writeFile(path string, text []byte) {
	if err := os.WriteFile(path, text, 0o600); err != nil {
		r.Fatal(err)
	}
}

// untilDone gives a command again for as long as it asks for that.
func (r running) untilDone(args ...string) {
	r.Helper()
	eventually(r.T, "the end of levee "+strings.Join(args, " "), func() bool {
		c := begin(r.T, args...)
		if <-c.exited; c.ProcessState.ExitCode() != 0 && c.ProcessState.ExitCode() != 3 {
			r.Fatalf("levee %s: %v", strings.Join(args, " "), c.ProcessState)
		}
		return c.ProcessState.ExitCode() == 0
	})
}

func (r running) awaitSettings() (settings *api.Settings) {
	eventually(r.T, "the settings", func() bool {
		settings, _ = r.client.Settings(r.Context())
		return settings != nil
	})
	return settings
}

// withInput has a command read its answers from a pipe, and ask its questions in a file.
func withInput(answers *os.File, questions string) func(string, ...string) *exec.Cmd {
	return func(program string, args ...string) *exec.Cmd {
		cmd := exec.Command("sh", append([]string{"-c", `exec "$@" 2>"$0"`, questions, program}, args...)...)
		cmd.Stdin = answers
		return cmd
	}
}

func TestAnOperatorWhoWasOvertakenDisplacesNothing(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	second := r.secondAuthority()
	answer, typed, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	asked := filepath.Join(t.TempDir(), "asked")
	slow := beginBy(t, withInput(answer, asked), "settings", "set", "retention=30d", "--dir", second)
	eventually(t, "the question", func() bool {
		said, _ := os.ReadFile(asked)
		return bytes.Contains(said, []byte("[y/N]"))
	})
	levee(t, 0, "tokens", "add", "wallboard", "--role", "viewer", "--dir", r.dir) // so that the slow one's revision would sort first
	r.untilDone("grow", "--spares", "5", "--dir", r.dir)
	if _, err := typed.WriteString("y\n"); err != nil {
		t.Fatal(err)
	}
	if <-slow.exited; slow.ProcessState.ExitCode() != 3 {
		t.Fatalf("the slow operator's command ended with %v", slow.ProcessState)
	}
	r.untilDone("settings", "set", "retention=30d", "--yes", "--dir", second)
	r.fault("restart control 0")
	r.fault("restart control 1")
	if s := r.awaitSettings(); s.Spares != 5 || s.Retention != api.Duration(30*24*time.Hour) || s.Edition != 2 {
		t.Errorf("the settings are %+v", s)
	}
	r.awaitComplete()
}

func TestASettingChangesWhileAReplicaIsDeadAndGrowthDoesNot(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small)
	r.awaitComplete()
	r.fault("kill control 0")
	if said := levee(t, 0, "settings", "set", "retention=60d", "--dir", r.dir); !strings.Contains(said, "Control 0 did not take part") {
		t.Errorf("it says %s", said)
	}
	levee(t, 3, "grow", "--spares", "5", "--dir", r.dir)
	levee(t, 0, "settings", "set", "remind=2m", "--dir", r.dir)
	r.fault("kill control 1")
	r.fault("restart control 0")
	eventually(t, "the replica has the settings from storage", func() bool {
		s := r.awaitSettings()
		return s.Control == 0 && s.Retention == api.Duration(60*24*time.Hour) && s.Edition == 2
	})
}

func TestGrowthThatIsKilledIsInForceOrNowhere(t *testing.T) {
	t.Parallel()
	supervisor, r := up(t, t.TempDir(), small, "--set", "shard_size=4")
	before := r.awaitComplete()
	grow, manifest := []string{"grow", "--subregions", "9", "--dir", r.dir}, filepath.Join(r.dir, deploy.ManifestFile)
	first, errFirst := os.ReadFile(manifest)
	firstSum, err := os.ReadFile(manifest + ".sha256")
	if err != nil || errFirst != nil {
		t.Fatal(err, errFirst)
	}
	grown := func() bool {
		d, err := deploy.Open(r.dir)
		return err == nil && d.Plan.Edition() > 0
	}

	// Growth that no control process has taken is kept nowhere, so it cannot come into force after its date.
	r.fault("pause control 1")
	if said := levee(t, 3, grow...); !strings.Contains(said, "nothing was changed") || grown() {
		t.Fatalf("without a quorum it said %q", said)
	}
	r.fault("resume control 1")

	// It is killed before the supervisor has heard of it, with more nodes to add than there are.
	_ = supervisor.Process.Signal(syscall.SIGSTOP)
	defer func() { _ = supervisor.Process.Signal(syscall.SIGCONT) }()
	killed := begin(t, grow...)
	eventually(t, "the growth in the directory", func() bool {
		select {
		case <-killed.exited:
			killed = begin(t, grow...)
		default:
		}
		return grown()
	})
	killed.end(syscall.SIGKILL)
	if kept, err := os.ReadFile(filepath.Join(r.dir, "control", "0", "revisions.json")); err != nil || bytes.Count(kept, []byte("signature")) < 2 {
		t.Fatalf("the directory has growth that the network lacks (%v)", err)
	}
	_ = supervisor.Process.Signal(syscall.SIGCONT)
	eventually(t, "the growth in force", func() bool { return r.awaitSettings().Subregions == 9 })
	r.requireRows(before)

	// The network is then started with network.json from a backup.
	supervisor.end(syscall.SIGTERM)
	r.writeFile(manifest, first)
	r.writeFile(manifest+".sha256", firstSum)
	_, r = up(t, r.dir)
	if !grown() {
		t.Fatal("it runs the old plan")
	}
	r.untilDone(grow...)
	r = open(t, r.dir)
	time.Sleep(time.Until(r.awaitSettings().Growth[0].From.UTC()))
	r.awaitComplete(3, 4, 8)
	r.requireRows(before)
}

func TestAReplicaStaysUntilStorageHasItsRecordsAndCanThenBeRekeyed(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small, "--subregions", "9", "--set", "layout.sensors=6", "--set", "deployment.replicas=3")
	r.fault("kill control 0")
	r.fault("cut storage 6-8 --from backhaul")
	eventually(t, "a retirement on control 1 and 2 alone", func() bool {
		retire := begin(t, "sensors", "retire", "50", "--comment", "washed away", "--dir", r.dir)
		<-retire.exited
		return retire.ProcessState.ExitCode() == 0
	})
	r.fault("pause control 1")
	r.fault("pause control 2")
	r.fault("restart control 0")
	eventually(t, "a refusal for want of replicas", func() bool {
		fewer := begin(t, "grow", "--replicas", "1", "--dir", r.dir)
		if <-fewer.exited; fewer.ProcessState.ExitCode() == 0 {
			t.Fatal("the only replicas with the retirement were removed")
		}
		return strings.Contains(fewer.output.String(), "control 1-2 cannot take part")
	})
	r.fault("resume control 1")
	r.fault("resume control 2")
	r.fault("heal storage 6-8")
	eventually(t, "the removed stores gone", func() bool {
		r.untilDone("grow", "--replicas", "1", "--dir", r.dir)
		folders, _ := filepath.Glob(filepath.Join(r.dir, "control", "*"))
		return len(folders) == 1
	})
	if log := listed(t, 0, "actions", "--dir", r.dir); !strings.Contains(log, "washed away") {
		t.Errorf("the operator log is %s", log)
	}
	token := r.info().Token
	if levee(t, 0, "rekey", "control", "2", "--dir", r.dir); r.info().Token == token {
		t.Error("the token that the removed replica had is not replaced")
	}
}

func TestAReplicaThatStoppedForItsRemovalStartsWhenItIsAddedAgain(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 40), map[string]string{}, map[string]*command{}}
	levee(t, 0, "init", small, "--set", "deployment.replicas=3", "--dir", s.dir, "--start-in", "5s", "--hosts",
		s.list("a 0 control,radio,sensors,storage", "b 1 control,storage", "c 2 control", "d 3 storage"))
	s.start("a", "b", "c", "d")
	s.running = open(t, s.dir)
	s.awaitComplete()

	// Its supervisor misses the command, so it is the process that hears of its removal.
	supervisor, control := s.ups["c"].Process, running{T: t, dir: s.shares["c"]}.pid("control", 2)
	_ = supervisor.Signal(syscall.SIGSTOP)
	defer func() { _ = supervisor.Signal(syscall.SIGCONT) }()
	s.untilDone("grow", "--replicas", "2", "--dir", s.dir)
	eventually(t, "control 2 stopped", func() bool { return !alive(control) })
	_ = supervisor.Signal(syscall.SIGCONT)
	s.untilDone("grow", "--replicas", "3", "--dir", s.dir)
	info, err := deploy.ReadInfo(s.shares["c"])
	if err != nil || !slices.ContainsFunc(info.Processes, func(p deploy.ProcessInfo) bool { return alive(p.PID) }) {
		t.Errorf("c runs %+v (%v)", info, err)
	}
}
