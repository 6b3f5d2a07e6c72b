//go:build linux

package carrier

import (
	"cmp"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
)

// Machine is one network namespace.
type Machine struct {
	// keeper is a process in it, which ends when its input is closed.
	keeper *exec.Cmd
	input  io.Closer
}

func newMachine() (_ *Machine, err error) {
	m := &Machine{keeper: exec.Command("cat")}
	m.keeper.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Setpgid: true}
	if m.input, err = m.keeper.StdinPipe(); err != nil {
		return nil, err
	}
	if err := m.keeper.Start(); err != nil {
		return nil, err
	}
	if err := m.ip("link set lo up"); err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

func (m *Machine) close() {
	_ = m.input.Close()
	_ = m.keeper.Wait()
}

// Command returns a program to be run on the machine. Signals to its process reach the program itself.
func (m *Machine) Command(program string, args ...string) *exec.Cmd {
	return exec.Command("nsenter", append([]string{"--net", "--target", strconv.Itoa(m.keeper.Process.Pid), program}, args...)...)
}

func (m *Machine) run(input, program string, args ...string) error {
	cmd := m.Command(program, args...)
	cmd.Stdin = strings.NewReader(input + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, input, err, out)
	}
	return nil
}

func (m *Machine) ip(format string, args ...any) error {
	return m.run(fmt.Sprintf(format, args...), "ip", "-batch", "-")
}

func (m *Machine) nft(rules string) error { return m.run(rules, "nft", "--file", "-") }

// cable joins a new device here to one there. Neither bundles TCP's
// packets, so that rules see each as it would be on a wire.
func (m *Machine) cable(device string, far *Machine, farDevice string) error {
	const up = "link set %s gso_max_segs 1 up"
	return cmp.Or(m.ip("link add %s type veth peer name %s netns %d", device, farDevice, far.keeper.Process.Pid), m.ip(up, device), far.ip(up, farDevice))
}
