package cluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/keys"
	"example.com/levee/internal/link"
	"example.com/levee/internal/peer"
)

// startAll returns once every process is ready. A resumed network goes on
// without one that fails, as it would had that died later, so that one bad
// disk cannot keep it down. It needs one of each role.
func (c *Cluster) startAll(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	children, failures := make([]*child, len(c.members)), make([]error, len(c.members))
	for i, m := range c.members {
		group.Go(func() error {
			m.mu.Lock()
			defer m.mu.Unlock()
			failures[i] = c.launch(ctx, m)
			if children[i] = m.child; m.child == nil || !c.resumed {
				return failures[i]
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	running := map[peer.Role]bool{}
	for i, m := range c.members {
		if failures[i] == nil {
			if err := children[i].await(ctx, children[i].ready); err != nil {
				failures[i] = fmt.Errorf("%s did not become ready: %w", m.who, err)
			}
		}
		running[m.who.Role] = running[m.who.Role] || failures[i] == nil
	}
	for i, m := range c.members {
		if failures[i] != nil && (!c.resumed || !running[m.who.Role]) {
			return failures[i]
		}
	}
	return ctx.Err()
}

// launch starts a member that is not running. The caller holds m.mu.
func (c *Cluster) launch(ctx context.Context, m *member) (err error) {
	if err := cmp.Or(ctx.Err(), c.ctx.Err()); err != nil {
		return err
	}
	cmd := exec.Command(c.options.Executable, "run", string(m.who.Role), strconv.Itoa(m.who.Index), "--dir", c.dir.Path)
	launch := Launch{Record: c.options.Record, Troubles: m.faults.Troubles()}
	if m.who.Role != peer.Control { // the others work under one lock, and idle threads would only spin
		cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	}
	switch m.who.Role {
	case peer.Storage:
		backhaul := c.scenario.Deployment.Backhaul
		launch.Backhaul = link.Conditions{RoundTrip: backhaul.RoundTrip, BitsPerSecond: backhaul.Mbits * 1e6}
	case peer.Radio:
		if launch.Record && c.options.Host == "" {
			launch.Observer = new(keys.Authority)
			err = readJSON(c.dir.file(authorityFile), launch.Observer)
		}
	case peer.Control:
		launch.Controls, launch.CA, launch.API = c.info.Control, c.info.CA, c.api.identity
		launch.Webhook = cmp.Or(c.options.Webhook, c.scenario.Deployment.Webhook)
		var listener *os.File
		if listener, err = c.api.take(m.who.Index); err == nil {
			cmd.ExtraFiles = []*os.File{listener}
			defer func() { _ = listener.Close() }()
		}
	}
	if err != nil {
		return err
	}
	child, err := spawn(cmd, c.dir.fileOf(m.who, logFile), launch, func(gone *child) { c.exited(m, gone) })
	if err != nil {
		return fmt.Errorf("starting %s: %w", m.who, err)
	}
	m.child = child
	m.pid.Store(int64(cmd.Process.Pid))
	if err := child.await(ctx, child.started); err != nil {
		return fmt.Errorf("%s did not start: %w", m.who, err)
	}
	return nil
}

// exited notes a death that the supervisor did not cause. It restarts nothing.
func (c *Cluster) exited(m *member, gone *child) {
	if gone.expected.Load() {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.child != gone || c.ctx.Err() != nil {
		return
	}
	m.pid.Store(0)
	m.faults.Died()
	c.notify("%s has stopped (%s); 'levee fault restart %[1]s' starts it again", m.who, gone.epitaph())
	if c.options.Died != nil && c.isPublished() {
		c.options.Died(fmt.Errorf("%s has stopped", m.who))
	}
	if err := c.publish(); err != nil {
		c.notify("%v", err)
	}
}
