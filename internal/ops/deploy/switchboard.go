package deploy

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/dial"
	"example.com/levee/internal/platform/files"
)

// A storage machine behind NAT takes no calls. So it keeps a line open to a control
// machine's supervisor, whose switchboard puts the root's calls through. A call has its own
// TLS from the root to the machine, so the switchboard can neither read nor forge it.
//
// Lines and calls come to the supervisor's own port, and name their protocol in the handshake.
// A caller then sends a machine's name and a newline. The switchboard sends ring along that
// machine's line, and passes the machine's ring back. After that it copies bytes both ways.
const (
	lineProtocol, callProtocol = "levee-line", "levee-call"

	ring = "\a"
)

// Switchboard holds a line for each machine. Its zero value is ready, and it is safe for concurrent use.
type Switchboard struct {
	mu    sync.Mutex
	jacks map[string]*jack
}

// jack is where one machine's line waits.
type jack struct {
	// waiting has room for one.
	waiting chan line
	// generation is the highest that the machine has shown. A thief's older certificate cannot displace its line.
	generation int
}

// line is a machine's connection, which lasts until it is hung up.
type line struct {
	*tls.Conn
	hangUp func()
}

// Attach has a server take lines and calls until ctx ends. Its listener must use ProveMachine.
func (s *Switchboard) Attach(ctx context.Context, server *http.Server) {
	handler := func(serve func(context.Context, *tls.Conn)) func(*http.Server, *tls.Conn, http.Handler) {
		return func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			server.ConnState(conn, http.StateHijacked) // it is no stranger now, and must not make way for one
			serve(ctx, conn)
		}
	}
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){lineProtocol: handler(s.hold), callProtocol: handler(s.putThrough)}
}

// proveSwitchboard returns the settings for a machine that opens a line. Those admit it to nothing else.
func (d *Directory) proveSwitchboard(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	// A machine of another era would displace the real one's line. One that knows no revisions goes by its manifest.
	if err := transport.CheckEra(hello, int(d.KnownEra())); err != nil && transport.CheckEra(hello, int(d.Era())) != nil {
		return nil, errors.Join(ErrOtherEra, err)
	}
	var own transport.Identity
	if err := files.ReadChecked(d.File(machineFile), &own); err != nil {
		return nil, err
	}
	return own.AdmittingServers(lineProtocol)
}

// jackName returns that of a machine's jack, for a connection that opens a line or calls one. Pins have jacks
// of their own, so that whoever has the root can neither take the master key's calls nor displace their lines.
func jackName(conn *tls.Conn, host string) string {
	if isPinName(conn.ConnectionState().ServerName) {
		return pinName(host)
	}
	return machineName(host)
}

// jackFor needs the lock.
func (s *Switchboard) jackFor(name string) *jack {
	if s.jacks == nil {
		s.jacks = map[string]*jack{}
	}
	if s.jacks[name] == nil {
		s.jacks[name] = &jack{waiting: make(chan line, 1)}
	}
	return s.jacks[name]
}

// hold returns once a line has been used or replaced.
func (s *Switchboard) hold(ctx context.Context, conn *tls.Conn) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	setKeepAlive(conn, net.KeepAliveConfig{}) // the machine's own are enough, and it pays for both
	if s.plugIn(line{conn, hangUp}) {
		<-ctx.Done()
	}
}

func (s *Switchboard) plugIn(l line) bool {
	names, generation := transport.ServerShown(l.ConnectionState())
	// Only a machine's own certificate has just one name.
	if len(names) != 1 || !strings.HasSuffix(names[0], jackName(l.Conn, "")) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	j := s.jackFor(names[0])
	if generation < j.generation {
		return false
	}
	select {
	case earlier := <-j.waiting:
		earlier.hangUp()
	default:
	}
	j.generation = generation
	j.waiting <- l
	return true
}

// putThrough waits for a machine for as long as the caller does. It may be between two lines, since each serves one call.
func (s *Switchboard) putThrough(ctx context.Context, caller *tls.Conn) {
	fromCaller := bufio.NewReader(caller)
	host, err := fromCaller.ReadSlice('\n')
	if err != nil {
		return
	}
	s.mu.Lock()
	j := s.jackFor(jackName(caller, strings.TrimSpace(string(host))))
	s.mu.Unlock()
	// The caller says no more until it has the ring, so a read that ends sooner means that it has gone.
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // the server closes the caller when it stops
	defer cancel()
	go func() {
		_, _ = fromCaller.Peek(1)
		cancel()
	}()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case l := <-j.waiting:
			if l.answers(ctx) {
				l.join(ctx, caller, fromCaller)
			}
			l.hangUp()
		}
	}
}

// answers rings a line, which its machine may have left.
func (l line) answers(ctx context.Context) bool {
	defer context.AfterFunc(ctx, l.hangUp)()
	setKeepAlive(l.Conn, duringCalls)
	_, err := io.WriteString(l, ring)
	return err == nil && awaitRing(l) == nil
}

// join copies until either end has gone. It leaves fromCaller alone until spoken has ended.
func (l line) join(spoken context.Context, caller net.Conn, fromCaller io.Reader) {
	go func() {
		_, _ = io.Copy(caller, io.MultiReader(strings.NewReader(ring), l))
		_ = caller.Close()
	}()
	<-spoken.Done()
	_, _ = io.Copy(l, fromCaller)
}

func awaitRing(conn io.Reader) error {
	_, err := io.ReadFull(conn, make([]byte, len(ring)))
	return err
}

// setKeepAlive also has the kernel end a connection that is cut while it sends.
func setKeepAlive(conn *tls.Conn, config net.KeepAliveConfig) {
	if tcp, ok := conn.NetConn().(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil && tcp.SetKeepAliveConfig(config) == nil {
			_ = dial.GiveUpAfter(cutTimeout)("", "", raw) // it fails only on a closed socket
		}
	}
}
