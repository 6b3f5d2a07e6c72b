// Package storage is a storage node: primary for its own subregion and backup
// for its neighbours. It is a state machine that reads no clock and does no
// I/O but through its Disk.
//
// A node needs no recovery mode. Each start writes a chain of its own, so it
// can take readings at once while it copies back what it lacks; the control
// center keeps the subregion unavailable until that is done.
package storage

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/internal/archive"
	"example.com/levee/internal/disk"
	"example.com/levee/internal/gossip"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
	"example.com/levee/internal/replica"
	"example.com/levee/internal/report"
	"example.com/levee/internal/revision"
	"example.com/levee/internal/segment"
)

// Options is all that a node is given.
type Options struct {
	Plan   *network.Plan
	Index  int
	Keys   keys.Storage
	Public *keys.Public
	// Revisions may be nil in a network that never changes.
	Revisions *revision.Book
	// Incarnation must be fresh and random at every start.
	Incarnation archive.Incarnation
	Disk        disk.Disk
	Out         peer.Sender
	// Air hands receipts to the node's gateway.
	Air func(now network.Time, receipts []report.Receipt)
	// Hail has the gateway send a frame for a sensor to acknowledge; see Reached.
	// Without it, any report that the node hears passes for contact.
	Hail func()
}

// Node is one storage node. The host serialises calls.
type Node struct {
	Options
	ring    *keys.Ring
	backups []int
	gossip  *gossip.Gossip

	// now only moves forward, by as much as the host's clock does, so a wrong
	// clock disturbs nothing and a step ahead counts as a pause. hostNow is the
	// host's last reading.
	now, hostNow network.Time
	// skew is the control center's time less now, or 0 until a probe has given that.
	skew time.Duration

	own      *archive.Archive
	copies   []*logCopy
	segments *segment.Holder
	// partners are the nodes that this one backs up or is backed up by.
	partners              map[peer.Addr]*share
	holdings              holdings
	followers             followers
	uplink                *uplink
	nextChore, offerAllAt network.Time
	// remindAt is when the followers are next told of the horizons.
	remindAt network.Time

	// syncs counts Sync calls; synced is the last to finish.
	syncs, synced uint64
	unsynced      []pendingSync

	intake
	radio  radioContact
	backed backupContact
	// Input read before backlogUntil counts as having come at backlogDated.
	backlogDated, backlogUntil network.Time
}

// pendingSync is a Sync in progress, and the reply that must wait for it.
type pendingSync struct {
	began network.Time
	to    peer.Addr
	reply func()
}

const (
	choreEvery = 2 * time.Second
	// On a backhaul most offers are of the node's own log alone.
	offerAllEvery = 8 * choreEvery
	// queuedFor is how long input may wait, while the node is held up, and still count as fresh.
	queuedFor = 400 * time.Millisecond
	drainTime = 200 * time.Millisecond
	// longestPause outlasts every timer. Steps of decades could otherwise add up to an overflow.
	longestPause = time.Hour
	stallLimit   = 8 * time.Second
	// headSize is about the bytes of an archive.Head in a message.
	headSize = 50
)

// Open starts a new incarnation on whatever the disk holds.
func Open(now network.Time, o Options) (*Node, error) {
	if err := disk.Claim(o.Disk, fmt.Sprintf("storage %d of the network begun at %v", o.Index, o.Plan.Start),
		archive.Recheck(o.Plan, slices.Values(o.Plan.Held(o.Index)))); err != nil {
		return nil, err
	}
	news := o.followRevisions()
	n := &Node{Options: o, gossip: news, ring: o.Keys.Ring(), backups: o.Plan.Backups(o.Index),
		now: now, hostNow: now, nextChore: now, holdings: holdings{version: 1}, uplink: newUplink(o.Out), radio: newRadioContact(now, o.Plan, o.Index)}
	n.segments = segment.NewHolder(segment.Store{Disk: o.Disk})
	n.followers = followers{plan: o.Plan, uplink: n.uplink}
	n.forget()
	for _, s := range o.Plan.Held(o.Index) {
		for _, office := range []bool{false, true} {
			a, err := archive.Open(o.Plan, o.Public, o.Disk, archive.Log{Subregion: s, Office: office})
			if err != nil {
				return nil, err
			}
			n.copies = append(n.copies, n.newCopy(a))
		}
	}
	n.partners = map[peer.Addr]*share{}
	for _, index := range slices.Concat(n.backups, o.Plan.Held(o.Index)) {
		if index != o.Index {
			n.partners[storageAddr(index)] = newShare()
		}
	}
	// Saving up less than its backups do, an honest node is never refused by them.
	n.ration = replica.WriteRation(o.Plan, o.Index)
	n.ration.Saved -= n.ration.Saved / 4
	n.seals = replica.Ration{PerSecond: sealsPerSecond, Saved: sealsSaved}
	n.own = n.copyOf(archive.Log{Subregion: o.Index}).Archive
	if err := n.resumeAdoption(); err != nil {
		return nil, err
	}
	return n, nil
}

