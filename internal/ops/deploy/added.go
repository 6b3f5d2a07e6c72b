package deploy

import (
	"fmt"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

// seatAdded places the processes that an earlier layout lacks, as replan would, and moves no other.
func (d Directory) seatAdded(before Layout, state *revision.State, answers func(host string) bool) (*revision.Placement, error) {
	hosts, added := d.Hosts(), &revision.Placement{}
	// It works on a copy, in which a replica that comes back has lost its old seat.
	scratch := d.changes.get().With(revision.Placement{})
	for _, i := range d.Plan.ActiveControls() {
		if who := message.ControlAddr(i); !before.Has(who) {
			scratch.Seats[who.String()] = revision.Seat{Moves: scratch.Seats[who.String()].Moves}
		}
	}
	d.changes = newChanges(scratch)
	var radios []Move
	for _, role := range Roles {
		s := d.newSeating(role, hosts, answers)
		if role == message.Sensors {
			s.followRadios(radios)
		}
		if !s.fill() {
			return nil, fmt.Errorf("too few of the machines that may run %s answer, to keep its copies apart: add some with 'levee hosts apply'", role)
		}
		for i, h := range s.seats {
			who := message.Addr{Role: role, Index: i}
			if !d.Has(who) || before.Has(who) {
				continue
			}
			to := s.hosts[h]
			seat := revision.NewMove(state, who.Process(), to.Name, d.changes.line(to, false), d.freeOffset(to.Name, role)).Place
			*added = added.With(*seat)
			if HasPort(role) { // so that the next takes another
				d.changes.learn(*seat)
			}
			if role == message.Radio {
				radios = append(radios, Move{Who: who, To: to.Name})
			}
		}
	}
	return added, checkPorts(hosts, d.PortCounts(hosts))
}
