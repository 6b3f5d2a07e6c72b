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

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// Options is all that a node is given.
type Options struct {
	Plan   *roster.Plan
	Index  int
	Keys   keys.Storage
	Public *keys.Public
	// Revisions may be nil in a network that never changes.
	Revisions *revision.Book
	// Incarnation must be fresh and random at every start.
	Incarnation signedlog.Incarnation
	Disk        disk.Disk
	Out         message.Sender
	// Air hands receipts to the node's gateway.
	Air func(now roster.Time, receipts []report.Receipt)
	// Hail has the gateway send a frame for a sensor to acknowledge; see Reached.
	// Without it, any report that the node hears passes for contact.
	Hail func()
}

// Node is one storage node. The host serialises calls.
type Node struct {
	Options
	ring    *keys.Ring
	backups []int
	gossip  *catchup.Gossip

	// now only moves forward, by as much as the host's clock does, so a wrong
	// clock disturbs nothing and a step ahead counts as a pause. hostNow is the
	// host's last reading.
	now, hostNow roster.Time
	// skew is the control center's time less now, or 0 until a probe has given that.
	skew time.Duration

	// own is the log of which this node is the primary. copies has every log that it holds,
	// own included.
	own      *signedlog.Archive
	copies   []*logCopy
	segments *segment.Holder
	// partners are the nodes that this one backs up or is backed up by.
	partners               map[message.Addr]*quota
	holdings               holdings
	followers              followers
	uplink                 *uplink
	nextUpkeep, offerAllAt roster.Time
	// remindAt is when the followers are next told of the horizons.
	remindAt roster.Time

	// syncs is the ticket of the last Sync begun, and synced that of the last finished. synced
	// <= syncs, and unsynced has one entry for each ticket in between.
	syncs, synced uint64
	unsynced      []pendingSync

	intake
	radio  radioContact
	backed backupContact
	// Just after the node has been held up, what it reads may have waited all that time. So
	// input read before backlogUntil counts as having arrived at backlogDated.
	backlogDated, backlogUntil roster.Time
}

// pendingSync is a Sync in progress, and the reply that must wait for it.
type pendingSync struct {
	began roster.Time
	to    message.Addr
	reply func()
}

const (
	upkeepEvery = 2 * time.Second
	// On a backhaul most offers are of the node's own log alone.
	offerAllEvery = 8 * upkeepEvery
	// queuedFor is how long input may wait, while the node is held up, and still count as fresh.
	queuedFor = 400 * time.Millisecond
	drainTime = 200 * time.Millisecond
	// longestPause outlasts every timer. Steps of decades could otherwise add up to an overflow.
	longestPause = time.Hour
	stallLimit   = 8 * time.Second
	// headSize is about the bytes of a signedlog.Head in a message.
	headSize = 50
)

// Open starts a new incarnation on whatever the disk holds.
func Open(now roster.Time, o Options) (*Node, error) {
	if err := disk.Claim(o.Disk, fmt.Sprintf("storage %d of the network begun at %v", o.Index, o.Plan.Start),
		signedlog.Recheck(o.Plan, slices.Values(o.Plan.Held(o.Index)))); err != nil {
		return nil, err
	}
	o.Incarnation = signedlog.ChainFor(o.Incarnation, o.Keys.Signer, o.Public.Storage[o.Index])
	news := o.followRevisions()
	n := &Node{Options: o, gossip: news, ring: o.Keys.Ring(), backups: o.Plan.Backups(o.Index),
		now: now, hostNow: now, nextUpkeep: now, holdings: holdings{version: 1}, uplink: newUplink(o.Out), radio: newRadioContact(now, o.Plan, o.Index)}
	n.segments = segment.NewHolder(segment.Store{Disk: o.Disk})
	n.followers = followers{plan: o.Plan, uplink: n.uplink}
	n.forget()
	for _, s := range o.Plan.Held(o.Index) {
		for _, office := range []bool{false, true} {
			a, err := signedlog.Open(o.Plan, o.Public, o.Disk, signedlog.Log{Subregion: s, Office: office})
			if err != nil {
				return nil, err
			}
			n.copies = append(n.copies, n.newCopy(a))
		}
	}
	n.partners = map[message.Addr]*quota{}
	for _, index := range slices.Concat(n.backups, o.Plan.Held(o.Index)) {
		if index != o.Index {
			n.partners[storageAddr(index)] = newQuota()
		}
	}
	// Saving up less than its backups do, an honest node is never refused by them.
	n.ration = catchup.WriteRation(o.Plan, o.Index)
	n.ration.Saved -= n.ration.Saved / 4
	n.flushes = catchup.Ration{PerSecond: flushesPerSecond, Saved: flushesSaved}
	n.own = n.copyOf(signedlog.Log{Subregion: o.Index}).Archive
	if err := n.resumeAdoption(); err != nil {
		return nil, err
	}
	return n, nil
}

func (n *Node) advance(hostNow roster.Time) {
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
func (n *Node) arrival() roster.Time {
	if n.now < n.backlogUntil {
		return n.backlogDated
	}
	return n.now
}

// stale reports whether the message in hand has waited out a long pause on a backhaul. Its sender
// has given up or asked again, and replies to all such would fill the link for a minute.
func (n *Node) stale() bool { return n.uplink.paced && n.now.Sub(n.arrival()) > 2*upkeepEvery }

// Due returns when Tick must next be called.
func (n *Node) Due() roster.Time {
	return n.hostNow.Add(min(n.nextUpkeep, max(n.now, n.gossip.Due()), n.intakeDue(), n.contactDue(), n.followers.due(), n.uplink.due()).Sub(n.now))
}

// Tick does the work that has come due.
func (n *Node) Tick(now roster.Time) {
	n.advance(now)
	n.gossip.Tick(n.now)
	n.tickIntake()
	n.keepContact()
	n.followers.tick(n.now)
	n.uplink.tick(n.now)
	if n.now >= n.nextUpkeep {
		n.nextUpkeep = n.now.Add(upkeepEvery)
		n.offer()
		n.remindOfHorizons()
	}
}

// Receive handles a message from an authenticated peer, which may be captured.
func (n *Node) Receive(now roster.Time, from message.Addr, m *message.Message) {
	n.advance(now)
	trusted := from.Role == message.Control
	if n.stale() || !trusted && !n.admit(from, m) || !n.screen(from, m) {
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
		n.Out.Send(from, &message.Message{Pong: m.Ping})
	case m.Pong != 0 && !trusted:
		n.takePong(from.Index, m.Pong)
	case len(m.Receipts) > 0 && len(m.Receipts) <= signedlog.MaxEntries:
		n.Air(n.hostNow, m.Receipts)
	}
}

// sync starts a Sync and calls reply, if any, once it is done.
func (n *Node) sync(to message.Addr, reply func()) (ticket uint64) {
	n.syncs++
	n.unsynced = append(n.unsynced, pendingSync{n.now, to, reply})
	n.Disk.Sync(n.syncs)
	return n.syncs
}

// Synced tells the node that its writes up to a Sync are durable.
func (n *Node) Synced(now roster.Time, ticket uint64) {
	n.advance(now)
	for ; n.synced < min(ticket, n.syncs); n.synced++ {
		if p := n.unsynced[0]; p.reply != nil {
			p.reply()
		}
		n.unsynced = n.unsynced[1:]
	}
	n.release()
}

func storageAddr(index int) message.Addr { return message.Addr{Role: message.Storage, Index: index} }