func (n *Node) advance(hostNow network.Time) {
	before, passed := n.now, hostNow.Sub(n.hostNow)
	if passed < -queuedFor {
		passed = longestPause // a step back may hide a pause of any length
	}
	n.now = n.now.Add(min(max(0, passed), longestPause))
	if n.now.Sub(before) > queuedFor {
		n.backlogDated, n.backlogUntil = before.Add(queuedFor), n.now.Add(drainTime)
	}
	n.hostNow = hostNow
}

// arrival returns when the input in hand shows its link to have been alive.
// Just after the node has been held up, it may have waited all that time.
func (n *Node) arrival() network.Time {
	if n.now < n.backlogUntil {
		return n.backlogDated
	}
	return n.now
}

// Due returns when Tick must next be called.
func (n *Node) Due() network.Time {
	return n.hostNow.Add(min(n.nextChore, max(n.now, n.gossip.Due()), n.intakeDue(), n.contactDue(), n.followers.due(), n.uplink.due()).Sub(n.now))
}

// Tick does the work that has come due.
func (n *Node) Tick(now network.Time) {
	n.advance(now)
	n.gossip.Tick(n.now)
	n.tickIntake()
	n.keepContact()
	n.followers.tick(n.now)
	n.uplink.tick(n.now)
	if n.now >= n.nextChore {
		n.nextChore = n.now.Add(choreEvery)
		n.offer()
		n.remindOfHorizons()
	}
}

// Receive handles a message from an authenticated peer, which may be captured.
func (n *Node) Receive(now network.Time, from peer.Addr, m *peer.Message) {
	n.advance(now)
	trusted := from.Role == peer.Control
	if !trusted && !n.admit(from, m) || !n.screen(from, m) {
		return
	}
	switch {
	case m.Probe != nil && trusted:
		n.answerProbe(from, m.Probe)
	case m.Inquiry != nil && trusted:
		n.answerInquiry(from, m.Inquiry)
	case m.Horizon != nil && trusted:
		n.expire(m.Horizon)
	case m.SegmentRequest != nil && trusted:
		n.serveSegments(from, m.SegmentRequest)
	case m.Push != nil:
		n.takePush(from, m.Push)
	case m.Offer != nil:
		n.takeOffer(from, m.Offer)
	case m.Fetch != nil:
		n.serveFetch(from, *m.Fetch)
	case m.Batches != nil:
		n.takeBatches(from, m.Batches)
	case m.Stored != nil && !trusted:
		n.takeShares(from.Index, m.Stored)
	case m.Ping != 0 && !trusted:
		n.Out.Send(from, &peer.Message{Pong: m.Ping})
	case m.Pong != 0 && !trusted:
		n.takePong(from.Index, m.Pong)
	case len(m.Receipts) > 0 && len(m.Receipts) <= archive.MaxEntries:
		n.Air(n.hostNow, m.Receipts)
	}
}

// sync starts a Sync and calls reply, if any, once it is done.
func (n *Node) sync(to peer.Addr, reply func()) (ticket uint64) {
	n.syncs++
	n.unsynced = append(n.unsynced, pendingSync{n.now, to, reply})
	n.Disk.Sync(n.syncs)
	return n.syncs
}

// Synced tells the node that its writes up to a Sync are durable.
func (n *Node) Synced(now network.Time, ticket uint64) {
	n.advance(now)
	for ; n.synced < min(ticket, n.syncs); n.synced++ {
		if p := n.unsynced[0]; p.reply != nil {
			p.reply()
		}
		n.unsynced = n.unsynced[1:]
	}
	n.release()
}

func storageAddr(index int) peer.Addr { return peer.Addr{Role: peer.Storage, Index: index} }
