package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// onTerminal runs a command at a terminal on which a line has been typed.
func onTerminal(t *testing.T, typed string, args ...string) (status int, said string) {
	t.Helper()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	must(err)
	defer keyboard.Close()
	must(unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	must(err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	must(err)
	defer terminal.Close()
	_, err = fmt.Fprintln(keyboard, typed)
	must(err)
	c := beginBy(t, func(program string, args ...string) *exec.Cmd {
		cmd := exec.Command(program, args...)
		cmd.Stdin = terminal
		return cmd
	}, args...)
	<-c.exited
	return c.ProcessState.ExitCode(), c.output.String()
}

func TestACopyForPracticePostsNothingAndIsImportedNowhere(t *testing.T) {
	t.Parallel()
	var posts atomic.Int64
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { posts.Add(1) }))
	defer receiver.Close()
	supervisor, r := up(t, t.TempDir(), small, "--webhook", receiver.URL)
	r.awaitComplete()
	saved := backUp(t, r.dir)
	supervisor.end(syscall.SIGTERM)

	dirs := map[string]string{}
	for typed, want := range map[string]string{"y": "posts no alarms", "n": "posts its alarms to the network's webhook", "": "nothing was restored"} {
		dirs[typed] = filepath.Join(t.TempDir(), "restored")
		if status, said := onTerminal(t, typed, "restore", saved, "--dir", dirs[typed]); (status == 0) != (typed != "") || !strings.Contains(said, want) {
			t.Fatalf("answered %q, it exits with %d and says: %s", typed, status, said)
		}
	}
	if said := levee(t, 0, "restore", saved, "--practice", "--dir", t.TempDir()); !strings.Contains(said, "posts no alarms") {
		t.Errorf("in a script it says: %s", said)
	}

	before := posts.Load()
	supervisor, r = up(t, dirs["y"], "--webhook", receiver.URL)
	r.awaitComplete()
	if said := levee(t, 0, "restore", backUp(t, r.dir), "--dir", t.TempDir()); !strings.Contains(said, "posts no alarms") {
		t.Errorf("of the copy's own backup it says: %s", said)
	}
	r.fault("kill storage 1")
	eventually(t, "an alarm", func() bool { return strings.Contains(listed(t, 0, "alarms", "--dir", r.dir), "node-down") })
	r.fault("restart storage 1")
	r.answerSince()
	if supervisor.end(syscall.SIGTERM); posts.Load() != before {
		t.Errorf("the copy has posted %d times", posts.Load()-before)
	}

	_, r = up(t, dirs["n"])
	r.awaitComplete()
	if said := levee(t, 1, "import", salvaged(t, filepath.Join(dirs["y"], "storage/1/data")), "--dir", r.dir); !strings.Contains(said, "practice") {
		t.Errorf("given the copy's store, it says: %s", said)
	}
	r.fault("kill storage 1")
	eventually(t, "a post from the real restore", func() bool { return posts.Load() > before })
}
