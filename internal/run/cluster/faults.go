package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/fault"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// faultTimeout bounds the wait for a process to start or to obey.
const faultTimeout = time.Minute

func wallClock() roster.Time { return roster.TimeOf(time.Now()) }

func (c *Cluster) newMember(who message.Addr) *member {
	m := &member{who: who}
	m.faults = fault.Process{Who: who, Serves: c.Directory().Served(who), Machine: machine{c, m}, Now: wallClock}
	if c.Directory().Spread() {
		m.faults.Seat = func() int {
			return c.Directory().Changes().Seats[who.String()].Moves + 1
		}
	}
	return m
}

// checkFault reports why a fault makes no sense in this cluster.
func checkFault(l deploy.Layout, f scenario.Fault) error {
	if f.What == scenario.Rekey || f.What == scenario.Move {
		return fmt.Errorf("only the simulator takes %s as a fault: on real processes, use 'levee rekey' or 'levee hosts apply'", f.What)
	}
	return f.CheckAmong(l.Plan, l.Count(f.Who.Role))
}

// CheckCommand reports why a fault cannot be given from the command line.
func CheckCommand(l deploy.Layout, f scenario.Fault) error {
	if f.IsOrder() {
		return fmt.Errorf("%s is an operator's order, not a fault: use 'levee sensors %[1]s'", f.What)
	}
	return checkFault(l, f)
}

// struckBy returns the processes that a fault is given to, unless it strikes the whole cluster.
func struckBy(l deploy.Layout, f scenario.Fault) (runners []message.Addr) {
	if f.Who.Role == scenario.Site {
		return scenario.AtSite(l.Plan, f.Who.Index)
	}
	if !f.Who.InField() {
		for _, one := range f.Each() {
			runners = append(runners, one.Who.Process())
		}
		return runners
	}
	for _, id := range f.Victims(l.Plan) {
		runners = append(runners, l.RunnerOf(id))
	}
	return slices.Compact(runners)
}

// Apply does a fault to this machine's processes or sensors, and returns once
// it has taken effect.
func (c *Cluster) Apply(f scenario.Fault) error {
	if err := CheckCommand(c.Directory().Layout, f); err != nil {
		return err
	}
	if f.Who.InField() && f.Who.More > 0 { // the field takes one subregion's at a time, as from a scenario
		var err error
		for _, one := range f.Each() {
			err = errors.Join(err, c.Apply(one))
		}
		return err
	}
	targets, err := c.targets(f)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, faultTimeout)
	defer cancel()
	var group errgroup.Group
	for _, m := range targets {
		group.Go(func() error {
			m.mu.Lock()
			defer m.mu.Unlock()
			if f.Who.InField() {
				return c.strikeSensors(ctx, m, f)
			}
			return m.faults.Suffer(ctx, f)
		})
	}
	err = errors.Join(group.Wait(), c.publish())
	if err == nil {
		c.notify("%s", f)
	}
	return err
}

func (c *Cluster) targets(f scenario.Fault) (targets []*member, err error) {
	if f.Who.Role == scenario.Cluster {
		return c.members(), nil
	}
	for _, who := range struckBy(c.Directory().Layout, f) {
		if m := c.member(who); m != nil {
			targets = append(targets, m)
		} else {
			err = fmt.Errorf("%s runs on %s: give the command there", f.Who, c.Directory().HostOf(who))
		}
	}
	if f.Who.Role == scenario.Site && targets != nil { // each of its machines does its own part
		return targets, nil
	}
	return targets, err
}

// recordStart gives the members the truth log, and ends whatever faults the
// last run left open on this machine.
func (c *Cluster) recordStart() {
	if c.options.Host == "" {
		c.truth.Record(truth.Event{Event: truth.Repair, Who: truth.Cluster, At: wallClock().Stamp()})
	}
	for _, m := range c.members() {
		m.faults.Truth = c.truth
		if c.options.Host != "" {
			m.faults.Reset()
		}
	}
}
