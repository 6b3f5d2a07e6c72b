package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// A cluster is one drill's network. Its directory is home/cluster, and each machine's is beside that.
type cluster struct {
	program, home string
	// running has each `levee up`, by its directory.
	running map[string]*exec.Cmd
	// ports has each machine's first, and nextPort is for the next machine.
	ports    map[string]int
	nextPort int
	// guestToken is nil until the drill has added it.
	guestToken atomic.Pointer[string]
	thiefToken string
}

// Each cluster has portsEach ports, all below those that the kernel hands out. Otherwise
// any connection on the machine could take that of a control process while it is dead.
const lowestPort, highestPort, portsEach = 10000, 32767, 250

func newCluster(program, home string, firstPort int) *cluster {
	return &cluster{program: program, home: home, running: map[string]*exec.Cmd{}, ports: map[string]int{}, nextPort: firstPort}
}

func (c *cluster) dir() string      { return filepath.Join(c.home, "cluster") }
func (c *cluster) scenario() string { return filepath.Join(c.home, "scenario.yaml") }

func (c *cluster) do(ctx context.Context, command []string) error {
	backup, alone := filepath.Join(c.home, "backup"), []string{"--record", "--listen", fmt.Sprint("127.0.0.1:", c.nextPort)}
	switch command[0] {
	case "end":
		return nil
	case "up":
		return errors.Join(c.start(c.dir(), append(alone, c.scenario())...), c.await(ctx))
	case "machines":
		return c.moveTo(ctx, command[1:])
	case "lose":
		return c.end(filepath.Join(c.home, command[1]), syscall.SIGKILL)
	case "guest":
		token, err := c.addToken(ctx, "guest")
		c.guestToken.Store(&token)
		return err
	case "thief":
		return c.asThief(ctx, command[1:])
	case "acknowledge":
		var list struct{ Alarms []alarm }
		out, err := c.command(ctx, "alarms", "--open", "--json").Output()
		if err := errors.Join(err, json.Unmarshal(out, &list)); err != nil || len(list.Alarms) == 0 {
			return errors.Join(err, errors.New("no open alarm was listed"))
		}
		return c.levee(ctx, "alarms", "ack", list.Alarms[0].ID, "--comment", command[1])
	case "ready":
		return c.awaitControls(ctx)
	case "backup":
		return c.levee(ctx, "backup", backup)
	case "restore":
		return errors.Join(c.stop(), os.Rename(c.dir(), filepath.Join(c.home, "lost")), c.levee(ctx, "restore", backup), c.start(c.dir(), alone...), c.await(ctx))
	}
	return c.levee(ctx, command...)
}

// awaitControls waits for as long as a change of the plan itself does.
func (c *cluster) awaitControls(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 90*time.Second)
	defer cancel()
	type control struct{ State string }
	for sleep(ctx, 250*time.Millisecond) {
		var status struct{ Controls []control }
		out, _ := c.command(ctx, "status", "--json").Output() // its exit status tells of storage too
		if json.Unmarshal(out, &status) == nil && len(status.Controls) > 0 && !slices.ContainsFunc(status.Controls, func(c control) bool { return c.State != "up" }) {
			return nil
		}
	}
	return errors.New("a control process did not get ready")
}

func (c *cluster) addToken(ctx context.Context, name string, flags ...string) (string, error) {
	var added struct{ Token string }
	out, err := c.command(ctx, append([]string{"tokens", "add", name, "--json"}, flags...)...).Output()
	err = errors.Join(err, json.Unmarshal(out, &added))
	return added.Token, err
}

// asThief adds the thief's token or, given a control process and a sensor, has that process retire the sensor with it.
func (c *cluster) asThief(ctx context.Context, args []string) (err error) {
	if len(args) == 0 {
		c.thiefToken, err = c.addToken(ctx, "thief", "--role", "operator")
		return err
	}
	a, err := readAccess(c.dir())
	if err != nil {
		return err
	}
	control, _ := strconv.Atoi(args[0])
	retire := exec.CommandContext(ctx, c.program, "sensors", "retire", args[1], "--server", a.url(control))
	retire.Env = append(os.Environ(), "LEVEE_TOKEN="+c.thiefToken)
	if out, err := retire.CombinedOutput(); err != nil {
		return fmt.Errorf("retiring as the thief: %w: %s", err, out)
	}
	return nil
}

func (c *cluster) command(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, c.program, slices.Concat(args, []string{"--dir", c.dir()})...)
}

func (c *cluster) levee(ctx context.Context, args ...string) error {
	if out, err := c.command(ctx, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("levee %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return nil
}

// moveTo puts the network on some machines, all on loopback.
func (c *cluster) moveTo(ctx context.Context, machines []string) error {
	var list []byte
	var added []string
	for _, machine := range machines {
		name, roles, _ := strings.Cut(machine, "=")
		if c.ports[name] == 0 {
			c.ports[name], c.nextPort, added = c.nextPort, c.nextPort+20, append(added, name)
		}
		list = fmt.Appendf(list, "%s 127.0.0.1:%d %s\n", name, c.ports[name], roles)
	}
	file := filepath.Join(c.home, "hosts.txt")
	err := os.WriteFile(file, list, 0o600)
	if len(c.running) == 0 {
		err = errors.Join(err, c.levee(ctx, "init", c.scenario(), "--hosts", file, "--record", "--start-in", "5s"))
	} else {
		_ = c.levee(ctx, "hosts", "apply", file) // this writes the new machines' shares, and fails until they run
	}
	for _, name := range added {
		share := filepath.Join(c.home, name)
		err = errors.Join(err, os.CopyFS(share, os.DirFS(filepath.Join(c.dir(), "hosts", name))), c.start(share, "--host", name))
	}
	if err != nil {
		return err
	}
	return errors.Join(c.await(ctx), c.levee(ctx, "hosts", "apply", file))
}

func (c *cluster) start(dir string, args ...string) error {
	log, err := os.OpenFile(dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	up := exec.Command(c.program, append([]string{"up", "--dir", dir}, args...)...)
	up.Stdout, up.Stderr = log, log
	if err := up.Start(); err != nil {
		return err
	}
	c.running[dir] = up
	return nil
}

// await returns once all that has been started is ready.
func (c *cluster) await(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for dir := range c.running {
		for _, err := readAccess(dir); err != nil; _, err = readAccess(dir) {
			if !sleep(ctx, 100*time.Millisecond) {
				return fmt.Errorf("levee up did not get ready: see %s.log", dir)
			}
		}
	}
	return nil
}

func (c *cluster) end(dir string, signal syscall.Signal) error {
	up := c.running[dir]
	delete(c.running, dir)
	err := up.Process.Signal(signal)
	if exit := up.Wait(); exit != nil && signal != syscall.SIGKILL {
		return fmt.Errorf("levee up in %s: %w", dir, exit)
	}
	return err
}

func (c *cluster) stop() (err error) {
	for _, dir := range slices.Sorted(maps.Keys(c.running)) {
		err = errors.Join(err, c.end(dir, syscall.SIGTERM))
	}
	return err
}
