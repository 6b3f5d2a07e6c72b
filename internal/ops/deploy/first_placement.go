package deploy

import (
	"slices"
	"sort"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// firstPlacement is how `levee init` placed a network. It is part of network.json, and never changes.
// A network from 0.6.0 or earlier has none: its storage nodes were dealt to all machines in turn, and its replicas by the order of the list.
type firstPlacement struct {
	// StorageByShard says that storage nodes are placed by storageMachine.
	StorageByShard bool `json:"storage_by_shard,omitempty"`
	// Center has the seats of control processes and gateways, by role and number.
	Center map[message.Role][]firstSeat `json:"center,omitempty"`

	// hosts has the first machines by name. A share has only some.
	hosts map[string]Host
}

// firstSeat is a machine, and a port that is counted from its first.
type firstSeat struct {
	Machine string `json:"machine"`
	Offset  int    `json:"offset"`
}

// among returns the placement with the machines that its seats name.
func (f firstPlacement) among(hosts []Host) firstPlacement {
	f.hosts = map[string]Host{}
	for _, h := range hosts {
		f.hosts[h.Name] = h
	}
	return f
}

func (f firstPlacement) host(name string) Host {
	h := f.hosts[name]
	h.Name = name
	return h
}

// centerPorts returns how many ports the control center has on its fullest machine.
func (f firstPlacement) centerPorts() (ports int) {
	for _, seats := range f.Center {
		for _, seat := range seats {
			ports = max(ports, seat.Offset+1)
		}
	}
	return ports
}

// place returns a new network with its first placement, and writes nothing.
func (dep Options) place(path string, n Network) (*Directory, error) {
	d, err := dep.manifest(n).at(path)
	if err != nil || !d.Spread() {
		return d, err
	}
	if d.manifest.First, err = d.placeFirst(dep.Hosts); err != nil {
		return nil, err
	}
	d.first = d.manifest.First.among(dep.Hosts)
	return d, checkPorts(dep.Hosts, d.PortCounts(dep.Hosts))
}

func (p Placement) placeFirst(hosts []Host) (firstPlacement, error) {
	c := newCenter(p.Layout, hosts, func(string) bool { return true })
	if !c.namesSites() {
		for _, replica := range p.Plan.ActiveControls() {
			c.put(message.ControlAddr(replica), p.guessApart(replica).Name)
		}
	}
	if err := c.fill(); err != nil {
		return firstPlacement{}, err
	}
	c.rankBySite()
	first := firstPlacement{StorageByShard: true, Center: map[message.Role][]firstSeat{}}
	ports := map[string]int{}
	for _, who := range p.Center() { // which is by number in a first plan
		machine := c.seats[who].Name
		first.Center[who.Role] = append(first.Center[who.Role], firstSeat{machine, ports[machine]})
		ports[machine]++
	}
	return first, c.check()
}

// guessApart returns a replica's machine where the list names no sites. Each rank gets its own part of the list.
// Twins are also an odd number of lines apart if that is possible, so a list may have one site after the other, or alternate between two.
func (p Placement) guessApart(replica int) Host {
	hosts := p.hosts[message.Control]
	if p.Plan.Replicas != 2 || len(hosts)%2 != 0 || p.Plan.Rank(replica) == 0 {
		h, _ := p.firstPlace(message.ControlAddr(replica))
		return h
	}
	twin, _ := p.firstPlace(message.ControlAddr(replica - 1))
	return hosts[len(hosts)-1-slices.IndexFunc(hosts, func(h Host) bool { return h.Name == twin.Name })]
}

// crewSize is the fewest machines that keep a storage node and its two backups apart.
const crewSize = 3

// storageMachine returns a storage node's place among so many machines. They form crews of three or more,
// and each crew has a run of subregions, which are dealt to its machines in turn. So any three neighbours are on
// three machines, and a slow machine delays only the answers about its crew's run. With three machines for
// each shard, a run is a shard. With fewer, the runs are longer, and each machine has as many nodes as any other.
func storageMachine(plan *roster.Plan, machines, node int) int {
	nodes, crews := plan.Subregions(), max(1, machines/crewSize)
	firstMachine := func(crew int) int { return crew * machines / crews }
	firstNode := func(crew int) int { return firstMachine(crew) * nodes / machines }
	if crews >= plan.Shards() {
		crews = plan.Shards()
		spare := machines - crews*crewSize
		firstNode = func(crew int) int { return min(crew*plan.ShardSize, nodes) }
		firstMachine = func(crew int) int { return crew*crewSize + spare*firstNode(crew)/nodes }
	}
	crew := sort.Search(crews, func(crew int) bool { return firstNode(crew+1) > node })
	return firstMachine(crew) + (node-firstNode(crew))%(firstMachine(crew+1)-firstMachine(crew))
}
