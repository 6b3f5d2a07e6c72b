package deploy

import (
	"cmp"
	"fmt"

	"example.com/levee/internal/proto/message"
)

// A machine's ports are counted from its first. The first placement reserves the
// same ones on every machine, and the next is the supervisor's. A process that
// moves in takes the lowest that is free.

// Ports returns how many consecutive ports each of several machines reserves.
func (p Placement) Ports() int { return p.supervisorOffset() + 1 }

func (p Placement) supervisorOffset() int { return p.portsBefore("") }

// portsBefore counts the ports reserved on every machine ahead of a role's.
// The control center's processes come first, with one for the API and their links. Those of storage
// nodes are unused, and keep the supervisor's where existing networks have it.
func (p Placement) portsBefore(role message.Role) (ports int) {
	if InCenter(role) {
		return 0
	}
	ports = cmp.Or(p.first.centerPorts(), divideUp(p.origin().Count(message.Control), len(p.hosts[message.Control])))
	for _, r := range []message.Role{message.Radio, message.Storage} {
		if r == role {
			break
		}
		ports += divideUp(p.origin().Count(r), len(p.hosts[r]))
	}
	return ports
}

// freeOffset returns a port for a process that moves to a machine. Only those of
// the control center get the API's. Storage nodes and sensors need none.
func (p Placement) freeOffset(host string, role message.Role) (offset int) {
	if !HasPort(role) {
		return 0
	}
	taken := map[int]bool{p.supervisorOffset(): true}
	for _, who := range p.On(host) {
		if _, at := p.locate(who); HasPort(who.Role) {
			taken[at] = true
		}
	}
	for offset = min(p.portsBefore(role), p.portsBefore(message.Radio)); taken[offset]; {
		offset++
	}
	return offset
}

// portClash returns a process that has been seated at another's port, as two operators who act at once can do.
func (p Placement) portClash() (who, other message.Addr, found bool) {
	type port struct {
		host   string
		offset int
	}
	holders := map[port]message.Addr{}
	for _, role := range []message.Role{message.Control, message.Gateway, message.Radio} {
		for i := range p.Count(role) {
			who := message.Addr{Role: role, Index: i}
			h, offset := p.locate(who)
			if !p.Has(who) || h.Name == "" {
				continue
			}
			if other, taken := holders[port{h.Name, offset}]; taken {
				return who, other, true
			}
			holders[port{h.Name, offset}] = who
		}
	}
	return who, other, false
}

// PortCounts returns how many consecutive ports each of the machines needs.
func (p Placement) PortCounts(hosts []Host) map[string]int {
	counts := map[string]int{}
	for _, h := range hosts {
		counts[h.Name] = p.Ports()
	}
	for _, seat := range p.changes.get().Seats {
		counts[seat.Machine] = max(counts[seat.Machine], seat.Offset+1)
	}
	return counts
}

// checkPorts reports why the machines cannot have a given number of ports.
func checkPorts(hosts []Host, counts map[string]int) error {
	byAddress := map[string][]Host{}
	for _, h := range hosts {
		if h.Port+counts[h.Name] > 1<<16 {
			return fmt.Errorf("%s needs %d ports, which do not fit after %d", h.Name, counts[h.Name], h.Port)
		}
		for _, other := range byAddress[h.Address] {
			if h.Port < other.Port+counts[other.Name] && other.Port < h.Port+counts[h.Name] {
				return fmt.Errorf("%s and %s share an address and need %d and %d ports", other.Name, h.Name, counts[other.Name], counts[h.Name])
			}
		}
		byAddress[h.Address] = append(byAddress[h.Address], h)
	}
	return nil
}

// HasPort reports whether processes of a role have a port. The others only dial.
func HasPort(role message.Role) bool { return InCenter(role) || role == message.Radio }

// SupervisorAddress returns where a machine takes the calls of `levee hosts apply`.
func (p Placement) SupervisorAddress(h Host) string { return h.port(p.supervisorOffset()) }
