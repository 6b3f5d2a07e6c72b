//go:build linux

// Package carrier builds a cellular carrier's network out of network namespaces.
// Each storage machine is behind its NAT, where it takes no calls, cannot reach
// another, and loses without a word every packet of over 1,280 bytes. Its
// simulated radio has a cable of its own, since a real one does not use the backhaul.
//
// Nothing connects these namespaces to the real network, and they end with this process.
package carrier

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

const (
	// MaxNodes is how many storage machines the addresses allow.
	MaxNodes = 250

	siteAddress, fieldAddress = "10.0.0.1", "10.2.0.1"
	// The machines of a hosts file that share the site have portsEach, from firstPort.
	firstPort, portsEach = 7000, 500
)

// Network is the control site, the carrier and the storage machines.
type Network struct {
	// Site has the control processes, the simulated field and any client.
	Site  *Machine
	Nodes []*Machine

	nat *Machine
	// changes counts the changes of address.
	changes int
}

// Check says why this process cannot build a Network.
func Check() error {
	if os.Geteuid() != 0 {
		return errors.New("network namespaces need root")
	}
	for tool, debian := range map[string]string{"ip": "iproute2", "nft": "nftables", "nsenter": "util-linux"} {
		if _, err := exec.LookPath(tool); err != nil {
			return fmt.Errorf("install %s: %w", debian, err)
		}
	}
	m, err := newMachine()
	if err != nil {
		return fmt.Errorf("cannot make a network namespace: %w", err)
	}
	defer m.close()
	return m.nft("add table ip check")
}

const natRules = `table ip carrier {
	chain forward {
		type filter hook forward priority filter; policy drop
		meta length > 1280 drop
		iifname "node*" oifname "site" accept
		ct state established,related accept
	}
	chain input { type filter hook input priority filter; policy drop; }
	chain hide { type nat hook postrouting priority srcnat; oifname "site" masquerade fully-random; }
}`

// Build makes a network with that many storage machines.
func Build(nodes int) (_ *Network, err error) {
	if nodes > MaxNodes {
		return nil, fmt.Errorf("%d storage machines are asked for, and the most is %d", nodes, MaxNodes)
	}
	n := new(Network)
	defer func() {
		if err != nil {
			n.Close()
		}
	}()
	if n.Site, err = newMachine(); err != nil {
		return nil, err
	}
	if n.nat, err = newMachine(); err != nil {
		return nil, err
	}
	err = cmp.Or(n.nat.cable("site", n.Site, "wan"), n.nat.run("", "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward"), n.nat.nft(natRules),
		n.Site.ip("address add %s/24 dev wan\naddress add %s/32 dev lo", siteAddress, fieldAddress))
	for i := 0; i < nodes && err == nil; i++ {
		err = n.addNode(i)
	}
	if err == nil {
		err = n.ChangeAddresses()
	}
	return n, err
}

func (n *Network) addNode(i int) error {
	m, err := newMachine()
	if err != nil {
		return err
	}
	n.Nodes = append(n.Nodes, m)
	name := nodeName(i)
	return cmp.Or(
		n.nat.cable(name, m, "wan"), n.nat.ip("address add 10.1.%d.1/24 dev %s", i, name), m.nft(counterRules),
		n.Site.cable(name, m, "air"), n.Site.ip("route add 10.3.%d.2 dev %s", i, name),
		m.ip("address add 10.3.%d.2/32 dev air\nroute add %s dev air", i, fieldAddress),
	)
}

func nodeName(i int) string { return fmt.Sprint("node", i) }

// Hosts returns the text of a hosts file, and the machine that each name in it stands for.
func (n *Network) Hosts(replicas int) (text string, machines map[string]*Machine) {
	var lines strings.Builder
	machines = map[string]*Machine{}
	add := func(m *Machine, name, address string, port int, roles string) {
		fmt.Fprintf(&lines, "%s %s:%d %s\n", name, address, port, roles)
		machines[name] = m
	}
	add(n.Site, "field", fieldAddress, firstPort, "radio,sensors")
	for i := range replicas {
		add(n.Site, fmt.Sprint("hq", i), siteAddress, firstPort+(i+1)*portsEach, "control")
	}
	for i, m := range n.Nodes {
		add(m, nodeName(i), fmt.Sprintf("10.1.%d.2", i), firstPort, "storage")
	}
	return lines.String(), machines
}

// ChangeAddresses gives the NAT and every storage machine a new address. The NAT
// forgets every connection, and nobody is told.
func (n *Network) ChangeAddresses() error {
	last := 2 + n.changes%250
	n.changes++
	err := n.nat.ip("address flush dev site\naddress add 10.0.0.%d/24 dev site", last)
	for i, m := range n.Nodes {
		err = errors.Join(err, m.ip("address flush dev wan\naddress add 10.1.%d.%d/24 dev wan\nroute add default via 10.1.%[1]d.1", i, last))
	}
	return err
}

// BlockUDP lets only TCP through for one storage machine.
func (n *Network) BlockUDP(node int) error {
	return n.nat.nft(fmt.Sprintf("insert rule ip carrier forward iifname %q meta l4proto udp drop", nodeName(node)))
}

// Close ends each namespace once no program runs in it.
func (n *Network) Close() {
	for _, m := range append([]*Machine{n.Site, n.nat}, n.Nodes...) {
		if m != nil {
			m.close()
		}
	}
}
