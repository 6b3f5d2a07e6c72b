package catchup

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/steady"
)

// Gossip keeps a node's revisions level with its peers'. Nothing is sent while
// they agree. Its owner serialises the calls.
type Gossip struct {
	// NeedsNoRules is set for a node that only keeps the danger rules. It is current once it has all else.
	NeedsNoRules bool

	book *revision.Book
	out  message.Sender
	// servedPerSecond paces the bytes sent to each storage node, since it may be captured.
	servedPerSecond int
	// told is the state that the peers were last asked about.
	told  *revision.State
	peers []*contact
	// needed is how many more storage nodes must tell all they know before the node is current.
	needed int
	// nodeHeardAt is when the first of them did, or 0.
	nodeHeardAt steady.Time
	due         steady.Time
	// polledAt is when the last poll was sent. levelAt is when the last was sent that
	// found a peer with just this node's revisions, and vouched is that peer.
	polledAt, levelAt steady.Time
	vouched           *contact
}

type contact struct {
	addr message.Addr
	// agreed is the last state that it was seen to share, and saved the last that it also had on disk.
	agreed, saved *revision.State
	// kept is what it last had on disk: the first keptCount revisions of that state.
	kept      *revision.State
	keptCount int
	// said is what its latest note told of its book. It is nil until one has come over the present link.
	said *summary
	// first is what its first note since this node's start told.
	first *summary
	// sentUpTo is how many revisions it will have once those that last went arrive, which should be by dueBy.
	sentUpTo int
	dueBy    steady.Time
	// told says that it has told all it knew, and heard that this has counted.
	told, heard bool
	// met says that any other message has come from it.
	met bool
	// askedAt is when it was last asked, and wait how long until it is asked again. That
	// doubles for as long as the peer is not known to agree.
	askedAt steady.Time
	wait    time.Duration
	// paidUntil is when the pace will have covered what it has been sent.
	paidUntil steady.Time
	// canvassedAt is when Canvassed last asked it. levelAt is when the last poll was sent that found it with just this node's revisions.
	canvassedAt, levelAt steady.Time
}

// summary is what a peer has told of its book.
type summary struct {
	count, edition int
	bearing        uint64
	unsaved        bool
	// covered is set if this node then had every revision of the peer's that bears on reading.
	covered bool
}

// NewGossip starts with nothing known of the peers.
func NewGossip(book *revision.Book, out message.Sender, peers []message.Addr, servedPerSecond int) *Gossip {
	g := &Gossip{book: book, out: out, servedPerSecond: servedPerSecond}
	nodes := 0
	for _, addr := range peers {
		g.peers = append(g.peers, &contact{addr: addr})
		if addr.Role == message.Storage {
			nodes++
		}
	}
	if len(peers) > 0 && nodes != 1 {
		g.needed = 2
	}
	if nodes == 2 {
		g.needed = 1 // one may be down
	}
	return g
}

// SetPeers changes whom it talks with, and keeps what it knows of those that stay.
func (g *Gossip) SetPeers(peers []message.Addr) {
	contacts := make([]*contact, len(peers))
	for i, addr := range peers {
		contacts[i] = cmp.Or(g.contact(addr), &contact{addr: addr})
	}
	g.peers, g.due = contacts, 0
}

// Book returns the node's revisions.
func (g *Gossip) Book() *revision.Book { return g.book }

// Current reports whether the node may trust its peers. It may have been away, or
// have an old disk, and any one peer may be a thief who keeps quiet about its own
// rekey. So since its start, two storage nodes must have told it all that they
// know, or a control process that is itself current. But see MakeDo.
func (g *Gossip) Current() bool { return g.needed <= 0 }

// HeardNode reports whether a storage node has told all that it knows, since the start.
func (g *Gossip) HeardNode() bool { return g.nodeHeardAt != 0 }

// HeardMostNodes reports whether over half of the storage nodes have. A change of the plan that has settled is on most of them.
func (g *Gossip) HeardMostNodes() bool {
	lead := 0
	for _, c := range g.peers {
		if c.addr.Role == message.Storage && c.told {
			lead++
		} else if c.addr.Role == message.Storage {
			lead--
		}
	}
	return lead > 0 || len(g.peers) == 0
}

// loneNodeWait outlasts a node's return after a power cut, so that a thief gains nothing by calling first.
const loneNodeWait = steady.Lapse + steady.Stall + steady.Patience

// HearsOneNode reports whether the node has long waited for a second storage node, and so is not current.
func (g *Gossip) HearsOneNode(now steady.Time) bool {
	return !g.Current() && g.nodeHeardAt != 0 && now.Sub(g.nodeHeardAt) >= loneNodeWait
}

// MakeDo is for a control process that has kept its disk, while only one storage node can be reached. Another control
// process then stands in for the second, though it has just started too. If the network has no other, its own disk does.
func (g *Gossip) MakeDo(now steady.Time) {
	if !g.HearsOneNode(now) {
		return
	}
	controls := slices.DeleteFunc(slices.Clone(g.peers), func(c *contact) bool { return c.addr.Role != message.Control })
	if len(controls) == 0 || slices.ContainsFunc(controls, func(c *contact) bool { return c.told }) {
		g.needed = 0
		g.tellCurrent(now)
	}
}

