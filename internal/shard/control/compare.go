package control

import (
	"encoding/binary"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/fresh"
)

// Alarms and operators' actions bear no label, and a log that has not been read looks like one with nothing
// in it. So a process counts its records as whole only from a comparison made since it was last away.

// comparer knows of which subregions the process has every record that has been confirmed.
type comparer struct {
	out     message.Sender
	clock   *timekeeping
	layout  *layout
	peers   *peers
	wipes   *wipes
	gossip  *catchup.Gossip
	startup *startup
	disk    disk.Disk

	// of covers the followed subregions.
	of []comparison
	// tellAt is when the peers are next told how the office logs stand, and reviewAt when those are next looked at.
	tellAt, reviewAt steady.Time
	// awayIn and awayAt are when the process last found that it may have been paused.
	awayIn fresh.Round
	awayAt steady.Time
	// meetUntil is a while after a replica's link last came up.
	meetUntil steady.Time
	// origin is the disk's. metSaved is set once metKey has it.
	origin   []byte
	metSaved bool
	refill
}

type comparison struct {
	// wholeAt is when the records were last found whole, or 0 if they have not been since the start.
	wholeAt steady.Time
	// recovered is set once it has whatever an earlier start of the process may have confirmed.
	recovered bool
	// stocked is set unless the process started with none of the subregion's logs, and has never had them whole.
	stocked bool
	// met is set once it has whatever the process may have confirmed with another replica on an earlier disk.
	met bool
	// level has each peer's word from when its office log was last the same.
	level map[*peer]levelWord
}

type levelWord struct {
	message.OfficeState
	at steady.Time
}

// assembleComparison makes the parts that know what has been read, and gives them to those that ask.
func (n *Node) assembleComparison() error {
	n.comparer = comparer{out: n.Out, clock: &n.clock, layout: &n.layout, peers: &n.peers, wipes: &n.wipes, gossip: n.gossip, startup: &n.startup, disk: n.Disk}
	for _, sub := range n.layout.subregions {
		n.comparer.of = append(n.comparer.of, comparison{stocked: n.hadRead(sub), level: map[*peer]levelWord{}})
	}
	n.wipes = wipes{plan: n.Plan, disk: n.Disk, clock: &n.clock, layout: &n.layout, probes: &n.probes, peers: &n.peers, office: n.office, comparer: &n.comparer}
	n.peers.comparer, n.intake.wipes, n.assessor.wipes = &n.comparer, &n.wipes, &n.wipes
	n.follower.startup, n.follower.backlog.firstTurns = &n.startup, n.FirstFetches
	if n.Plan.IsStandby(n.Index) {
		n.follower.backlog.firstTurns = max(n.FirstFetches, wakingTurns)
	}
	n.comparer.loadMet(n.Origin)
	return n.wipes.load()
}

// tick looks at every subregion once a heartbeat.
func (c *comparer) tick() {
	if c.clock.Steady() < c.reviewAt {
		return
	}
	c.reviewAt = c.clock.Steady().Add(heartbeat)
	for _, sub := range c.layout.subregions {
		c.wipes.note(sub)
		c.whole(sub)
	}
	c.saveMet()
	c.saveExchanged()
	c.wipes.saveIfDue()
}

// wasAway voids every comparison so far. After a pause, old replies and peers' words may still be waiting to be read.
func (c *comparer) wasAway(in fresh.Round) { c.awayIn, c.awayAt = in, c.clock.Steady() }

func (c *comparer) state(sub *subregion) *comparison { return &c.of[sub.index-c.layout.followed.First] }

func recordsDigest(sub *subregion) uint64 {
	digest := sub.office.Vector().Digest()
	return binary.BigEndian.Uint64(digest[:])
}

