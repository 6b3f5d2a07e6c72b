package deploy

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"

	"example.com/levee/internal/proto/message"
)

// Roles lists the kinds of process in the order in which they start. Sensors
// come early: they keep their readings for a late storage node, but a late
// sensor leaves a slot silent.
var Roles = []message.Role{message.Radio, message.Sensors, message.Storage, message.Control}

// DefaultPort is the API's port, and the first of a machine's ports.
const DefaultPort = 7070

// Host is one machine.
type Host struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Port is the first of the consecutive ports that its processes listen on.
	Port int `json:"port"`
	// Roles are those that it may be given. None means all.
	Roles []message.Role `json:"roles,omitempty"`
	// Places numbers it among the machines of each role, in a list that leaves some out.
	Places map[message.Role]int `json:"places,omitempty"`
}

// MaxHosts bounds the machines of a network.
const MaxHosts = 10_000

var hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// ParseHosts reads lines of the form "NAME [ADDRESS[:PORT] [ROLE,...]]".
// Blank lines and anything after # are ignored.
func ParseHosts(r io.Reader) ([]Host, error) {
	var hosts []Host
	seen := map[string]int{}
	lines := bufio.NewScanner(unicode.UTF8BOM.NewDecoder().Reader(r))
	for number := 1; lines.Scan(); number++ {
		if strings.Contains(strings.TrimSpace(lines.Text()), "\r") {
			return nil, fmt.Errorf("line %d: the line ends are bare carriage returns: save the file with LF or CRLF", number)
		}
		text, _, _ := strings.Cut(lines.Text(), "#")
		fields := strings.Fields(text)
		if len(fields) == 0 {
			continue
		}
		h, err := parseHost(fields)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		for _, key := range []string{h.Name, h.port(0)} {
			if earlier := seen[key]; earlier > 0 {
				return nil, fmt.Errorf("line %d: %s is already on line %d", number, key, earlier)
			}
			seen[key] = number
		}
		if len(hosts) == MaxHosts {
			return nil, fmt.Errorf("line %d: a network has at most %d machines", number, MaxHosts)
		}
		hosts = append(hosts, h)
	}
	return hosts, lines.Err()
}

func parseHost(fields []string) (Host, error) {
	h := Host{Name: fields[0], Address: fields[0], Port: DefaultPort}
	if len(fields) > 3 || !hostName.MatchString(h.Name) {
		return h, fmt.Errorf("%q: use NAME [ADDRESS[:PORT] [ROLE,...]], with letters, digits, dots and hyphens in the name", strings.Join(fields, " "))
	}
	if len(fields) > 1 {
		h.Address = fields[1]
		if address, port, err := net.SplitHostPort(fields[1]); err == nil {
			number, err := strconv.ParseUint(port, 10, 16)
			if err != nil || number == 0 {
				return h, fmt.Errorf("port %q: use 1 to 65535", port)
			}
			h.Address, h.Port = address, int(number)
		}
		if net.ParseIP(h.Address) == nil && !hostName.MatchString(h.Address) {
			return h, fmt.Errorf("%q is neither a host name nor an IP address", h.Address)
		}
	}
	if len(fields) > 2 {
		for role := range strings.SplitSeq(fields[2], ",") {
			if !slices.Contains(Roles, message.Role(role)) {
				return h, fmt.Errorf("unknown role %q: use %v", role, Roles)
			}
			h.Roles = append(h.Roles, message.Role(role))
		}
	}
	return h, nil
}

func (h Host) port(offset int) string {
	return net.JoinHostPort(h.Address, strconv.Itoa(h.Port+offset))
}

func (h Host) takes(role message.Role) bool {
	return len(h.Roles) == 0 || slices.Contains(h.Roles, role)
}

// Placement says which machine runs each process, and on which port. Like
// Layout the first placement is computed, not listed. Only changes to it are.
type Placement struct {
	Layout
	// hosts has the machines that may take each role. It is empty if one
	// machine runs everything.
	hosts   map[message.Role][]Host
	changes *changes
}

func hostsByRole(hosts []Host) map[message.Role][]Host {
	byRole := map[message.Role][]Host{}
	for _, role := range Roles {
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
	for _, role := range Roles {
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
	for _, role := range Roles {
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

// firstPlace returns a process's first machine, and its rank among those of its role there.
func (p Placement) firstPlace(who message.Addr) (Host, int) {
	hosts, i, n := p.hosts[who.Role], who.Index, p.Count(who.Role)
	switch who.Role {
	case message.Storage:
		// Dealt in turn, any three neighbours are on three machines.
		return hosts[i%len(hosts)], i / len(hosts)
	case message.Control:
		// Each set of replicas gets its own part of the list.
		i = i%p.Plan.Replicas*p.Plan.Shards() + i/p.Plan.Replicas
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
