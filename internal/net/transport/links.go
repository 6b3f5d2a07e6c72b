package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/proto/message"
)

// Handler is told what happens on the links. Calls about one peer come in order
// and never overlap: Up, each Receive, Down, and then Up for its next Conn.
// Calls about different peers are concurrent.
type Handler struct {
	// Accept says who may call. Nil means that the process only dials.
	Accept func(from message.Addr) bool
	// Receive gets each packet or frame, which is valid only during the call. A control
	// process reads all datagrams on one goroutine, so a call that blocks holds back everyone's.
	Receive func(c *Conn, data []byte)
	// Drained, if set, is called after each batch of calls to Receive. Work that need not be done for every
	// packet belongs here.
	Drained  func()
	Up, Down func(c *Conn)
	// AcceptBulk, if set, says who may open a Bulk now. Bulk is then given it, and it is closed on return.
	// Neither is in any order with the other calls.
	AcceptBulk func(from message.Addr) bool
	Bulk       func(b *Bulk)
}

// A Detour may delay or lose packets. The simulator imitates a slow link with one.
type Detour interface {
	// Send and Receive copy the packet, and have Run pass it to next unless it is lost.
	Send(packet []byte, next func([]byte)) (arrives bool)
	Receive(packet []byte, next func([]byte))
	// Handshake sleeps for as long as a new session's handshake takes.
	Handshake(sleep func(time.Duration))
	Run(ctx context.Context)
}

// Options configure a process's links.
type Options struct {
	Handler
	Identity Identity
	// Listener takes the calls that Accept allows. Links closes it.
	Listener net.Listener
	// Datagrams is a control process's socket from ListenBeside. Links closes it.
	Datagrams *net.UDPConn
	// Resolve finds a peer's host and port. It is asked before every dial.
	Resolve func(message.Addr) (string, error)
	// Detour, if set, is passed by every packet of a storage node's sessions.
	Detour Detour
	// Era, if set, returns the process's era, for the links on which a process of that role is called.
	Era func(called message.Role) int
	Log *slog.Logger

	// Upgrading says that peers of another release are about to restart with this one.
	Upgrading bool
	// release is set by tests, in place of the program's.
	release string
}

// Links is all of one process's connections. It is safe for concurrent use.
type Links struct {
	options Options
	// isNode says that the process is a storage node.
	isNode      bool
	role        message.Role
	tls         *tls.Config
	ctx         context.Context
	cancel      context.CancelFunc
	running     sync.WaitGroup
	listening   sync.Once
	generations generations
	conditions  atomic.Pointer[Conditions]
	meter       meter
	// otherReleases has an otherReleaseError for each peer that was last met with one.
	otherReleases sync.Map
	// port is nil where Options have no Datagrams.
	port *port

	mu      sync.Mutex
	conns   map[message.Addr]*Conn
	dialing map[message.Addr]context.CancelFunc
}

// New prepares a process's links. Nothing reaches the Handler before Listen or Start.
func New(o Options) (*Links, error) {
	config, err := o.Identity.config()
	if err != nil {
		return nil, err
	}
	self, _ := named(config.Certificates[0].Leaf) // peers refuse a certificate that names no process
	l := &Links{options: o, role: self.Role, isNode: self.Role == message.Storage, tls: config, conns: map[message.Addr]*Conn{}, dialing: map[message.Addr]context.CancelFunc{}}
	l.conditions.Store(new(Conditions))
	if l.isNode {
		// The default, a hybrid with ML-KEM, would double the handshake's bytes.
		config.CurvePreferences = []tls.CurveID{tls.X25519}
	}
	if o.Datagrams != nil {
		if l.port, err = newPort(o.Datagrams); err != nil {
			return nil, err
		}
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l, nil
}

// Listen takes calls before Start.
func (l *Links) Listen() {
	if l.options.Listener != nil {
		l.listening.Do(func() { l.running.Go(func() { l.listen(func(c *Conn) { l.serve(c, false) }) }) })
	}
}

// Start takes calls, and keeps a connection to each of the given peers until
// Close. Of two processes, only one may dial the other.
func (l *Links) Start(dial ...message.Addr) {
	l.Listen()
	if l.port != nil {
		l.port.start(&l.running, l.drained)
	}
	if l.options.Detour != nil {
		l.running.Go(func() { l.options.Detour.Run(l.ctx) })
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dialMore(dial)
}

// DialOnly replaces the peers that it keeps a connection to.
func (l *Links) DialOnly(peers ...message.Addr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for to, hangUp := range l.dialing {
		if !slices.Contains(peers, to) {
			hangUp()
			delete(l.dialing, to)
		}
	}
	l.dialMore(peers)
}

func (l *Links) dialMore(peers []message.Addr) {
	for _, to := range peers {
		if l.dialing[to] == nil {
			ctx, hangUp := context.WithCancel(l.ctx)
			l.dialing[to] = hangUp
			l.running.Go(func() { l.keepDialing(ctx, to) })
		}
	}
}

// Close ends every connection and waits for the Handler's last call.
func (l *Links) Close() {
	l.cancel()
	if l.port != nil {
		l.port.close()
	}
	l.running.Wait()
}

func (l *Links) drained() {
	if l.options.Drained != nil {
		l.options.Drained()
	}
}

func (l *Links) connTo(who message.Addr) *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conns[who]
}

// serve reads a connection until it ends. It replaces any earlier one with
// the same peer, which may be left over from before that peer's restart.
func (l *Links) serve(c *Conn, caller bool) {
	defer close(c.done)
	defer context.AfterFunc(l.ctx, c.Close)()
	l.mu.Lock()
	earlier := l.conns[c.Peer]
	l.conns[c.Peer] = c
	l.mu.Unlock()
	if earlier != nil {
		earlier.Close()
		<-earlier.done
	}
	err := c.run(caller)
	l.options.Log.Debug("link down", "peer", c.Peer.String(), "error", err)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns[c.Peer] == c {
		delete(l.conns, c.Peer)
	}
}

func (l *Links) sleep(d time.Duration) {
	select {
	case <-l.ctx.Done():
	case <-time.After(d):
	}
}
