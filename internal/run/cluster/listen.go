package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync"

	"example.com/levee/internal/node/transport"
	"example.com/levee/internal/ops/deploy"
)

// apiPorts are the control processes' listeners. The supervisor opens them,
// so that every URL is known before any process starts, and stays the same.
type apiPorts struct {
	// identity overrides the certificate among a process's keys.
	identity *transport.Identity

	mu        sync.Mutex
	addresses map[int]string
	unused    map[int]net.Listener
}

func (a *apiPorts) open(control int, address string) error {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		a.addresses[control], a.unused[control] = listener.Addr().String(), listener
	}
	return err
}

func (a *apiPorts) assign(control int, address string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.addresses[control] = address
}

// take gives up a listener, so that the port closes when its process dies.
func (a *apiPorts) take(control int) (*os.File, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unused[control] == nil {
		if err := a.open(control, a.addresses[control]); err != nil {
			return nil, err
		}
	}
	listener := a.unused[control]
	delete(a.unused, control)
	file, err := listener.(*net.TCPListener).File()
	return file, errors.Join(err, listener.Close())
}

func (a *apiPorts) close() {
	for _, listener := range a.unused {
		_ = listener.Close()
	}
}

func (c *Cluster) openAPI() error {
	c.api = &apiPorts{identity: c.options.Certificate, addresses: map[int]string{}, unused: map[int]net.Listener{}}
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
	o, err := c.dir.Operator()
	if err != nil {
		return err
	}
	c.info.Access = o.Access
	name, scheme := host, "https"
	if host == "" || net.ParseIP(host).IsUnspecified() {
		name = "localhost"
	}
	switch {
	case c.api.identity != nil:
		c.info.CA = c.api.identity.Certificate
	case isLoopback(host):
		scheme = "http"
	default:
		id, err := o.CA.IssueServer(append(ownNames(), name)...)
		if err != nil {
			return err
		}
		c.api.identity, c.info.CA = &id, id.CA
	}
	if c.options.Listen != "" {
		if err := c.api.open(0, listen); err != nil {
			return fmt.Errorf("%w; choose another address with --listen", err)
		}
	}
	first, _ := strconv.Atoi(port)
	for i := range c.dir.Plan.Controls() {
		// A port that the user did not name gives way to any free one.
		if c.api.addresses[i] == "" && (first == 0 || c.api.open(i, net.JoinHostPort(host, strconv.Itoa(first+i))) != nil) {
			if err := c.api.open(i, net.JoinHostPort(host, "0")); err != nil {
				return err
			}
		}
		_, port, _ := net.SplitHostPort(c.api.addresses[i])
		c.info.Control = append(c.info.Control, scheme+"://"+net.JoinHostPort(name, port))
	}
	return nil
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
