package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/serve/admit"
)

// asLevee makes the test binary, and so the processes it supervises, be levee.
const asLevee = "LEVEE_TEST_AS_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(asLevee) != "" {
		main()
	}
	// The spares of the tests' recovery keys stay out of the user's own folder.
	home, err := os.MkdirTemp("", "levee-test-")
	if err := errors.Join(err, os.Setenv("XDG_CONFIG_HOME", home)); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(home) }()
	m.Run()
}

const small = "testdata/small.yaml"

// command is a levee that a test started.
type command struct {
	*exec.Cmd
	output bytes.Buffer
	exited chan struct{}
}

func begin(t *testing.T, args ...string) *command {
	t.Helper()
	return beginBy(t, exec.Command, args...)
}

func beginBy(t *testing.T, prepare func(program string, args ...string) *exec.Cmd, args ...string) *command {
	t.Helper()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	c := &command{Cmd: prepare(self, args...), exited: make(chan struct{})}
	c.Env, c.Stdout, c.Stderr = append(os.Environ(), asLevee+"=1", "GOGC="), &c.output, &c.output // GOGC as on a levee
	if err := c.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = c.Wait()
		close(c.exited)
	}()
	t.Cleanup(func() {
		c.end(syscall.SIGTERM)
		if i := slices.Index(args, "--dir"); i > 0 && args[0] == "up" && c.ProcessState.Success() {
			requireAllListed(t, args[i+1])
		}
		if t.Failed() {
			t.Logf("levee %s:\n%s", strings.Join(args, " "), &c.output)
		}
	})
	return c
}

func (c *command) end(signal syscall.Signal) (status int) {
	_ = c.Process.Signal(signal)
	<-c.exited
	return c.ProcessState.ExitCode()
}

// levee runs a command to its end, and requires its exit status.
func levee(t *testing.T, status int, args ...string) string {
	t.Helper()
	c := begin(t, args...)
	if <-c.exited; c.ProcessState.ExitCode() != status {
		t.Fatalf("levee %s: %v, want status %d", strings.Join(args, " "), c.ProcessState, status)
	}
	return c.output.String()
}

// listed is levee for a command that prints a list. It asks again while the list says that it is not whole,
// as it rightly does for a moment after a control process has started or stalled.
func listed(t *testing.T, status int, args ...string) string {
	t.Helper()
	var c *command
	eventually(t, "a whole list", func() bool {
		c = begin(t, args...)
		<-c.exited
		return c.ProcessState.ExitCode() != 1 || !strings.Contains(c.output.String(), "the list lacks subregions")
	})
	if c.ProcessState.ExitCode() != status {
		t.Fatalf("levee %s: %v, want status %d", strings.Join(args, " "), c.ProcessState, status)
	}
	return c.output.String()
}

// eventually waits for a state. Its limit only keeps a broken test from hanging.
func eventually(t *testing.T, what string, reached func() bool) {
	t.Helper()
	eventuallyWithin(t, 2*time.Minute, what, reached)
}

func eventuallyWithin(t *testing.T, patience time.Duration, what string, reached func() bool) {
	t.Helper()
	for limit := time.Now().Add(patience); !reached(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatalf("never saw %s", what)
		}
	}
}

func awaitReady(t *testing.T, up *command, dir string) {
	t.Helper()
	eventually(t, "cluster.json", func() bool {
		select {
		case <-up.exited:
			t.Fatal("levee up ended")
		default:
		}
		info, err := deploy.ReadInfo(dir)
		return err == nil && alive(info.Processes[0].PID)
	})
}

// running is a cluster as its user sees it.
type running struct {
	*testing.T
	dir    string
	client *client.Client
}

func open(t *testing.T, dir string) running {
	t.Helper()
	c, err := client.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return running{t, dir, c}
}

func (r running) fault(words string) {
	r.Helper()
	levee(r.T, 0, append(strings.Fields("fault "+words), "--dir", r.dir)...)
}

func (r running) info() *deploy.Info {
	r.Helper()
	info, err := deploy.ReadInfo(r.dir)
	if err != nil {
		r.Fatal(err)
	}
	return info
}

func (r running) pid(role message.Role, index int) int {
	r.Helper()
	for _, p := range r.info().Processes {
		if p.Role == role && p.Index == index {
			return p.PID
		}
	}
	r.Fatalf("cluster.json lacks %s %d", role, index)
	return 0
}

// ask requires an answer. It asks again only if a server is short of CPU, and says to.
func (r running) ask(q api.Query) (answer *api.Answer) {
	r.Helper()
	var err error
	eventually(r.T, "a server with CPU for a query", func() bool {
		answer, err = r.client.Query(r.Context(), q)
		return err == nil || !strings.Contains(err.Error(), admit.ErrShort.Error())
	})
	if err != nil {
		r.Fatal(err)
	}
	return answer
}

func recent(subregions ...int) api.Query {
	return api.Query{Kind: "pressure", Subregions: subregions, Last: 6 * time.Second}
}

// awaitComplete waits until the latest readings of the subregions, or of all,
// are accounted for.
func (r running) awaitComplete(subregions ...int) (answer *api.Answer) {
	r.Helper()
	eventually(r.T, "a complete answer", func() bool {
		var err error
		answer, err = r.client.Query(r.Context(), recent(subregions...))
		return err == nil && answer.Label == api.Complete && answer.Subregions[0].Expected > 0
	})
	return answer
}

func (r running) requireUnavailable(subregion int) {
	r.Helper()
	if part := r.ask(recent(subregion)).Subregions[0]; part.Label != api.Unavailable {
		r.Fatalf("want subregion %d unavailable, got %+v", subregion, part)
	}
}

// requirePromisesKept ends a load and checks all that it recorded.
func requirePromisesKept(t *testing.T, load *command, dirs ...string) {
	t.Helper()
	if status := load.end(syscall.SIGINT); status != 0 {
		t.Fatalf("levee load ended with status %d", status)
	}
	requireAllListed(t, dirs...)
	var result struct {
		Answers            int
		BrokenPromises     int `json:"broken_promises"`
		MisbehaviourAlarms int `json:"misbehaviour_alarms"`
	}
	if err := json.Unmarshal([]byte(levee(t, 0, append([]string{"check", "--json"}, dirs...)...)), &result); err != nil {
		t.Fatal(err)
	}
	if result.Answers == 0 || result.BrokenPromises+result.MisbehaviourAlarms > 0 {
		t.Fatalf("levee check found %+v", result)
	}
}

// alive counts a zombie, which only waits to be reaped, as dead.
func alive(pid int) bool {
	stat, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	return pid != 0 && !errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) && !bytes.Contains(stat, []byte(") Z "))
}
