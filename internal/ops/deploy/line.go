package deploy

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/dial"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
)

// whileIdle keeps a line's place in a carrier's NAT, and finds out when the machine has a new address.
var whileIdle = net.KeepAliveConfig{Enable: true, Idle: cutTimeout, Interval: reachTimeout, Count: duringCalls.Count}

// onlyDials reports whether a machine may be behind NAT, since none of its roles takes calls.
func (h Host) onlyDials() bool {
	return !h.takesCenter() && !h.takes(message.Radio)
}

// switchboards returns the machines at which lines are kept, in the order in which they are tried:
// those that may run a control process, and then any that still does.
func (d *Directory) switchboards() []Host {
	hosts := d.Hosts()
	all := hostsByRole(hosts)[message.Control]
	for _, h := range hosts {
		if !h.takes(message.Control) && slices.ContainsFunc(d.On(h.Name), func(who message.Addr) bool { return who.Role == message.Control }) {
			all = append(all, h)
		}
	}
	return all
}

// dialled returns the switchboards, and the listed machines that began as one. A machine that has been away may know only those.
func (d *Directory) dialled() []Host {
	all := d.switchboards()
	for _, h := range d.Hosts() {
		same := func(other Host) bool { return other.Name == h.Name }
		if slices.ContainsFunc(d.hosts[message.Control], same) && !slices.ContainsFunc(all, same) {
			all = append(all, h)
		}
	}
	return all
}

// stillDialled returns the switchboards that are not wanted, but must stay until every machine that only dials has heard of the new ones.
func (c *HostChange) stillDialled() (names []string) {
	if !slices.ContainsFunc(c.Wanted, func(h Host) bool { return h.onlyDials() && !c.answers(h.Name) }) {
		return nil
	}
	for _, at := range c.switchboards {
		if !c.wants(at.Name) {
			names = append(names, at.Name)
		}
	}
	return names
}

// Line is a net.Listener for the calls that a switchboard puts through to this machine. It keeps a line open
// while Accept is being called, if the machine only dials. The calls have yet to have their TLS handshake.
type Line struct {
	dir *Directory
	// own reads the certificate that the machine shows, and nameOf returns the one that a switchboard must.
	own    func() (transport.Identity, error)
	nameOf func(host string) string
	ctx    context.Context
	cancel context.CancelFunc

	mu sync.Mutex
	// at names the switchboard that is being tried. leave ends the present round of them.
	at    string
	leave context.CancelFunc
}

// Line returns the line on which the root calls the machine whose share this is.
func (d *Directory) Line(ctx context.Context) *Line {
	return d.newLine(ctx, d.readMachine, machineName)
}

// PinnedLine returns the one on which the master key's holder does. It is open only while the machine has a pin.
func (d *Directory) PinnedLine(ctx context.Context) *Line { return d.newLine(ctx, d.readPin, pinName) }

func (d *Directory) readMachine() (own transport.Identity, err error) {
	err = files.ReadChecked(d.File(machineFile), &own)
	return own, err
}

func (d *Directory) newLine(ctx context.Context, own func() (transport.Identity, error), nameOf func(string) string) *Line {
	l := &Line{dir: d, own: own, nameOf: nameOf, leave: func() {}}
	l.ctx, l.cancel = context.WithCancel(ctx)
	return l
}

// Review must be called when the machines have changed. It leaves a switchboard that the root will stop calling.
func (l *Line) Review() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.ContainsFunc(l.choices(), func(h Host) bool { return h.Name == l.at && h.takes(message.Control) }) {
		l.leave()
	}
}

func (l *Line) choices() []Host {
	if own, err := l.dir.Host(l.dir.manifest.Share); err != nil || !own.onlyDials() || l.dir.Removed(own.Name) {
		return nil
	}
	return l.dir.switchboards()
}

// Accept goes round the switchboards ever more slowly, since the machine may pay for each byte.
func (l *Line) Accept() (net.Conn, error) {
	for pause := routeStagger; l.ctx.Err() == nil; pause = min(2*pause, cutTimeout) {
		round := l.newRound()
		for _, at := range l.choices() {
			began := time.Now()
			if conn, err := l.await(round, at); err == nil {
				return conn, nil
			}
			if time.Since(began) > cutTimeout {
				pause = routeStagger // it was a good line
			}
		}
		sleep(round, pause)
	}
	return nil, net.ErrClosed
}

func (l *Line) newRound() (round context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.leave()
	round, l.leave = context.WithCancel(l.ctx)
	l.at = ""
	return round
}

// await opens a line, and returns it once it has rung.
func (l *Line) await(ctx context.Context, at Host) (net.Conn, error) {
	l.mu.Lock()
	l.at = at.Name
	l.mu.Unlock()
	conn, err := l.open(ctx, at)
	if err != nil {
		return nil, err
	}
	return conn, exchange(ctx, conn, func() error {
		if err := awaitRing(conn); err != nil {
			return err
		}
		_, err := io.WriteString(conn, ring)
		return err
	})
}

func (l *Line) open(ctx context.Context, at Host) (net.Conn, error) {
	own, err := l.own()
	if err != nil {
		return nil, err
	}
	config, err := own.Calling(l.nameOf(at.Name), 0) // a call proves itself, whoever puts it through
	if err != nil {
		return nil, err
	}
	// The default, a hybrid with ML-KEM, would double the handshake's bytes.
	config.NextProtos, config.CurvePreferences = []string{lineProtocol}, []tls.CurveID{tls.X25519}
	transport.NameEra(config, int(l.dir.KnownEra()))
	socket := &net.Dialer{Timeout: routeTimeout, KeepAliveConfig: whileIdle, Control: func(_, _ string, raw syscall.RawConn) error {
		return errors.Join(transport.FitCarrier(raw), dial.GiveUpAfter(cutTimeout)("", "", raw))
	}}
	return dialInTurn(ctx, socket, config, l.dir.supervisorAddresses(at))
}

// Close implements net.Listener. Calls that have been accepted go on.
func (l *Line) Close() error {
	l.cancel()
	return nil
}

// Addr implements net.Listener.
func (l *Line) Addr() net.Addr { return new(net.TCPAddr) }
