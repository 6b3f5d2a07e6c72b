package deploy

import (
	"bufio"
	"cmp"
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

// Standby is a role only in a list of machines. The process itself is a control process.
const Standby message.Role = "standby"

// ListedRoles are those that a list of machines may give.
var ListedRoles = []message.Role{message.Control, Standby, message.Gateway, message.Storage, message.Radio, message.Sensors}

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
	// Site names the place whose machines may all be lost together. It may be empty.
	Site string `json:"site,omitempty"`
	// Places numbers it among the machines of each role, in a list that leaves some out.
	Places map[message.Role]int `json:"places,omitempty"`
}

// MaxHosts bounds the machines of a network.
const MaxHosts = 10_000

var hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// ParseHosts reads lines of the form "NAME [ADDRESS[:PORT] [ROLE,...]] [site=NAME]".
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
	return hosts, cmp.Or(lines.Err(), checkSitesNamed(hosts))
}

func parseHost(fields []string) (Host, error) {
	h := Host{Name: fields[0], Address: fields[0], Port: DefaultPort}
	line := strings.Join(fields, " ")
	if site, named := strings.CutPrefix(strings.ToLower(fields[len(fields)-1]), "site="); named && len(fields) > 1 {
		if !hostName.MatchString(site) {
			return h, fmt.Errorf("%q: use letters, digits, dots and hyphens in a site's name", fields[len(fields)-1])
		}
		h.Site, fields = site, fields[:len(fields)-1]
	}
	if len(fields) > 3 || !hostName.MatchString(h.Name) || strings.Contains(strings.Join(fields, " "), "=") {
		return h, fmt.Errorf("%q: use NAME [ADDRESS[:PORT] [ROLE,...]] [site=NAME], with letters, digits, dots and hyphens in the name", line)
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
			if !slices.Contains(ListedRoles, message.Role(role)) {
				return h, fmt.Errorf("unknown role %q: use %v", role, ListedRoles)
			}
			h.Roles = append(h.Roles, message.Role(role))
		}
	}
	for _, role := range []message.Role{Standby, message.Gateway} {
		if slices.Contains(h.Roles, role) && slices.Contains(h.Roles, message.Storage) {
			return h, fmt.Errorf("a %s holds the Authority's secret, so it cannot run beside storage", role)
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

// machinesFor returns those that may run a role. Standbys and gateways go to the
// machines that list them or, if none does, to those that may run a replica.
func machinesFor(role message.Role, hosts []Host) []Host {
	if role != Standby && role != message.Gateway {
		return slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return !h.takes(role) })
	}
	if Listing(role, hosts) == 0 {
		return machinesFor(message.Control, hosts)
	}
	return slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return !slices.Contains(h.Roles, role) })
}

// takesCenter reports whether a machine may run any process of the control center.
func (h Host) takesCenter() bool {
	return h.takes(message.Control) || h.takes(Standby) || h.takes(message.Gateway)
}

// Listing counts the machines that name a role.
func Listing(role message.Role, hosts []Host) (machines int) {
	for _, h := range hosts {
		if slices.Contains(h.Roles, role) {
			machines++
		}
	}
	return machines
}

// SitesFor returns the sites that are named for the machines of a role, in the order of the list.
func SitesFor(role message.Role, hosts []Host) (sites []string) {
	for _, h := range machinesFor(role, hosts) {
		if h.Site != "" && !slices.Contains(sites, h.Site) {
			sites = append(sites, h.Site)
		}
	}
	return sites
}

// checkSitesNamed refuses a list that names the sites of only some of the control center's machines.
func checkSitesNamed(hosts []Host) error {
	named := slices.IndexFunc(hosts, func(h Host) bool { return h.takesCenter() && h.Site != "" })
	unnamed := slices.IndexFunc(hosts, func(h Host) bool { return h.takesCenter() && h.Site == "" })
	if named >= 0 && unnamed >= 0 {
		return fmt.Errorf("%s has a site and %s has none: give site=NAME to every machine that may run control, standby or gateway, or to none", hosts[named].Name, hosts[unnamed].Name)
	}
	return nil
}
