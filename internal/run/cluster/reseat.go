package cluster

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/radiosim"
)

// obeyPlacement stops the processes that have left, starts those that have come, restarts
// those with a new port, certificate or field, and tells the rest where their peers are.
// Storage and control processes take up a new plan by themselves, from the revisions.
func (c *Cluster) obeyPlacement(u deploy.Update, rekeyed []message.Addr) error {
	ctx, cancel := context.WithTimeout(c.ctx, deploy.StartTimeout)
	defer cancel()
	host, bound := c.options.Host, map[message.Addr]string{}
	for _, m := range c.members() {
		bound[m.who] = c.listensAt(m.who)
	}
	before := c.Directory()
	wasRemoved, d := before.Removed(host), before.After(u)
	if host == "" {
		if err := c.api.openFor(d.Layout); err != nil {
			return err
		}
	}
	c.dir.Store(d)
	var members []*member
	for _, m := range c.members() {
		if !d.Has(m.who) {
			c.dismiss(m)
			c.notify("%s has been removed", m.who)
		} else if to := d.HostOf(m.who); to != host {
			c.dismiss(m)
			c.notify("%s has moved to %s", m.who, to)
		}
	}
	added := 0
	for _, who := range d.On(host) {
		m := c.member(who)
		if m == nil && before.Has(who) {
			c.notify("%s has moved here", who)
		} else if m == nil {
			added++
		}
		members = append(members, cmp.Or(m, c.newMember(who)))
	}
	if added > 0 {
		c.notify("the network has grown: %d more processes run here", added)
	}
	c.running.Store(&members)
	failures := make([]error, len(members))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, m := range members {
		address, wasHere := bound[m.who]
		changed := address != c.listensAt(m.who) || slices.Contains(rekeyed, m.who) || hearsMore(m.who, before.Layout, d.Plan) ||
			d.Era() != before.Era() // a survivor that 0.4.0 let in has the lost network's addresses
		group.Go(func() error {
			failures[i] = c.reseat(ctx, m, wasHere, changed)
			return nil
		})
	}
	_ = group.Wait() // none fails
	for i, m := range members {
		if c.retryPort(ctx, m) {
			failures[i] = nil
		}
	}
	if d.Removed(host) && !wasRemoved {
		c.notify("%s is no longer in the network, and can be switched off", host)
	}
	return errors.Join(failures...)
}

// retryPort starts a process that found its port taken, since the one that had it may have moved. It reports whether that has helped.
func (c *Cluster) retryPort(ctx context.Context, m *member) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	// A radio tells of it only in words.
	if m.child.running() || m.failure == nil || !strings.Contains(m.failure.Error(), syscall.EADDRINUSE.Error()) {
		return false
	}
	err := m.faults.Revive(ctx)
	if err != nil {
		c.mourn(m, err)
	}
	return err == nil
}

// hearsMore reports whether a process is a radio with more stations in range under the next plan.
func hearsMore(who message.Addr, before deploy.Layout, next *roster.Plan) bool {
	nearEnd := func() bool { return before.Served(who).Last+radiosim.RadioReach(next) >= before.Plan.Subregions()-1 }
	return who.Role == message.Radio && (next.Spares > before.Plan.Spares || next.Subregions() > before.Plan.Subregions() && nearEnd())
}

// dismiss stops a process for good. The truth log is not told, since its fault would never end.
func (c *Cluster) dismiss(m *member) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.child.running() {
		m.child.stop()
	}
	m.pid.Store(0)
}

func (c *Cluster) reseat(ctx context.Context, m *member, wasHere, changed bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case !wasHere:
		if c.truth != nil {
			m.faults.Truth = c.truth
		}
		m.faults.Reset()
	case m.child != nil && !m.child.running() && m.child.exitReason.Removed: // and it has been added again
		m.faults.Reset()
	case !m.child.running() && (!changed || m.failure == nil):
		return nil // it reads the new share when it is next started
	case !m.child.running(): // it may have failed for want of these keys
	case !changed:
		m.child.tell(order{Troubles: m.faults.Troubles(), Placement: new(c.Directory().Changes())})
		return nil
	case m.who.Role == message.Sensors && !m.faults.Paused() && m.give(ctx, order{Grown: true, Placement: new(c.Directory().Changes())}) == nil:
		return nil // so the sensors that it has keep their readings
	default:
		m.child.stop()
		m.faults.Died()
	}
	err := m.faults.Revive(ctx)
	if err != nil {
		c.mourn(m, err)
	}
	return err
}
