package daemon

import (
	"sync"

	"example.com/levee/internal/node/transport"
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
	// end and timer are nil for a control process, whose connection is reliable by itself.
	end   *link.End
	timer *Timer[steady.Time]
	// spare takes turns with queued.
	spare []*message.Message
}

func newSwitchboard(peers []message.Addr) *switchboard {
	b := &switchboard{lines: make(map[message.Addr]*line, len(peers))}
	for _, peer := range peers {
		l := &line{board: b, peer: peer}
		if peer.Role == message.Storage {
			l.timer = NewTimer(steadyNow, l.flush)
			l.end = link.NewEnd(link.Options{
				Transmit: func(_ message.Addr, packet []byte) { l.conn.SendPacket(packet) },
				Drop:     func(message.Addr) { l.conn.Close() },
			})
		}
		b.lines[peer] = l
	}
	return b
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
	case l.conn == nil:
	case l.end != nil:
		for _, m := range messages {
			l.end.Send(l.peer, m)
		}
		l.end.Flush(steadyNow())
		l.timer.Set(l.end.Due())
	case len(messages) > 0:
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
		l.timer.Set(l.end.Due())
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
