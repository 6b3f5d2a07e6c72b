package main

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/levee/internal/platform/files"
)

const serviceUser = 65534

// asService makes a network for another user than root, and returns a way to give commands as that user.
func asService(t *testing.T) (dir string, begin func(args ...string) *command) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as two users")
	}
	home := t.TempDir()
	dir, program := filepath.Join(home, "net"), filepath.Join(home, "levee")
	first, _ := up(t, dir, small)
	first.end(syscall.SIGTERM)
	self, err := os.Executable()
	if err := errors.Join(err, os.Chmod(filepath.Dir(home), 0o755), exec.Command("cp", self, program).Run(),
		exec.Command("chown", "-R", strconv.Itoa(serviceUser), home).Run()); err != nil {
		t.Fatal(err)
	}
	return dir, func(args ...string) *command {
		return beginBy(t, func(_ string, args ...string) *exec.Cmd {
			c := exec.Command(program, args...)
			c.Dir, c.SysProcAttr = home, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: serviceUser, Gid: serviceUser}}
			return c
		}, append(args, "--dir", dir)...)
	}
}

func TestACommandThatIsGivenAsRootLeavesTheNetworkToItsUser(t *testing.T) {
	t.Parallel()
	dir, begin := asService(t)
	service := begin("up", "--stop-on-death", "--listen", "127.0.0.1:0")
	awaitReady(t, service, dir)
	r := open(t, dir)
	r.awaitComplete()
	saved := backUp(t, dir)
	r.untilDone("grow", "--spares", "6", "--dir", dir)
	levee(t, 0, "rekey", "storage", "1", "--dir", dir)
	levee(t, 0, "load", "--for", "1s", "--rate", "5", "--dir", dir)
	if status := service.end(syscall.SIGTERM); status != 0 {
		t.Errorf("the service has ended with status %d", status)
	}
	if said := levee(t, 1, "up", "--dir", dir, "--listen", "127.0.0.1:0", "--for", "1s"); !strings.Contains(said, "sudo -u") {
		t.Errorf("to root, 'levee up' says: %s", said)
	}
	requireServiceOwns(t, dir)
	restored := t.TempDir()
	if err := os.Chown(restored, serviceUser, serviceUser); err != nil {
		t.Fatal(err)
	}
	levee(t, 0, "restore", saved, "--dir", restored)
	requireServiceOwns(t, restored)
}

func requireServiceOwns(t *testing.T, dir string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if user, _ := files.Owner(path); user != serviceUser {
			t.Errorf("%s belongs to user %d", path, user)
		}
		return nil
	})
}

func TestAProgramThatMayNotOpenThePortFailsItsTrial(t *testing.T) {
	t.Parallel()
	if first, _ := os.ReadFile("/proc/sys/net/ipv4/ip_unprivileged_port_start"); string(first) == "0\n" {
		t.Skip("any user may open any port here")
	}
	_, begin := asService(t)
	for port, status := range map[string]int{"1": 1, "0": 0} {
		trial := begin("--trial=levee-format-2", "up", "--listen", "127.0.0.1:"+port)
		if <-trial.exited; trial.ProcessState.ExitCode() != status {
			t.Errorf("with port %s: %v", port, trial.ProcessState)
		}
	}
}
