package control

import (
	"slices"
	"sync"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// Whoever reads the links must not wait for the lock, or a slow ledger would hold up receipts. So messages wait here.
//
// Fresh ones keep the order in which they came, so a batch is entered before any reply that names it. Fetched batches and
// segments are the backlog, which gets the lock only after them. It has a line for each sender, node and chain, and lines take turns.
// A new batch joins a line only to follow its parent, and is fresh again once that has been entered.
const (
	// A sender's link goes unread while so many bytes of its messages wait. A peer's room holds the backlog of a few minutes' outage.
	nodeRoom, peerRoom = 256 << 10, 32 << 20
	// letterRoom is what a message takes beyond its frame.
	letterRoom = 256
	// A letter of under shortLetter bytes is more likely to mend a gap in fresh batches than to be part of an outage's.
	// So many of those may pass a longer one.
	shortLetter, mostPassing = 8 << 10, 16
)

// letter is a message that waits for the lock.
type letter struct {
	// from has sent it. about is the storage node whose message from has relayed, or else from itself.
	from, about message.Addr
	// peer is from and node is about, or nil if that is not one.
	peer *peer
	node *storageNode
	m    *message.Message
	// checked has its batches' tags.
	checked ledger.Checked
	// stage says whether a new batch has gone to the backups and peers already.
	stage pushStage

	size    int
	cameAt  steady.Time
	session *session
}

// session is one connection's part of the mail.
type session struct {
	bytes int
	ended bool
}

// line is a part of the backlog that must keep its order. Its first letter stays in it until it has been handled.
type line struct {
	letters []*letter
}

// lineKey has a zero chain for segments.
type lineKey struct {
	from, about message.Addr
	log         signedlog.Log
	chain       signedlog.Incarnation
}

func (l *letter) lineKey() lineKey {
	key := lineKey{from: l.from, about: l.about}
	if b := l.m.Push; b != nil {
		key.log, key.chain = b.Log, b.Head.Incarnation
	} else if reply := l.m.Batches; reply != nil {
		key.log, key.chain = reply.Fetch.Log, reply.Fetch.After.Incarnation
	}
	return key
}

// mail is safe for concurrent use.
type mail struct {
	mu       sync.Mutex
	sessions map[message.Addr]*session
	fresh    []*letter
	lines    map[lineKey]*line
	// turns has the lines that are not taken, in the order of their turns. passing counts the letters that have passed the first.
	turns   []*line
	passing int
}

func newMail() *mail {
	return &mail{sessions: map[message.Addr]*session{}, lines: map[lineKey]*line{}}
}

// isBacklog reports whether a message is part of a transfer that no receipt and no probe waits for.
func isBacklog(m *message.Message) bool {
	return m.Batches != nil || m.SegmentRequest != nil || m.SegmentReply != nil || m.Copies != nil
}

func (ml *mail) add(l *letter) {
	ml.mu.Lock()
	defer ml.mu.Unlock()
	if ml.sessions[l.from] == nil {
		ml.sessions[l.from] = new(session)
	}
	l.session = ml.sessions[l.from]
	l.session.bytes += l.size + letterRoom
	key := l.lineKey()
	ln := ml.lines[key]
	if !isBacklog(l.m) && (ln == nil || l.m.Push == nil) {
		ml.fresh = append(ml.fresh, l)
		return
	}
	if ln == nil {
		ln = new(line)
		ml.lines[key], ml.turns = ln, append(ml.turns, ln)
	}
	ln.letters = append(ln.letters, l)
}

// takeFresh returns the oldest fresh letter if it is wanted, and otherwise nil. The caller holds the process's lock.
func (ml *mail) takeFresh(wanted func(*letter) bool) *letter {
	ml.mu.Lock()
	defer ml.mu.Unlock()
	if len(ml.fresh) == 0 || !wanted(ml.fresh[0]) {
		return nil
	}
	l := ml.fresh[0]
	if ml.fresh[0] = nil; len(ml.fresh) == 1 {
		ml.fresh = ml.fresh[:0]
	} else {
		ml.fresh = ml.fresh[1:]
	}
	l.session.bytes -= l.size + letterRoom
	return l
}

// takeBacklog returns the letter whose turn it is, unless so many are out already. The caller must then call finish.
func (ml *mail) takeBacklog(most int) *letter {
	ml.mu.Lock()
	defer ml.mu.Unlock()
	if len(ml.turns) == 0 || len(ml.lines)-len(ml.turns) >= most {
		return nil
	}
	next := 0
	if ml.passing < mostPassing {
		next = max(0, slices.IndexFunc(ml.turns, func(ln *line) bool { return ln.letters[0].size < shortLetter }))
	}
	ln := ml.turns[next]
	ml.turns = slices.Delete(ml.turns, next, next+1)
	if ml.passing++; next == 0 {
		ml.passing = 0
	}
	return ln.letters[0]
}

// finish takes a letter out of its line.
func (ml *mail) finish(l *letter) {
	ml.mu.Lock()
	defer ml.mu.Unlock()
	key := l.lineKey()
	ln := ml.lines[key]
	l.session.bytes -= l.size + letterRoom
	ln.letters[0], ln.letters = nil, ln.letters[1:]
	for len(ln.letters) > 0 && ln.letters[0].m.Push != nil {
		ml.fresh, ln.letters = append(ml.fresh, ln.letters[0]), ln.letters[1:]
	}
	if len(ln.letters) > 0 {
		ml.turns = append(ml.turns, ln)
	} else {
		delete(ml.lines, key)
	}
}

// endSession has the letters that a broken link has left waiting count as lost. The caller holds the
// process's lock, and so must whoever reads a session's ended.
func (ml *mail) endSession(from message.Addr) {
	ml.mu.Lock()
	defer ml.mu.Unlock()
	if s := ml.sessions[from]; s != nil {
		s.ended = true
		delete(ml.sessions, from)
	}
}

func (ml *mail) full(from message.Addr) bool {
	room := nodeRoom
	if from.Role == message.Control {
		room = peerRoom
	}
	ml.mu.Lock()
	defer ml.mu.Unlock()
	s := ml.sessions[from]
	return s != nil && s.bytes >= room
}

// count returns how many fresh letters wait, and how many lines of the backlog.
func (ml *mail) count() (fresh, lines int) {
	ml.mu.Lock()
	defer ml.mu.Unlock()
	return len(ml.fresh), len(ml.lines)
}

// waited returns for how long the oldest fresh letter has.
func (ml *mail) waited(now steady.Time) time.Duration {
	ml.mu.Lock()
	defer ml.mu.Unlock()
	if len(ml.fresh) == 0 {
		return 0
	}
	return max(0, now.Sub(ml.fresh[0].cameAt))
}
