package deploy

import (
	"fmt"
	"slices"

	"example.com/levee/internal/proto/message"
)

// Roles lists the kinds of process in the order in which they start. Sensors
// come early: they keep their readings for a late storage node, but a late
// sensor leaves a slot silent.
var Roles = []message.Role{message.Radio, message.Sensors, message.Storage, message.Control, message.Gateway}

// countedRoles are those of which every list must have machines. A share knows how many each has.
var countedRoles = []message.Role{message.Radio, message.Sensors, message.Storage, message.Control}

// Placement says which machine runs each process, and on which port. The field's first placement is computed,
// like Layout, so that no share lists the whole network. The control center's is listed, as are all changes.
type Placement struct {
	Layout
	// hosts has the machines that may take each role. It is empty if one
	// machine runs everything.
	hosts   map[message.Role][]Host
	first   firstPlacement
	changes *changes
}

func hostsByRole(hosts []Host) map[message.Role][]Host {
	byRole := map[message.Role][]Host{}
	for _, role := range countedRoles {
		for _, h := range hosts {
			if h.takes(role) {
				byRole[role] = append(byRole[role], h)
			}
		}
	}
	return byRole
}

// someHostsByRole is hostsByRole for a list that leaves machines out.
func someHostsByRole(hosts []Host, counts map[message.Role]int) (map[message.Role][]Host, error) {
	byRole := map[message.Role][]Host{}
	for _, role := range countedRoles {
		if counts[role] < 1 || counts[role] > MaxHosts {
			return nil, fmt.Errorf("%d machines may run %s", counts[role], role)
		}
		byRole[role] = slices.Repeat([]Host{{Name: "another machine"}}, counts[role])
	}
	for _, h := range hosts {
		for role, place := range h.Places {
			if place < 0 || place >= len(byRole[role]) {
				return nil, fmt.Errorf("%s has no place %d among the machines for %s", h.Name, place, role)
			}
			byRole[role][place] = h
		}
	}
	return byRole, nil
}

// checkRoles reports why the machines cannot keep copies apart.
func (l Layout) checkRoles(hosts map[message.Role][]Host) error {
	needed := map[message.Role]int{message.Storage: min(3, l.Plan.Subregions()), message.Control: l.Plan.Replicas}
	why := map[message.Role]string{
		message.Storage: ", to keep each primary apart from its candidate backups",
		message.Control: ", to keep each shard's replicas apart",
	}
	for _, role := range countedRoles {
		if have, need := len(hosts[role]), max(1, needed[role]); have < need {
			return fmt.Errorf("%d machines may run %s; it takes at least %d%s", have, role, need, why[role])
		}
	}
	return nil
}

// locate returns a process's machine, and its port there, counted from the first.
func (p Placement) locate(who message.Addr) (Host, int) {
	if seat, moved := p.changes.seat(who); moved {
		return p.changes.present(Host{Name: seat.Machine}), seat.Offset
	}
	if who.Index >= p.origin().Count(who.Role) {
		return Host{}, 0 // it has yet to be seated
	}
	h, rank := p.origin().firstPlace(who)
	return p.changes.present(h), p.portsBefore(who.Role) + rank
}

// origin returns the placement under the first plan. Every process that has been added since has a seat.
func (p Placement) origin() Placement {
	p.Plan = p.Plan.Origin()
	return p
}

// firstPlace returns a process's first machine, and its port there, counted from the first of its role's.
func (p Placement) firstPlace(who message.Addr) (Host, int) {
	if listed := p.first.Center[who.Role]; listed != nil {
		return p.first.host(listed[who.Index].Machine), listed[who.Index].Offset
	}
	hosts, i, n := p.hosts[who.Role], who.Index, p.Count(who.Role)
	switch who.Role {
	case message.Storage:
		if p.first.StorageByShard {
			return hosts[storageMachine(p.Plan, len(hosts), i)], 0
		}
		return hosts[i%len(hosts)], 0
	case message.Control:
		// Each set of replicas gets its own part of the list.
		i, n = i%p.Plan.Replicas*p.Plan.Shards()+i/p.Plan.Replicas, p.Plan.Shards()*p.Plan.Replicas
	case message.Sensors:
		// In runs, like radios, so that sensors share their radio's machine.
		i, n = p.Served(who).First, p.Plan.Subregions()
		if !p.ProcessPerSensor {
			i, n = who.Index, p.Count(message.Radio)
		}
	}
	h := i * len(hosts) / n
	return hosts[h], i - divideUp(h*n, len(hosts))
}

func divideUp(a, b int) int { return (a + b - 1) / b }

// HostOf returns the name of a process's machine: "" if there is only one.
func (p Placement) HostOf(who message.Addr) string {
	if !p.Spread() {
		return ""
	}
	h, _ := p.locate(who)
	return h.Name
}

// Address returns where a process listens, among several machines.
func (p Placement) Address(who message.Addr) string {
	h, offset := p.locate(who)
	return h.port(offset)
}

// On returns the processes of one machine, in the order in which they start.
func (p Placement) On(host string) []message.Addr { return p.ByHost()[host] }

// ByHost returns On for every machine.
func (p Placement) ByHost() map[string][]message.Addr {
	all := map[string][]message.Addr{}
	for _, role := range Roles {
		for i := range p.Count(role) {
			if who := (message.Addr{Role: role, Index: i}); p.Has(who) {
				host := p.HostOf(who)
				all[host] = append(all[host], who)
			}
		}
	}
	return all
}
