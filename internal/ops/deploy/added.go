package deploy

import (
	"context"
	"fmt"
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// seatAdded places the processes that an earlier layout lacks, as replan would, and moves no other.
func (d Directory) seatAdded(before Layout, state *revision.State, answers func(host string) bool) (*revision.Placement, error) {
	hosts, added := d.Hosts(), &revision.Placement{}
	// It works on a copy, in which a replica that comes back has lost its old seat.
	scratch := d.changes.get().With(revision.Placement{})
	for _, who := range d.Center() {
		if !before.Has(who) {
			scratch.Seats[who.String()] = revision.Seat{Moves: scratch.Seats[who.String()].Moves}
		}
	}
	d.changes = newChanges(scratch)
	seat := func(who message.Addr, to Host) {
		seat := revision.NewMove(state, who.Process(), to.Name, d.changes.line(to, false), d.freeOffset(to.Name, who.Role)).Place
		*added = added.With(*seat)
		if HasPort(who.Role) { // so that the next takes another
			d.changes.learn(*seat)
		}
	}
	var radios []Move
	for _, role := range []message.Role{message.Radio, message.Sensors, message.Storage} {
		s := d.newSeating(role, hosts, answers)
		if role == message.Sensors {
			s.followRadios(radios)
		}
		if !s.fill() {
			return nil, fmt.Errorf("too few of the machines that may run %s answer, to keep its copies apart: %s", role, addAdvice)
		}
		for i := before.Count(role); i < len(s.seats); i++ {
			who, to := message.Addr{Role: role, Index: i}, s.hosts[s.seats[i]]
			seat(who, to)
			if role == message.Radio {
				radios = append(radios, Move{Who: who, To: to.Name})
			}
		}
	}
	c := d.presentCenter(hosts, answers)
	c.adding = true
	if err := c.fill(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, addAdvice)
	}
	if err := c.check(); err != nil {
		return nil, fmt.Errorf("%w. To change the machines, use 'levee hosts apply'", err)
	}
	for _, who := range d.Center() {
		if !before.Has(who) {
			seat(who, c.seats[who])
		}
	}
	return added, checkPorts(hosts, d.PortCounts(hosts))
}

const addAdvice = "add some with 'levee hosts apply'"

// checkAdded reports an added process that has no machine fit for it, or two processes at one port. Changes of the plan take turns and changes of the
// machines do not, so each may have chosen seats without knowing of the other. Both publish before they check, so one finds it.
func (d *Directory) checkAdded(stays func(host string) bool) error {
	origin := d.origin()
	for _, role := range Roles {
		for i := range d.Count(role) {
			who := message.Addr{Role: role, Index: i}
			if !d.Has(who) || origin.Has(who) {
				continue
			}
			host := d.HostOf(who)
			beside := func(j int) bool { return d.HostOf(message.Addr{Role: role, Index: j}) == host }
			if d.Removed(host) || !stays(host) || d.ListedRole(who) != Standby && slices.ContainsFunc(d.apartFrom(who), beside) {
				return fmt.Errorf("%s cannot stay on %s: %s, %w", who, host, raceAdvice, ErrUnfinished)
			}
		}
	}
	return d.checkPortsApart()
}

const raceAdvice = "another operator may have changed the network meanwhile. " +
	"Keep every machine running until 'levee hosts apply' with the present list has succeeded. If this was another command"

func (d *Directory) checkPortsApart() error {
	if who, other, found := d.portClash(); found {
		return fmt.Errorf("%s and %s have the same port on %s: %s, %w", who, other, d.HostOf(who), raceAdvice, ErrUnfinished)
	}
	return nil
}

// partPorts gives another port on the same machine to each process that shares one. Its store stays where it is.
func (c *HostChange) partPorts(r *Root) error {
	for {
		who, _, found := r.portClash()
		if !found {
			return nil
		}
		host := r.HostOf(who)
		if err := c.signMoves(r, []Move{{Who: who, From: host, To: host}}); err != nil {
			return err
		}
		c.restarted = append(c.restarted, r.On(host)...)
	}
}

// checkSeats is checkAdded, once the root has learnt what the network knows.
func (c *HostChange) checkSeats(ctx context.Context, stays func(host string) bool) error {
	w, err := c.revise(func(r *Root) error { return c.Publish(ctx, r) })
	if err != nil || !w.Spread() {
		return err
	}
	return w.checkAdded(stays)
}