// Agreed returns the last state that a peer was seen to share with this node, or nil.
func (g *Gossip) Agreed(with message.Addr) *revision.State {
	if c := g.contact(with); c != nil {
		return c.agreed
	}
	return nil
}

// Spread reports whether any storage node was seen to have a state's revisions on its disk.
func (g *Gossip) Spread(s *revision.State) bool {
	return slices.ContainsFunc(g.peers, func(c *contact) bool { return c.addr.Role == message.Storage && c.keeps(s) })
}

// Keeps reports whether a peer was seen to have a state's revisions on its disk.
func (g *Gossip) Keeps(who message.Addr, s *revision.State) bool {
	c := g.contact(who)
	return c != nil && c.keeps(s)
}

// BeganWithAtMost reports whether a peer had no more than so many revisions when this node first heard it, and had given it none.
func (g *Gossip) BeganWithAtMost(who message.Addr, count int) bool {
	c := g.contact(who)
	return c != nil && c.first != nil && c.first.count <= count
}

// CannotSave reports whether a peer has said that it has as many revisions as a state, and that they are not all on its disk.
// What it said of fewer does not count, since each new revision makes it try its disk again.
func (g *Gossip) CannotSave(who message.Addr, s *revision.State) bool {
	c := g.contact(who)
	return c != nil && c.said != nil && c.said.unsaved && c.said.count >= s.Len()
}

func (c *contact) keeps(s *revision.State) bool {
	return c.kept != nil && c.kept.FirstInclude(c.keptCount, s)
}

// LevelSince reports whether a peer that was asked after a given time had just this node's
// revisions. If not it asks, so the caller calls again. One peer is enough to show that
// the node is not cut off, since the others tell their news unasked.
func (g *Gossip) LevelSince(now, since steady.Time) bool {
	if g.levelAt > since {
		return true
	}
	asked := g.peers
	switch {
	case g.vouched != nil && g.levelAt == g.polledAt:
		asked = []*contact{g.vouched} // the links are paid for by the byte
	case now.Sub(g.polledAt) < steady.Moment:
		return false
	}
	g.polledAt = now
	for _, c := range asked {
		g.send(now, c, &revision.Note{Ask: true, Poll: now})
	}
	return false
}

// OutOfStep reports whether a peer has yet to be seen to have just this node's revisions.
func (g *Gossip) OutOfStep(with message.Addr) bool {
	c := g.contact(with)
	return c != nil && c.agreed != g.book.State()
}

// MayHaveMore reports whether a peer has more revisions than this node, or has not said since it was last away.
func (g *Gossip) MayHaveMore(who message.Addr) bool {
	c := g.contact(who)
	return c != nil && (c.said == nil || c.said.count > g.book.State().Len())
}

// MayHaveLaterPlan reports whether a peer has amendments that this node lacks, or has not said since it was last away.
func (g *Gossip) MayHaveLaterPlan(who message.Addr) bool {
	c := g.contact(who)
	return c != nil && (c.said == nil || c.said.edition > len(g.book.State().Amendments))
}

// MayReadOtherwise reports whether a peer may have a revision that this node lacks, and that bears on what the logs mean.
func (g *Gossip) MayReadOtherwise(who message.Addr) bool {
	c := g.contact(who)
	return c != nil && (c.said == nil || !c.said.covered && c.said.bearing != g.book.State().Bearing())
}

func (g *Gossip) contact(addr message.Addr) *contact {
	if i := slices.IndexFunc(g.peers, func(c *contact) bool { return c.addr == addr }); i >= 0 {
		return g.peers[i]
	}
	return nil
}

// Due returns when Tick must next be called.
func (g *Gossip) Due() steady.Time {
	if g.told != g.book.State() {
		return 0
	}
	return g.due
}

// Tick asks the peers that are not known to agree.
func (g *Gossip) Tick(now steady.Time) {
	if now < g.Due() {
		return
	}
	state := g.book.State()
	g.due = steady.Never
	for _, c := range g.peers {
		if state != g.told {
			c.wait = 0
		}
		if c.saved == state && (g.Current() || c.heard) {
			continue
		}
		if now >= c.askedAt.Add(c.wait) {
			g.ask(now, c)
		}
		g.due = min(g.due, c.askedAt.Add(c.wait))
	}
	g.told = state
}

func (g *Gossip) ask(now steady.Time, c *contact) {
	c.askedAt, c.wait = now, min(max(steady.Moment, 2*c.wait), steady.Stall)
	g.send(now, c, &revision.Note{Ask: true})
}

// Met says that another kind of message has come from a peer. If it has yet to be
// heard, as when their link has only now come up, it is asked without further delay.
func (g *Gossip) Met(now steady.Time, from message.Addr) {
	if g.due == steady.Never {
		return
	}
	c := g.contact(from)
	if c != nil && (g.OutOfStep(from) || !g.Current() && !c.heard) && (!c.met || now.Sub(c.askedAt) >= 2*steady.Moment) {
		c.met = true
		g.ask(now, c)
	}
}