// tell returns how the followed office logs stand, at least once a heartbeat, and otherwise nil.
func (c *comparer) tell() (all []message.OfficeState) {
	if c.clock.Steady() < c.tellAt {
		return nil
	}
	if c.tellAt = c.clock.Steady().Add(heartbeat); c.meeting() {
		c.tellAt = c.clock.Steady().Add(2 * tellEvery)
	}
	for _, sub := range c.layout.subregions {
		state := c.state(sub)
		all = append(all, message.OfficeState{Digest: recordsDigest(sub), Compared: state.recovered, Stocked: state.stocked, Unbroken: c.unbroken(state), Unmet: !state.met,
			Unsynced: sub.view.AwaitedSyncs > 0})
	}
	return all
}

// hear takes what a peer has told since a given time, and offers it the logs that have differed for more than a moment.
func (c *comparer) hear(p *peer, told []message.OfficeState, since steady.Time) {
	var offer []message.Holding
	for i, word := range told {
		s := p.followed.First + i
		if !c.layout.followed.Contains(s) {
			continue
		}
		sub, now := c.layout.subregion(s), c.clock.Steady()
		if level := c.state(sub).level; word.Digest == recordsDigest(sub) {
			level[p] = levelWord{word, min(since, now)}
		} else if now.Sub(level[p].at) > 3*heartbeat/2 {
			offer = append(offer, catchup.Holding(sub.office))
		}
	}
	if offer != nil {
		c.out.Send(p.addr, &message.Message{Offer: offer})
	}
}

// levelWith returns a peer's word about a subregion, and whether this process has all the records that the peer has.
func (c *comparer) levelWith(p *peer, sub *subregion) (_ levelWord, level bool) {
	word, claim := c.state(sub).level[p], p.sources[sub.office.Log]
	return word, word.at > c.awayAt && c.clock.Steady().Sub(word.at) < steady.Lapse && (claim == nil || claim.Matched())
}

// recordsRead reports whether the process has all the records that the holder has named since it was last away.
// Revisions count too, since they have entries in the operator log.
func (c *comparer) recordsRead(h *holder) bool {
	return !h.node.down && h.node.replied > max(h.debt.awayIn, c.awayIn) && h.office.Matched() && !c.gossip.MayHaveMore(sender(h.node.leader, h.node))
}

// whole reports whether the process has a subregion's records, but for any that only replicas have: see mayBeAmongReplicas.
//
// A record can be confirmed by one holder, or by two replicas, so it takes all the holders or all the replicas.
// A replica that has started since may have lost what it confirmed with a holder that is now away. So the replicas do only if each
// has recovered, or one has kept up without a break. Most of the holders will do only for a process that has kept up,
// and hears every replica, since each record goes to all that its writer reaches. A silent replica may be with the other holder.
func (c *comparer) whole(sub *subregion) bool {
	state, now := c.state(sub), c.clock.Steady()
	c.wipes.review(sub)
	read, trusted := 0, 0
	for place, h := range sub.holders {
		if c.recordsRead(h) {
			if read++; !c.wipes.state(sub).Holders[place].Wiped {
				trusted++
			}
		}
	}
	most, replicas, unbroken := 2*trusted > len(sub.holders), true, c.unbroken(state)
	state.recovered = state.recovered || most && c.startup.sawBeginning(sub)
	present, recovered := unbroken, state.recovered
	for _, p := range c.peers.all {
		if p.owned.Contains(sub.index) {
			word, level := c.levelWith(p, sub)
			present = present && now.Sub(p.heardAt) < steady.Lapse
			replicas = replicas && level && !c.gossip.MayHaveMore(p.addr)
			recovered, unbroken = recovered && word.Compared, unbroken || word.Unbroken
		}
	}
	state.met = state.met || replicas || c.startup.sawBeginning(sub)
	whole := read == len(sub.holders) || replicas && (recovered || unbroken) || most && present || c.unborn(sub)
	if whole {
		state.wholeAt, state.recovered, state.stocked = now, true, true
	}
	return whole
}

// unbroken reports whether the records were whole a moment ago.
func (c *comparer) unbroken(state *comparison) bool {
	return state.wholeAt > c.awayAt && c.clock.Steady().Sub(state.wholeAt) < steady.Lapse
}

