package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"syscall"
	"time"

	"example.com/levee/internal/platform/dial"
	"example.com/levee/internal/proto/message"
)

const (
	// A fresh attempt finds a healed network sooner than TCP's back-off, but on a
	// round trip of a second each step must have time to be lost and sent again.
	dialTimeout      = 4 * time.Second
	handshakeTimeout = 15 * time.Second
	firstRedial      = 20 * time.Millisecond
	// LongestRedial is the most that passes between one attempt's failure and the next attempt.
	LongestRedial = 2 * time.Second
	// Why there is no link is logged after warnAfter without one, and then once in warnEvery.
	warnAfter, warnEvery = 5 * time.Second, time.Minute
	// maxHandshakes bounds the connections whose callers have not yet been authenticated. Past it, the
	// oldest is closed.
	maxHandshakes = 1024

	// nodeSegment keeps a storage node's TCP packets within 1,280 bytes, since some
	// carriers lose larger ones without a word. The caller's limit binds both ends.
	nodeSegment = 1280 - 40 - 20

	// preface is a caller's first byte. Neither TLS nor HTTP begins with it.
	preface = 0xb1
)

var errCut = errors.New("the link is cut")

func (l *Links) listen(serve func(*Conn)) {
	context.AfterFunc(l.ctx, func() { _ = l.options.Listener.Close() })
	handshakes := NewSocketTable(min(maxHandshakes, strangersShare()))
	for l.ctx.Err() == nil {
		socket, err := l.options.Listener.Accept()
		if err != nil {
			l.sleep(firstRedial) // closed, or out of descriptors
			continue
		}
		handshakes.Track(socket, http.StateNew)
		l.running.Go(func() {
			c, err := l.answer(socket)
			handshakes.Track(socket, http.StateHijacked)
			if err != nil {
				l.options.Log.Debug("caller refused", "address", socket.RemoteAddr(), "error", err)
				_ = socket.Close()
				return
			}
			if c.bulk {
				l.serveBulk(c)
				return
			}
			serve(c)
		})
	}
}

func (l *Links) answer(socket net.Conn) (*Conn, error) {
	w, err := newWire(socket)
	if err != nil {
		return nil, err
	}
	defer w.allow(l.ctx, handshakeTimeout)()
	var first [1]byte
	if _, err := io.ReadFull(w, first[:]); err != nil || first[0] != preface {
		return nil, errors.Join(errors.New("the caller is no levee process of this version"), err)
	}
	config, theirRelease, bulk := l.tls.Clone(), "", false
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		bulk = wantsBulk(hello)
		return nil, CheckEra(hello, l.era(l.role))
	}
	c, err := l.handshake(w, tls.Server(w, notingRelease(config, &theirRelease)))
	if err == nil {
		if err = l.checkRelease(c.Peer, theirRelease); err != nil {
			c.turnAway(theirRelease)
		}
	}
	if err == nil {
		c.bulk = bulk
		err = l.accept(c)
	}
	switch {
	case err != nil:
		return nil, err
	case l.conditions.Load().on(c.isSession()).cut():
		return nil, errCut
	}
	return c, nil
}

func (l *Links) keepDialing(ctx context.Context, to message.Addr) {
	warnAt, upgradedAt := time.Now().Add(warnAfter), time.Now().Add(upgradeSpread)
	for wait := firstRedial; ctx.Err() == nil; wait = min(2*wait, LongestRedial) {
		if c, err := l.call(l.ctx, to); err == nil {
			began, stop := time.Now(), context.AfterFunc(ctx, c.Close)
			l.serve(c, true)
			stop()
			if time.Since(began) > LongestRedial {
				wait, warnAt = firstRedial, time.Now().Add(warnAfter)
			}
		} else {
			level := slog.LevelDebug
			if time.Now().After(warnAt) {
				level, warnAt = slog.LevelWarn, time.Now().Add(warnEvery)
			}
			l.options.Log.Log(ctx, level, "no link", "peer", to.String(), "error", err)
			if errors.As(err, new(otherReleaseError)) && (!l.options.Upgrading || time.Now().After(upgradedAt)) {
				wait = otherReleaseRedial
			}
		}
		l.sleep(wait - rand.N(wait/2)) // so that nodes that were cut off together do not return together
	}
}

// call returns once the peer has accepted this process, which TLS alone does not show.
func (l *Links) call(ctx context.Context, to message.Addr, protocols ...string) (*Conn, error) {
	if l.conditions.Load().on(l.isNode).cut() {
		return nil, errCut
	}
	c, err := l.dial(ctx, to, protocols...)
	if err != nil {
		return nil, err
	}
	defer c.wire.allow(ctx, handshakeTimeout)()
	theirRelease, err := c.awaitWelcome()
	if err == nil {
		err = l.checkRelease(to, theirRelease)
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("refused: %w", err)
	}
	return c, nil
}

// welcome is what call waits for: a frame with the release.
func (c *Conn) welcome() { c.write([][]byte{[]byte(c.links.release())}) }

func (c *Conn) awaitWelcome() (release string, err error) {
	var size uint32
	if err := binary.Read(c.secured, binary.BigEndian, &size); err != nil {
		return "", err
	}
	name := make([]byte, min(size, maxReleaseName))
	_, err = io.ReadFull(c.secured, name)
	return string(name), err
}

func (l *Links) dial(ctx context.Context, to message.Addr, protocols ...string) (*Conn, error) {
	address, err := l.options.Resolve(to)
	if err != nil {
		return nil, err
	}
	forSession := l.isNode && to.Role == message.Control
	socket, err := dial.TCP(ctx, &net.Dialer{Timeout: dialTimeout, KeepAlive: -1, Control: l.limitSegments}, address)
	if err != nil {
		if forSession {
			l.meter.failedDial(err)
		}
		return nil, err
	}
	w, err := newWire(socket)
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	if forSession {
		l.meter.watch(w)
		if l.options.Detour != nil {
			l.options.Detour.Handshake(l.sleep)
		}
	}
	defer w.allow(ctx, handshakeTimeout)()
	w.lead = []byte{preface}
	config := l.tls.Clone()
	config.ServerName, config.NextProtos = ServerName(to), append(protocols, releaseProtocol+l.release())
	NameEra(config, l.era(to.Role))
	c, err := l.handshake(w, tls.Client(w, config))
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return c, nil
}

func (l *Links) limitSegments(_, _ string, raw syscall.RawConn) error {
	if !l.isNode {
		return nil
	}
	return FitCarrier(raw)
}

// FitCarrier keeps both ends of a TCP connection that is about to be dialled within nodeSegment.
func FitCarrier(raw syscall.RawConn) error { return limitSegments(raw, nodeSegment) }

func (l *Links) handshake(w *wire, secured *tls.Conn) (*Conn, error) {
	if err := secured.Handshake(); err != nil {
		return nil, fmt.Errorf("handshake: %w", err)
	}
	cert := secured.ConnectionState().PeerCertificates[0]
	who, err := named(cert)
	if err != nil {
		return nil, err
	}
	c := &Conn{Peer: who, links: l, generation: generationOf(cert), wire: w, secured: secured, done: make(chan struct{})}
	if !c.admitted() {
		return nil, fmt.Errorf("%s has been rekeyed since it got this certificate", who)
	}
	l.Require(who, c.generation)
	return c, nil
}
