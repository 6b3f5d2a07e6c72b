// Package dial makes TCP connections that depend little on the name servers, or on any one of a name's addresses.
package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lookupPatience is how long a dial waits for a name that has been looked up before. The lookup goes on, for the next dial.
	lookupPatience = 100 * time.Millisecond
	// stagger is the head start of each of a name's addresses over the next, as in RFC 8305.
	stagger = 250 * time.Millisecond
	// A lookup that fails, or takes slowLookup, counts as trouble for troubleLasts.
	slowLookup, troubleLasts = 3 * time.Second, 10 * time.Minute
)

var (
	// lookupHost makes one lookup for all who ask at once. It is replaced in tests.
	lookupHost = net.DefaultResolver.LookupIPAddr
	// known has the last addresses of each name.
	known      sync.Map
	troubledAt atomic.Pointer[time.Time]
)

// NamesFail reports whether a lookup of this process has lately failed or been slow.
func NamesFail() bool {
	at := troubledAt.Load()
	return at != nil && time.Since(*at) < troubleLasts
}

// TCP is d.DialContext, except that d.Timeout leaves out the lookup. The system moves on from a silent name server only after 5 s.
// It may use an address that the name had earlier, so the caller must check by TLS whom it has reached.
func TCP(ctx context.Context, d *net.Dialer, address string) (net.Conn, error) {
	return firstToAnswer(ctx, d, address, resolve)
}

// Fresh is TCP with only the addresses that the name has now.
func Fresh(ctx context.Context, d *net.Dialer, address string) (net.Conn, error) {
	return firstToAnswer(ctx, d, address, func(ctx context.Context, host string) ([]net.IPAddr, error) { return lookUp(ctx, lookupHost, host) })
}

type resolver = func(ctx context.Context, host string) ([]net.IPAddr, error)

func firstToAnswer(ctx context.Context, d *net.Dialer, address string, resolve resolver) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || net.ParseIP(host) != nil {
		return d.DialContext(ctx, "tcp", address)
	}
	addresses, err := resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn net.Conn
		err  error
	}
	outcomes := make(chan outcome)
	try := func(ip net.IPAddr) {
		conn, err := d.DialContext(ctx, "tcp", net.JoinHostPort(ip.String(), port))
		select {
		case outcomes <- outcome{conn, err}:
		case <-ctx.Done():
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	for tried, failed := 0, 0; failed < len(addresses); {
		if tried < len(addresses) {
			go try(addresses[tried])
			tried++
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.conn, nil
			}
			failed, err = failed+1, cmp.Or(err, o.err)
		case <-time.After(stagger):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, err
}

// TLS is TCP with a handshake, for which d.Timeout counts anew.
func TLS(ctx context.Context, d *net.Dialer, config *tls.Config, address string) (net.Conn, error) {
	socket, err := TCP(ctx, d, address)
	if err != nil {
		return nil, err
	}
	return handshake(ctx, d, socket, config, address)
}

func handshake(ctx context.Context, d *net.Dialer, socket net.Conn, config *tls.Config, address string) (net.Conn, error) {
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	conn := tls.Client(socket, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return conn, nil
}

func resolve(ctx context.Context, host string) ([]net.IPAddr, error) {
	var impatient <-chan time.Time
	if _, found := known.Load(host); found {
		impatient = time.After(lookupPatience)
	}
	looked, lookup := make(chan error, 1), lookupHost
	go func() {
		addresses, err := lookUp(context.WithoutCancel(ctx), lookup, host) // the resolver has its own time limits
		if err == nil {
			known.Store(host, addresses)
		}
		looked <- err
	}()
	var err error
	select {
	case err = <-looked:
	case <-impatient:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if addresses, found := known.Load(host); found {
		return addresses.([]net.IPAddr), nil
	}
	return nil, err
}

// lookUp notes any trouble, for NamesFail.
func lookUp(ctx context.Context, lookup resolver, host string) ([]net.IPAddr, error) {
	began := time.Now()
	addresses, err := lookup(ctx, host)
	if err != nil && ctx.Err() == nil || time.Since(began) >= slowLookup {
		troubledAt.Store(new(time.Now()))
	}
	return addresses, err
}