// Connected says that a link to a peer has come up. It may have another disk, or have missed a note.
func (g *Gossip) Connected(now steady.Time, with message.Addr) {
	if c := g.contact(with); c != nil {
		c.saved, c.kept, c.said, c.wait, c.sentUpTo = nil, nil, nil, 0, 0
		g.ask(now, c)
		g.due = min(g.due, now.Add(c.wait))
	}
}

// Take handles a note from a peer, which may be captured.
func (g *Gossip) Take(now steady.Time, from message.Addr, note *revision.Note) {
	c := g.contact(from)
	if c == nil {
		return
	}
	added := g.book.Add(note.Revisions...) == nil
	if note.Bulky() && c.said != nil && note.Count < c.said.count {
		return // a later note has overtaken it, and says better what the peer has
	}
	state := g.book.State()
	level, behind := note.Digest == state.Digest, state.Lacks(note.Have)
	extends := state.Extends(note)
	toldAll := extends || note.All && added || note.List && !behind
	c.said = &summary{note.Count, note.Edition, note.Bearing, note.Unsaved, toldAll || note.Bearing == state.Bearing()}
	c.first = cmp.Or(c.first, c.said)
	if extends && !note.Unsaved {
		c.kept, c.keptCount = state, note.Count
		if level {
			c.keptCount = state.Len()
		}
	} else if note.Count > 0 && note.Count < c.keptCount || c.saved == state {
		c.kept = nil
	}
	if level {
		c.agreed = state
	} else if c.agreed == state {
		c.agreed = nil
	}
	if level && !note.Unsaved {
		c.saved = state
	} else if c.saved == state {
		c.saved, c.wait, g.due = nil, steady.Moment, min(g.due, now.Add(steady.Moment))
	}
	if level && note.Echo <= now {
		c.levelAt = max(c.levelAt, note.Echo)
	}
	if level && g.levelAt < note.Echo && note.Echo <= g.polledAt {
		g.levelAt, g.vouched = note.Echo, c
	}
	if c.told = c.told || toldAll; !c.heard && (toldAll || g.NeedsNoRules && state.DiffersOnlyInRules(note)) {
		g.hear(now, c, note)
	}
	if c.paidUntil.Sub(now) > steady.Patience {
		return
	}
	reply := revision.Note{Echo: note.Poll}
	switch {
	case note.List:
		reply.Revisions, reply.All = state.RulesLast(note.Have, Portion/4)
		reply.List = behind && !note.All && note.Revisions == nil // never in reply to a reply
	case !note.Ask:
		return
	case level:
	case extends && (note.Count >= c.sentUpTo || now >= c.dueBy):
		reply.Revisions, reply.All = state.RulesLast(state.IDs()[:note.Count], Portion/4)
		c.sentUpTo, c.dueBy = note.Count+len(reply.Revisions), now.Add(steady.Lapse+crossing(&reply))
	case extends: // they are on their way
	case note.Count > state.Len():
		reply.Ask = true // the peer can probably tell what is lacking, without a list
	default:
		reply.List = true
	}
	if reply.List {
		reply.Have = state.IDs()
	}
	g.send(now, c, &reply)
}

// bulkPerSecond is the bytes that a bulky note can count on: a quarter of the narrowest link, which other replicas send to as well.
const bulkPerSecond = 8 << 10

// crossing returns how much longer than a small one a note may take to arrive.
func crossing(note *revision.Note) time.Duration {
	if !note.Bulky() {
		return 0
	}
	return time.Duration(note.Size()) * time.Second / bulkPerSecond
}

// Crossing returns how long the bulk of a state's revisions may yet take to reach the storage node that has most of them.
func (g *Gossip) Crossing(s *revision.State) time.Duration {
	most := 0
	for _, c := range g.peers {
		if c.addr.Role == message.Storage && c.kept != nil {
			most = max(most, c.keptCount)
		}
	}
	return crossing(&revision.Note{Revisions: s.Signed()[min(most, s.Len()):]})
}

// hear takes a peer's word that it knows of no other revision.
func (g *Gossip) hear(now steady.Time, c *contact, note *revision.Note) {
	before := g.Current()
	switch {
	case c.addr.Role == message.Storage:
		c.heard, g.needed, g.nodeHeardAt = true, g.needed-1, cmp.Or(g.nodeHeardAt, now)
	case note.Current:
		c.heard, g.needed = true, 0
	}
	if !before && g.Current() {
		g.tellCurrent(now)
	}
}

// tellCurrent is for the peers that may be waiting for that.
func (g *Gossip) tellCurrent(now steady.Time) {
	for _, c := range g.peers {
		g.send(now, c, &revision.Note{})
	}
}

func (g *Gossip) send(now steady.Time, c *contact, note *revision.Note) {
	note.Stamp(g.book)
	note.Current = g.Current()
	if c.addr.Role != message.Control {
		c.paidUntil = max(c.paidUntil, now).Add(time.Duration(note.Size()) * time.Second / time.Duration(g.servedPerSecond))
	}
	g.out.Send(c.addr, &message.Message{Revisions: note})
}
