package daemon

import (
	"context"
	"sync"
	"sync/atomic"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/link"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
)

// switchboard is a control node's message.Sender, with a line for each peer. Send only
// queues: the node sends under its lock, and a write to a socket may hand the core to the
// process that it wakes, while every query waits. Whoever has called the node then takes
// the lines that have work and flushes them, and several may do so at once.
type switchboard struct {
	// lines does not change.
	lines map[message.Addr]*line
	// timer serves all the lines to storage nodes, and dues has each one's time, in the order of timed.
	// Nearly all those times are called off by a packet, so a timer for each would mostly ring in vain.
	timer *bell.Timer[steady.Time]
	timed []*line
	dues  []atomic.Int64

	// mu guards these and each line's queue. No other lock is taken under it.
	mu sync.Mutex
	// sending have messages queued. heard have had a packet, and may owe an acknowledgement.
	sending, heard []*line
}

// line is the way to one storage node or control process, through all its connections.
type line struct {
	board  *switchboard
	peer   message.Addr
	queued []*message.Message

	mu sync.Mutex
	// conn is nil between connections.
	conn *transport.Conn
	// end and due are nil for a control process, whose connection is reliable by itself.
	end *link.End
	due *atomic.Int64
	// spare takes turns with queued.
	spare []*message.Message
}

func newSwitchboard(ctx context.Context, peers []message.Addr) (b *switchboard, err error) {
	b = &switchboard{lines: make(map[message.Addr]*line, len(peers)), dues: make([]atomic.Int64, len(peers))}
	for _, peer := range peers {
		l := &line{board: b, peer: peer}
		if peer.Role == message.Storage {
			l.due, b.timed = &b.dues[len(b.timed)], append(b.timed, l)
			l.end = link.NewEnd(link.Options{
				Transmit: func(_ message.Addr, packet []byte) { l.conn.SendPacket(packet) },
				Drop:     func(message.Addr) { l.conn.Close() },
			})
		}
		b.lines[peer] = l
	}
	b.timer, err = bell.New(ctx, steadyNow, b.flushDue)
	return b, err
}

func (b *switchboard) flushDue() {
	now, next := steadyNow(), steady.Never
	for i, l := range b.timed {
		if due := steady.Time(b.dues[i].Load()); due <= now {
			l.flush()
		} else {
			next = min(next, due)
		}
	}
	b.timer.Set(next)
}

// setDue needs l.mu. It notes the time before it sets the timer, so a ring in between cannot lose it.
func (l *line) setDue() {
	due := l.end.Due()
	l.due.Store(int64(due))
	l.board.timer.Set(due)
}

func (b *switchboard) has(peer message.Addr) bool { return b.lines[peer] != nil }

func (b *switchboard) Send(to message.Addr, m *message.Message) {
	l := b.lines[to]
	if l == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if l.queued = append(l.queued, m); len(l.queued) == 1 {
		b.sending = append(b.sending, l)
	}
}

// takeSending returns the lines that have been given messages since it was last called.
func (b *switchboard) takeSending() (taken []*line) {
	b.mu.Lock()
	defer b.mu.Unlock()
	taken, b.sending = b.sending, nil
	return taken
}

// takeHeard returns the lines that have had a packet. It leaves out those with
// messages queued, since their acknowledgements can go with those.
func (b *switchboard) takeHeard() (taken []*line) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, l := range b.heard {
		if len(l.queued) == 0 {
			taken = append(taken, l)
		}
	}
	b.heard = b.heard[:0]
	return taken
}

func flush(lines []*line) {
	for _, l := range lines {
		l.flush()
	}
}

func (l *line) flush() {
	l.mu.Lock()
	defer l.mu.Unlock()
	messages := l.takeQueued()
	defer clear(messages)
	switch {
	case l.end != nil: // which has no session between connections
		for _, m := range messages {
			l.end.Send(l.peer, m)
		}
		l.end.Flush(steadyNow())
		l.setDue()
	case l.conn != nil && len(messages) > 0:
		frames := make([][]byte, len(messages))
		for i, m := range messages {
			frames[i] = message.Encode(m)
		}
		l.conn.SendFrames(frames...)
	}
}

// takeQueued needs l.mu, which keeps the messages in order until they are sent.
func (l *line) takeQueued() []*message.Message {
	l.board.mu.Lock()
	defer l.board.mu.Unlock()
	l.queued, l.spare = l.spare[:0], l.queued
	return l.spare
}

// up comes before the node is told, so all that is queued was meant for an earlier connection.
func (l *line) up(c *transport.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.takeQueued())
	if l.conn = c; l.end != nil {
		l.end.Up(steadyNow(), l.peer)
		l.setDue()
	}
}

func (l *line) down() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn = nil; l.end != nil {
		l.end.Down(l.peer)
	}
}

// receive returns the frames that a storage node's packet completes.
func (l *line) receive(packet []byte) [][]byte {
	l.mu.Lock()
	frames := l.end.Frames(steadyNow(), l.peer, packet)
	l.mu.Unlock()
	l.board.mu.Lock()
	defer l.board.mu.Unlock()
	l.board.heard = append(l.board.heard, l)
	return frames
}
