package cluster

import (
	"errors"
	"net"
	"os"
	"sync/atomic"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/backhaul"
	"example.com/levee/internal/world/scenario"
)

// APIListener returns a control process's listener, once it has its Links.
func (p *Process) APIListener() (net.Listener, error) {
	if p.api != nil {
		return p.api, nil
	}
	file := os.NewFile(apiDescriptor, "API listener")
	listener, err := net.FileListener(file)
	return listener, errors.Join(err, file.Close())
}

// RefuseClients hangs up on a control process's clients until it takes calls at its APIListener, so that they go elsewhere at once.
func (p *Process) RefuseClients() {
	listener, err := p.APIListener()
	if err != nil {
		p.Abort(err)
	}
	r := &refuser{Listener: listener, first: make(chan net.Conn, 1)}
	p.api = r
	go r.refuse()
}

// refuser closes each connection that comes before the first call of Accept.
type refuser struct {
	net.Listener
	wanted atomic.Bool
	first  chan net.Conn
}

func (r *refuser) refuse() {
	defer close(r.first)
	for {
		c, err := r.Listener.Accept()
		if err != nil {
			return
		}
		if r.wanted.Load() {
			r.first <- c
			return
		}
		_ = c.Close()
	}
}

func (r *refuser) Accept() (net.Conn, error) {
	r.wanted.Store(true)
	if c := <-r.first; c != nil {
		return c, nil
	}
	return r.Listener.Accept()
}

// Links prepares the process's links, and listens if the handler takes calls.
func (p *Process) Links(h transport.Handler) (_ *transport.Links, err error) {
	o := transport.Options{Handler: h, Identity: p.Keys.Identity, Resolve: p.Resolve, Era: p.eraTowards, Log: p.Log, Upgrading: p.Launch.Upgrading}
	if p.Launch.Backhaul != (backhaul.Link{}) {
		o.Detour = backhaul.Imitate(p.Launch.Backhaul)
	}
	if h.Accept != nil {
		o.Listener, o.Datagrams, err = p.listen()
		if err != nil {
			return nil, err
		}
	}
	p.links, err = transport.New(o)
	if err != nil {
		return nil, err
	}
	p.impair()
	p.followRevisions()
	return p.links, nil
}

// eraTowards goes by the share on the radio's links, since a radio keeps no revisions.
func (p *Process) eraTowards(called message.Role) int {
	if called == message.Radio || p.Revisions == nil {
		return int(p.Era())
	}
	return int(p.Revisions.State().Era)
}

// listen gives a control process a UDP port too. Among several machines its links share the API's number.
func (p *Process) listen() (listener net.Listener, datagrams *net.UDPConn, err error) {
	switch control := p.Self.Role == message.Control; {
	case p.Spread() && control:
		if listener, err = p.APIListener(); err == nil {
			listener, p.api = transport.Split(listener)
			datagrams, err = transport.ListenBeside(listener)
		}
	case p.Spread():
		listener, err = listenOnceFree(bindAddress(p.Address(p.Self)))
	case control:
		listener, datagrams, err = transport.ListenOnLoopback()
	default:
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err == nil && !p.Spread() {
		err = files.Write(p.FileOf(p.Self, deploy.AddressFile), []byte(listener.Addr().String()))
	}
	return listener, datagrams, err
}

// bindAddress keeps a loopback address, and opens any other on all interfaces:
// a machine often knows itself by another address than its peers do.
func bindAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if isLoopback(host) {
		return address
	}
	return net.JoinHostPort("", port)
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func (p *Process) impair() {
	t := p.Troubles()
	c := transport.Conditions{Mute: t.Cut(scenario.Outbound), Deaf: t.Cut(scenario.Inbound), SessionsOnly: t.SparesPeers()}
	if p.Self.Role == message.Control {
		p.slowSite(&c)
	}
	p.links.Impair(c)
}

// listensAt returns the address that a process binds, if it does and the network has several machines.
func (c *Cluster) listensAt(who message.Addr) string {
	if !deploy.HasPort(who.Role) || c.options.Host == "" {
		return ""
	}
	return bindAddress(c.Directory().Address(who))
}
