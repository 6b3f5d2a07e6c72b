package deploy

import (
	"fmt"
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Move takes a process from one machine to another.
type Move struct {
	Who      message.Addr
	From, To string
}

func (m Move) String() string { return fmt.Sprintf("%s from %s to %s", m.Who, m.From, m.To) }

// replan returns the moves that put every process on one of the wanted machines,
// and that even out their storage and control processes. It gives nothing to a
// machine that does not answer, and takes nothing from one that is still wanted.
func (p Placement) replan(wanted []Host, answers func(host string) bool) (moves []Move, _ error) {
	// Storage moves last: a node is up only once its radio runs, and only a control process can tell that it is.
	for _, role := range []message.Role{message.Radio, message.Sensors, message.Control, message.Storage} {
		if role == message.Control {
			ofCenter, err := p.replanCenter(wanted, answers)
			if err != nil {
				return nil, err
			}
			moves = append(moves, ofCenter...)
			continue
		}
		s := p.newSeating(role, wanted, answers)
		if role == message.Sensors {
			s.followRadios(moves)
		}
		if !s.fill() && (role != message.Storage || !s.reseat()) {
			return nil, fmt.Errorf("too few of the machines that may run %s answer, to keep its copies apart", role)
		}
		for role == message.Storage && s.even() { // to move the others costs readings
			continue
		}
		for i, h := range s.seats {
			if who := (message.Addr{Role: role, Index: i}); s.hosts[h].Name != p.HostOf(who) {
				moves = append(moves, Move{who, p.HostOf(who), s.hosts[h].Name})
			}
		}
	}
	return moves, nil
}

// replanCenter is replan for replicas, standbys and gateways.
func (p Placement) replanCenter(wanted []Host, answers func(host string) bool) (moves []Move, _ error) {
	c := p.presentCenter(wanted, answers)
	c.liftCrowded()
	if err := c.fill(); err != nil {
		return nil, err
	}
	c.improve()
	for _, who := range p.Center() {
		if to := c.seats[who].Name; to != p.HostOf(who) {
			moves = append(moves, Move{who, p.HostOf(who), to})
		}
	}
	return moves, c.check()
}

// apartFrom returns the processes that have copies of this one's data, and so must not share its machine. For a standby they are the replicas.
func (l Layout) apartFrom(who message.Addr) (indexes []int) {
	switch who.Role {
	case message.Storage:
		indexes = slices.Collect(l.Plan.Widen(l.Served(who), roster.StorageReach).All)
	case message.Control:
		indexes = slices.Clone(l.Plan.ReplicasOf(l.Plan.Serves(who.Index)))
	}
	return slices.DeleteFunc(indexes, func(i int) bool { return i == who.Index })
}

// replanAnew is replan, but gives the storage nodes the machines that `levee init` would give them.
func (p Placement) replanAnew(wanted []Host, answers func(host string) bool) ([]Move, error) {
	moves, err := p.replan(wanted, answers)
	hosts := machinesFor(message.Storage, wanted)
	if err != nil || len(hosts) < 2*crewSize || p.Plan.Shards() == 1 { // then all machines are one crew, in any order
		return moves, err
	}
	if i := slices.IndexFunc(hosts, func(h Host) bool { return !answers(h.Name) }); i >= 0 {
		return nil, fmt.Errorf("storage nodes are placed anew only while all their machines answer. Once %s does, or is off the list, %w", hosts[i].Name, ErrUnfinished)
	}
	moves = slices.DeleteFunc(moves, func(m Move) bool { return m.Who.Role == message.Storage })
	for node := range p.Plan.Subregions() {
		who := message.StorageAddr(node)
		if to := hosts[storageMachine(p.Plan, len(hosts), node)].Name; to != p.HostOf(who) {
			moves = append(moves, Move{who, p.HostOf(who), to})
		}
	}
	return moves, nil
}
