package cluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"time"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
)

// launch starts a member that is not running. The caller holds m.mu.
func (c *Cluster) launch(ctx context.Context, m *member) error {
	m.child, m.failure = nil, nil
	err := c.launchOnce(ctx, m)
	if err != nil && c.grantRebuild(m) {
		err = c.launchOnce(ctx, m)
	}
	m.failure = err
	return err
}

// reviveEvery is how often a service's member may be restarted for any other death.
// One that dies again so soon is left to the service manager, which shows that it fails.
const reviveEvery = time.Minute

// grantRevival reports whether to restart a member that has died. One death should not cost a machine its other nodes.
func (c *Cluster) grantRevival(m *member, death error) bool {
	if !c.options.StopOnDeath || !c.isPublished() || time.Since(m.revived) < reviveEvery {
		return false
	}
	m.revived = time.Now()
	c.notify("%v; starting it again", death)
	return true
}

// lightSleeperSlack is how late the timers of a process that wakes often, and does little, may ring.
// Go's monitor thread polls every 20 µs after each wake-up, which took a quarter of a storage node's CPU.
const lightSleeperSlack = 500 * time.Microsecond

func (c *Cluster) launchOnce(ctx context.Context, m *member) (err error) {
	if err := cmp.Or(ctx.Err(), c.ctx.Err()); err != nil {
		return err
	}
	if err := c.Directory().CheckStore(m.who); err != nil {
		return err
	}
	cmd := exec.Command(c.options.Executable, "run", string(m.who.Role), strconv.Itoa(m.who.Index), "--dir", c.Directory().Path)
	cmd.Path = cmp.Or(c.runningProgram, cmd.Path)
	launch := Launch{OutputFails: c.outputFails(), Record: c.options.Record, Troubles: m.faults.Troubles()}
	launch.Upgrading = c.options.Succession != nil && c.options.Succession.Inherited && !c.isPublished()
	var manner scheduling
	if !deploy.InCenter(m.who.Role) { // the others work under one lock, and idle threads would only spin
		cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
		manner = scheduling{slack: lightSleeperSlack, patient: m.who.Role == message.Storage}
	}
	switch m.who.Role {
	case message.Storage:
		launch.Backhaul = c.scenario.Deployment.Backhaul.Links(c.Plan().Subregions())[m.who.Index]
	case message.Radio:
		if launch.Record && c.options.Host == "" {
			launch.Observer = new(keys.Authority)
			*launch.Observer, err = c.Directory().Authority()
		}
	case message.Control, message.Gateway:
		info, sc := c.Info(), c.scenario
		if launch.Sharing = c.sharing(); launch.Sharing > 0 {
			manner.slack = lightSleeperSlack
		}
		launch.Between = sc.Deployment.Sites.Between
		if c.options.Host != "" { // it may have moved here, with the webhook's secret
			c.api.assign(m.who, c.listensAt(m.who))
			if sc, err = ReadScenario(c.Directory()); err != nil {
				return err
			}
		} else if err := c.openPortsOnDisk(m.who); err != nil {
			return err
		}
		launch.Controls, launch.Gateways = c.controlURLs(), c.gatewayURLs()
		launch.CA, launch.API = info.CA, c.certificate()
		if launch.APIUnread, launch.OwnAPI = c.options.CertificateUnread, c.api.own; c.api.own != nil {
			launch.CA = c.api.own.CA
		}
		launch.Webhook, launch.WebhookOrder, launch.Muted = cmp.Or(c.options.Webhook, sc.Deployment.Webhook), c.webhookOrder, c.muted
		var listener *os.File
		if listener, err = c.api.take(m.who); err == nil {
			cmd.ExtraFiles = []*os.File{listener}
			defer func() { _ = listener.Close() }()
		}
	}
	if err == nil {
		m.child, err = spawn(cmd, c.Directory().FileOf(m.who, deploy.LogFile), launch, manner,
			func(notice string) { c.notify("%s %s", m.who, notice) }, func(gone *child) { c.exited(m, gone) })
	}
	if err == nil {
		m.pid.Store(int64(cmd.Process.Pid))
		err = m.child.awaitStart(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s did not start: %w", m.who, err)
	}
	return nil
}

// openPortsOnDisk goes by the plan on disk, as the process will. This supervisor may have yet to be told of it.
func (c *Cluster) openPortsOnDisk(who message.Addr) error {
	d, err := deploy.Open(c.Directory().Path)
	if err != nil {
		return err
	}
	return c.api.openFor(d.AsKnownTo(who).Layout)
}

// exited notes a death that the supervisor did not cause. It restarts a
// process that has stopped to rebuild its store or take up a new plan, or that grantRevival allows.
func (c *Cluster) exited(m *member, gone *child) {
	if gone.expected.Load() {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.child != gone || gone.expected.Load() || c.ctx.Err() != nil {
		return
	}
	err := fmt.Errorf("%s has stopped (%s)", m.who, gone.describeExit())
	if gone.exitReason.Removed {
		m.pid.Store(0)
		err = nil
	} else if gone.exitReason.Amended || c.grantRebuild(m) || c.grantRevival(m, err) {
		m.faults.Died()
		err = m.faults.Revive(c.ctx)
	}
	c.settle(m, err)
}

// settle publishes what has become of a member that had died, and mourns it if it is still down for a cause.
func (c *Cluster) settle(m *member, cause error) {
	if cause != nil && c.ctx.Err() == nil {
		c.mourn(m, cause)
	}
	if err := c.publish(); err != nil {
		c.notify("%v", err)
	}
}
