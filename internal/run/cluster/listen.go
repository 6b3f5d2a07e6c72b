package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/message"
)

// apiPorts are the listeners of control processes and gateways. The supervisor opens them,
// so that every URL is known before any process starts, and stays the same.
type apiPorts struct {
	// own is the certificate from the network's CA that the processes of a single machine share, if they use TLS.
	own *transport.Identity

	mu        sync.Mutex
	addresses map[message.Addr]string
	unused    map[message.Addr]net.Listener

	// On one machine, each listens on host, at its usualAddress if it can. urls is by role and number, and each begins with base.
	host, base string
	first      int
	urls       map[message.Role][]string
	// killed is set if the last supervisor did not stop in order. Its processes may still have the ports that they had.
	killed bool
}

// openFor gives the control processes and gateways of one machine their URLs.
func (a *apiPorts) openFor(l deploy.Layout) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, role := range []message.Role{message.Control, message.Gateway} {
		for i := len(a.urls[role]); i < l.Count(role); i++ {
			who := message.Addr{Role: role, Index: i}
			// A port that the user did not name gives way to any free one.
			if a.addresses[who] == "" && (a.first == 0 || a.open(who, a.usualAddress(who), a.killed) != nil) {
				if err := a.open(who, net.JoinHostPort(a.host, "0"), false); err != nil {
					return err
				}
			}
			_, port, _ := net.SplitHostPort(a.addresses[who])
			a.urls[role] = append(a.urls[role], a.base+port)
		}
	}
	a.killed = false
	return nil
}

// usualAddress counts up from the first port for control processes, and down for gateways, so that growth moves neither.
func (a *apiPorts) usualAddress(who message.Addr) string {
	port := a.first + who.Index
	if who.Role == message.Gateway {
		port = a.first - 1 - who.Index
	}
	return net.JoinHostPort(a.host, strconv.Itoa(port))
}

func (a *apiPorts) listURLs(role message.Role) []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clip(a.urls[role])
}

// addressesOf returns those of a role's processes, by number.
func (a *apiPorts) addressesOf(role message.Role) map[int]string {
	byNumber := map[int]string{}
	for who, address := range a.addresses {
		if who.Role == role {
			byNumber[who.Index] = address
		}
	}
	return byNumber
}

// open waits for a port that is taken only if a dying process may have it.
func (a *apiPorts) open(who message.Addr, address string, dying bool) error {
	listener, err := net.Listen("tcp", address)
	if err != nil && dying {
		listener, err = listenOnceFree(address)
	}
	if err == nil {
		a.addresses[who], a.unused[who] = listener.Addr().String(), listener
	}
	return err
}

func (a *apiPorts) assign(who message.Addr, address string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.addresses[who] = address
}

// take gives up a listener, so that the port closes when its process dies.
func (a *apiPorts) take(who message.Addr) (*os.File, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unused[who] == nil {
		if err := a.open(who, a.addresses[who], true); err != nil {
			return nil, err
		}
	}
	listener := a.unused[who]
	delete(a.unused, who)
	file, err := listener.(*net.TCPListener).File()
	return file, errors.Join(err, listener.Close())
}

func (a *apiPorts) close() {
	for _, listener := range a.unused {
		_ = listener.Close()
	}
}

func (c *Cluster) openAPI() error {
	c.api = &apiPorts{killed: c.killed, addresses: map[message.Addr]string{}, urls: map[message.Role][]string{}, unused: map[message.Addr]net.Listener{}}
	c.inherit()
	if c.options.Host == "" {
		return c.openLocalAPI()
	}
	return nil // each process's port is opened when it is launched
}

func (c *Cluster) openLocalAPI() error {
	listen := cmp.Or(c.options.Listen, net.JoinHostPort("127.0.0.1", strconv.Itoa(deploy.DefaultPort)))
	host, port, err := net.SplitHostPort(listen)
	if err != nil {
		return fmt.Errorf("--listen: %w; use an address such as 127.0.0.1:7070", err)
	}
	o, err := c.Directory().Operator()
	if err != nil {
		return err
	}
	c.info.Access = o.Access
	name, scheme := host, "https"
	if host == "" || net.ParseIP(host).IsUnspecified() {
		name = "localhost"
	}
	if isLoopback(host) && c.options.Certificate == nil && !c.options.CertificateUnread {
		scheme = "http"
	} else {
		id, err := o.CA.IssueServer(append(ownNames(), name)...)
		if err != nil {
			return err
		}
		c.api.own = &id
	}
	if c.options.Listen != "" && c.api.addresses[message.ControlAddr(0)] == "" {
		if err := c.api.open(message.ControlAddr(0), listen, c.killed); err != nil {
			return fmt.Errorf("%w; choose another address with --listen", err)
		}
	}
	c.api.first, _ = strconv.Atoi(port)
	c.api.host, c.api.base = host, scheme+"://"+net.JoinHostPort(name, "")
	return c.api.openFor(c.Directory().Layout)
}

// ownNames lists what clients may call this machine.
func ownNames() (names []string) {
	if name, err := os.Hostname(); err == nil {
		names = append(names, name)
	}
	addresses, _ := net.InterfaceAddrs()
	for _, a := range addresses {
		if network, ok := a.(*net.IPNet); ok {
			names = append(names, network.IP.String())
		}
	}
	return names
}
