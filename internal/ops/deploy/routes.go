package deploy

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"example.com/levee/internal/platform/dial"
)

const (
	// The ways to a machine are tried side by side, each routeStagger after the last, so one that works at once spares the rest.
	routeStagger = 100 * time.Millisecond
	// routeTimeout lets a machine on a satellite open a new line, and then take a call on it.
	routeTimeout = 2 * reachTimeout
)

// duringCalls notices a cut within cutTimeout.
var duringCalls = net.KeepAliveConfig{Enable: true, Idle: reachTimeout, Interval: reachTimeout, Count: 3}

// supervisorAddresses returns a machine's present address, and then its earlier ones: it may have yet to hear of the change.
func (d *Directory) supervisorAddresses(h Host) []string {
	addresses := []string{d.SupervisorAddress(h)}
	for _, at := range d.changes.get().Machines[h.Name].Earlier {
		addresses = append(addresses, d.SupervisorAddress(Host{Address: at.Address, Port: at.Port}))
	}
	return addresses
}

// dial calls the machine directly and through each switchboard, and returns the first call on which it proves itself.
func (r remote) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn net.Conn
		err  error
	}
	outcomes := make(chan outcome)
	for i := range 1 + len(r.switchboards) {
		go func() {
			var o outcome
			if sleep(ctx, time.Duration(i)*routeStagger); i == 0 {
				o.conn, o.err = r.dialDirectly(ctx, r.tls)
			} else if o.conn, o.err = r.dialThrough(ctx, r.switchboards[i-1]); o.err != nil {
				o.err = fmt.Errorf("through %s: %w", r.switchboards[i-1].name, o.err)
			}
			select {
			case outcomes <- o:
			case <-ctx.Done():
				if o.err == nil {
					_ = o.conn.Close()
				}
			}
		}()
	}
	var failures []error
	for range 1 + len(r.switchboards) {
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.conn, nil
			}
			failures = append(failures, o.err)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	const mostNamed = 3 // a wide network has dozens of switchboards
	if more := len(failures) - mostNamed; more > 0 {
		failures = append(failures[:mostNamed], fmt.Errorf("%d more ways have failed too", more))
	}
	return nil, errors.Join(failures...)
}

func (r remote) dialDirectly(ctx context.Context, config *tls.Config) (net.Conn, error) {
	socket := &net.Dialer{Timeout: reachTimeout, KeepAliveConfig: duringCalls, Control: dial.GiveUpAfter(cutTimeout)}
	conn, err := dialInTurn(ctx, socket, config, r.addresses)
	return conn, explainHandshake(config, err)
}

// explainHandshake says what it means for the operator that a machine has shown the wrong certificate, or none.
func explainHandshake(config *tls.Config, err error) error {
	_, foreign := errors.AsType[x509.UnknownAuthorityError](err)
	alert, _ := errors.AsType[*net.OpError](err)
	switch byMaster := isPinName(config.ServerName); {
	case foreign && byMaster:
		return errors.New("its pin is from another master key")
	case foreign:
		return errors.New("it has another root than this directory")
	case byMaster && alert != nil && alert.Op == "remote error":
		return errors.New("it has no pin of its own that it can read")
	}
	return err
}

var errNoLine = errors.New("it has no line open there that works")

func (r remote) dialThrough(ctx context.Context, switchboard remote) (net.Conn, error) {
	config := switchboard.tls.Clone()
	config.NextProtos = []string{callProtocol}
	outer, err := switchboard.dialDirectly(ctx, config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	conn := tls.Client(outer, r.tls)
	return conn, exchange(ctx, outer, func() error {
		if _, err := io.WriteString(outer, r.name+"\n"); err != nil || awaitRing(outer) != nil {
			return errNoLine
		}
		return explainHandshake(r.tls, conn.HandshakeContext(ctx))
	})
}

// dialInTurn gives the first address's error if none works.
func dialInTurn(ctx context.Context, socket *net.Dialer, config *tls.Config, addresses []string) (_ net.Conn, err error) {
	for _, address := range addresses {
		conn, failure := dial.TLS(ctx, socket, config, address)
		if failure == nil {
			return conn, nil
		}
		err = cmp.Or(err, failure)
	}
	return nil, err
}

// exchange runs some steps on a connection, and closes it if they fail or ctx ends first.
func exchange(ctx context.Context, conn net.Conn, steps func() error) error {
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := steps(); !stop() || err != nil {
		_ = conn.Close()
		return cmp.Or(err, ctx.Err())
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