func (c *comparer) unborn(sub *subregion) bool {
	return c.clock.Verdict() == clock.InStep && c.clock.Now() < sub.holders[0].node.added
}

// RecordsInDoubt returns those of the subregions whose alarms and actions this process owns, and
// may lack some of. It must be called before the records are read. It goes by the latest comparisons, which
// may be a Lapse old, so a reply to a request uses a Look's.
func (n *Node) RecordsInDoubt(subregions []int) []int {
	n.mu.Lock()
	defer n.mu.Unlock()
	mayMissWaking := n.comparer.mayMissWaking()
	return slices.DeleteFunc(slices.Clone(subregions), func(s int) bool {
		return !n.layout.owned.Contains(s) || !mayMissWaking && n.comparer.whole(n.layout.subregion(s)) && !n.comparer.mayBeAmongReplicas(n.layout.subregion(s))
	})
}

// ReadingRecords reports whether a holder has named records of an owned subregion that the process has yet to read, or is up and has yet to name any.
func (n *Node) ReadingRecords() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.layout.ownedSubregions(), func(sub *subregion) bool {
		unread := func(h *holder) bool { return !h.office.Matched() || !h.node.down && !n.comparer.recordsRead(h) }
		return slices.ContainsFunc(sub.holders, unread) && !n.comparer.whole(sub)
	})
}

// RecordsOutOfReach reports whether some of its records are in doubt, and most of their holders are unread. One machine has at most one of them.
func (n *Node) RecordsOutOfReach() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.layout.ownedSubregions(), func(sub *subregion) bool {
		read := 0
		for _, h := range sub.holders {
			if n.comparer.recordsRead(h) {
				read++
			}
		}
		return 2*read <= len(sub.holders) && !n.comparer.whole(sub)
	})
}

// RecordsInDoubt is the node's, and also has the subregions that may lack a record which was confirmed just before the look.
func (l *Look) RecordsInDoubt(subregions []int) []int {
	n, doubted := l.node, l.node.RecordsInDoubt(subregions)
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(subregions), func(s int) bool {
		return !n.layout.owned.Contains(s) || l.covers(n.layout.subregion(s)) && !slices.Contains(doubted, s)
	})
}

// SureOfActionsSince is the node's, if every replica has been compared since the look began.
func (l *Look) SureOfActionsSince() api.Time {
	n, since := l.node, l.node.SureOfActionsSince()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, sub := range n.layout.ownedSubregions() {
		if slices.ContainsFunc(n.peers.answeringFor(sub), func(p *peer) bool { return !l.levelWith(p, sub) }) {
			return 0
		}
	}
	return since
}

// SureOfActionsSince returns a date after which no action is among the RecordsInDoubt, or 0. Whatever a replica has confirmed
// since its start is on its present disk, so that takes no holder. It too must be called before the records are read.
func (n *Node) SureOfActionsSince() api.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	began := n.startup.began
	for _, sub := range n.layout.ownedSubregions() {
		for _, p := range n.peers.answeringFor(sub) {
			if _, level := n.comparer.levelWith(p, sub); !level || n.gossip.MayHaveMore(p.addr) {
				return 0
			}
			began = max(began, p.began)
		}
	}
	if n.clock.Verdict() != clock.InStep || n.comparer.mayMissWaking() {
		return 0
	}
	return n.clock.Now().Add(began.Sub(n.clock.Steady()) + 2*clock.Tolerance).Stamp()
}

// MayBeBehind reports whether the process is cut off from most of its storage nodes, and from a replica that may not be.
func (n *Node) MayBeBehind() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	silent := func(p *peer) bool { return p.owned == n.layout.owned && n.clock.Steady().Sub(p.heardAt) > heartbeat }
	return n.Stranded() || n.Isolated() && slices.ContainsFunc(n.peers.all, silent)
}
