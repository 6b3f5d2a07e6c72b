package cluster

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
)

// A control process with an empty disk can take hours to catch up. A resumed
// network waits for it only so long, if the shard has another replica.
const (
	// waitAfterReplica counts from when a replica on this machine is ready.
	waitAfterReplica = 3 * time.Second
	// waitForLoneReplica counts from the start, if the others are on other machines.
	waitForLoneReplica = 20 * time.Second
)

// startAll returns once the processes can answer. A resumed network goes on
// without one that fails, as it would had that died later, so that one bad
// disk cannot keep it down. It needs one of each role, but no standby or gateway.
func (c *Cluster) startAll(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	for _, m := range c.members() {
		group.Go(func() error {
			c.awaitPresent(ctx, m.who)
			m.mu.Lock()
			defer m.mu.Unlock()
			err := c.launch(ctx, m)
			if err != nil && ctx.Err() == nil {
				c.mourn(m, err)
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	began, firstReady := time.Now(), map[int]time.Time{}
	for {
		if err := c.checkSurvivors(); err != nil {
			return err
		}
		starting := c.startingMembers(firstReady)
		if !slices.ContainsFunc(starting, func(m *member) bool { return c.mustAwait(m, began, firstReady) }) {
			for _, m := range starting {
				c.notify("%s is still catching up; until it has, its shard's other replica answers", m.who)
			}
			return nil
		}
		select {
		case <-time.After(20 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *Cluster) toleratesFailure() bool { return c.resumed && !c.options.StopOnDeath }

// goesOnWithout reports whether a member is a standby or gateway of a network that has started before.
// Its failure must not end the replicas beside it, which are what it is there to stand in for.
func (c *Cluster) goesOnWithout(m *member) bool {
	return c.Directory().IsReserve(m.who) && (c.resumed || c.isPublished())
}

// checkSurvivors returns the failure, if any, that the start cannot do without.
func (c *Cluster) checkSurvivors() error {
	failures, survived := map[message.Role]error{}, map[message.Role]bool{}
	for _, m := range c.members() {
		if c.goesOnWithout(m) {
			continue
		}
		m.mu.Lock()
		if m.failure == nil {
			survived[m.who.Role] = true
		} else if failures[m.who.Role] == nil {
			failures[m.who.Role] = m.failure
		}
		m.mu.Unlock()
	}
	for _, role := range deploy.Roles {
		if failures[role] != nil && (!c.toleratesFailure() || !survived[role]) {
			return failures[role]
		}
	}
	return nil
}

// startingMembers returns those that have neither failed nor become ready, and
// notes when each shard first had a ready replica.
func (c *Cluster) startingMembers(firstReady map[int]time.Time) (starting []*member) {
	for _, m := range c.members() {
		switch ready, failed := m.state(); {
		case !ready && !failed:
			starting = append(starting, m)
		case ready && c.isReplica(m) && firstReady[c.shardOf(m)].IsZero():
			firstReady[c.shardOf(m)] = time.Now()
		}
	}
	return starting
}

func (m *member) state() (ready, failed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.child.running() && reached(m.child.ready), m.failure != nil
}

func (c *Cluster) isReplica(m *member) bool {
	return c.Directory().ListedRole(m.who) == message.Control
}

func (c *Cluster) shardOf(control *member) int { return c.Directory().Plan.Serves(control.who.Index) }

func (c *Cluster) mustAwait(m *member, began time.Time, firstReady map[int]time.Time) bool {
	if !c.resumed || m.who.Role != message.Control {
		return true
	}
	if at, covered := firstReady[c.shardOf(m)]; covered {
		return time.Since(at) < waitAfterReplica
	}
	return c.options.Host == "" || c.Directory().Plan.Replicas == 1 || time.Since(began) < waitForLoneReplica
}

// ConsoleURL returns the address of a control process of this machine, a ready one if there is any.
func (c *Cluster) ConsoleURL() (url string) {
	for _, m := range c.members() {
		if !c.isReplica(m) {
			continue
		}
		url = c.controlURLs()[m.who.Index]
		if ready, _ := m.state(); ready {
			break
		}
	}
	return url
}

// mourn notes that a member has stopped, or could not start, with no fault
// given to it. The caller holds m.mu.
func (c *Cluster) mourn(m *member, cause error) {
	if m.child != nil {
		m.child.expected.Store(true) // so that it is mourned once
	}
	m.failure = cause
	m.pid.Store(0)
	m.faults.Died()
	if c.options.StopOnDeath && c.goesOnWithout(m) {
		c.notify("%v; trying again in %v", cause, reviveEvery)
		time.AfterFunc(reviveEvery, func() { c.reviveIfFailed(m) })
		return
	}
	// Otherwise the cluster stops, and gives the cause then.
	if !c.options.StopOnDeath && (c.resumed || c.isPublished()) {
		c.notify("%v; 'levee fault restart %s' starts it again", cause, m.who)
	}
	select {
	case c.deaths <- cause:
	default:
	}
}

// reviveIfFailed starts a member again, unless something else has started or removed it since it failed.
func (c *Cluster) reviveIfFailed(m *member) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.failure != nil && c.ctx.Err() == nil && c.member(m.who) == m {
		c.settle(m, m.faults.Revive(c.ctx))
	}
}

// Deaths yields the first death of a process that no fault explains.
func (c *Cluster) Deaths() <-chan error { return c.deaths }

// addChecksums covers only the keys with which a process has started, since those are known to be whole.
func (c *Cluster) addChecksums() { c.Directory().AddChecksums(c.runningProcesses()) }

func (c *Cluster) runningProcesses() (running []message.Addr) {
	for _, m := range c.members() {
		if m.pid.Load() != 0 {
			running = append(running, m.who)
		}
	}
	return running
}
