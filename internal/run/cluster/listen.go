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
)

// apiPorts are the control processes' listeners. The supervisor opens them,
// so that every URL is known before any process starts, and stays the same.
type apiPorts struct {
	// own is the certificate from the network's CA that the processes of a single machine share, if they use TLS.
	own *transport.Identity

	mu        sync.Mutex
	addresses map[int]string
	unused    map[int]net.Listener

	// On one machine, control i listens on host, at port first+i if it can. urls is by number, and each begins with base.
	host, base string
	first      int
	urls       []string
	// killed is set if the last supervisor did not stop in order. Its processes may still have the ports that they had.
	killed bool
}

// openUpTo gives so many control processes of one machine their URLs.
func (a *apiPorts) openUpTo(controls int) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := len(a.urls); i < controls; i++ {
		// A port that the user did not name gives way to any free one.
		if a.addresses[i] == "" && (a.first == 0 || a.open(i, net.JoinHostPort(a.host, strconv.Itoa(a.first+i)), a.killed) != nil) {
			if err := a.open(i, net.JoinHostPort(a.host, "0"), false); err != nil {
				return err
			}
		}
		_, port, _ := net.SplitHostPort(a.addresses[i])
		a.urls = append(a.urls, a.base+port)
	}
	a.killed = false
	return nil
}

func (a *apiPorts) listURLs() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clip(a.urls)
}

// open waits for a port that is taken only if a dying process may have it.
func (a *apiPorts) open(control int, address string, dying bool) error {
	listener, err := net.Listen("tcp", address)
	if err != nil && dying {
		listener, err = listenOnceFree(address)
	}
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
		if err := a.open(control, a.addresses[control], true); err != nil {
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
	c.api = &apiPorts{killed: c.killed, addresses: map[int]string{}, unused: map[int]net.Listener{}}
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
	if c.options.Listen != "" && c.api.addresses[0] == "" {
		if err := c.api.open(0, listen, c.killed); err != nil {
			return fmt.Errorf("%w; choose another address with --listen", err)
		}
	}
	c.api.first, _ = strconv.Atoi(port)
	c.api.host, c.api.base = host, scheme+"://"+net.JoinHostPort(name, "")
	return c.api.openUpTo(c.Plan().Controls())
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
