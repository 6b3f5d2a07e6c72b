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
	"example.com/levee/internal/proto/steady"
)

// Options is all that a node is given.
type Options struct {
	// Plan is overwritten when it is amended.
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
	// OutKeepsNothing says that Out is done with a message when Send returns.
	OutKeepsNothing bool
	// Air hands receipts to the node's gateway.
	Air func(now roster.Time, receipts []report.Receipt)
	// Hail has the gateway send a frame for a sensor to acknowledge; see Reached.
	// Without it, any report that the node hears passes for contact.
	Hail func()
	// Held, if set, returns how long the radio kept what the gateway is now passing on.
	Held func() time.Duration
	// DialStandbys has the host keep links with just these standbys, beside the replicas. It is needed only if the plan has any.
	DialStandbys func(controls []int)
}

// Node is one storage node. The host serialises calls.
type Node struct {
	Options
	ring    *keys.Ring
	backups []int
	gossip  *catchup.Gossip
	// outdated is set while the host has yet to reopen the node under a later plan. It passes for down meanwhile.
	outdated bool

	// now only moves forward, by as much as the host's clock or the control center's does,
	// so a wrong clock disturbs nothing and a step ahead counts as a pause. hostNow is the
	// host's last reading.
	now     steady.Time
	hostNow roster.Time
	// told is the control center's time at toldAt, or 0 until a probe has given that.
	told   roster.Time
	toldAt steady.Time
	// lead is how far now has lately been ahead of those times, at the least: by its offset, and the quickest probe's journey.
	lead steady.Least

	// chain is the one that the node is writing. It was begun at chainAt, unless it is the first.
	chain   signedlog.Incarnation
	chainAt steady.Time
	// own is the log of which this node is the primary. copies has every log that it holds,
	// own included.
	own      *signedlog.Archive
	copies   []*logCopy
	segments *segment.Holder
	holdings holdings
	leaders  []leader
	standbys standbys
	upkeep   upkeep
	// reply is that to the last probe.
	reply *message.Message

	// syncs is the ticket of the last Sync begun, and synced that of the last finished. synced
	// <= syncs, and unsynced has one entry for each ticket in between.
	syncs, synced uint64
	unsynced      []pendingSync

	intake
	radio   radioContact
	carried carriedDigests
	// Just after the node has been held up, what it reads may have waited all that time. So
	// input read before backlogUntil counts as having arrived at backlogDated.
	backlogDated, backlogUntil steady.Time
}

// pendingSync is a Sync in progress, and the replies that must wait for it.
type pendingSync struct {
	began steady.Time
	// of is the copy that a peer has written to, or nil if the sync is for the node's own batch.
	of      *logCopy
	replies []func()
}

const (
	// queuedFor is how long input may wait, while the node is held up, and still count as fresh.
	queuedFor = 400 * time.Millisecond
	// longestPause outlasts every timer. Steps of decades could otherwise add up to an overflow.
	longestPause = time.Hour
	// maxUnsynced bounds the syncs that the node's own batches may have waiting, and those for
	// each copy. So one neighbour's junk cannot keep another from its backup.
	maxUnsynced = 64
)

// Open starts a new incarnation on whatever the disk holds.
func Open(now roster.Time, o Options) (*Node, error) {
	if err := disk.Claim(o.Disk, fmt.Sprintf("storage %d of the network begun at %v", o.Index, o.Plan.Start),
		signedlog.Recheck(o.Plan, slices.Values(o.Plan.Held(o.Index)))); err != nil {
		return nil, err
	}
	news := o.followRevisions()
	o.Incarnation = signedlog.ChainFor(o.Incarnation, o.Keys.Signer, o.Public.Storage[o.Index])
	n := &Node{Options: o, gossip: news, ring: o.Keys.Ring(), backups: o.Plan.Backups(o.Index),
		now: steady.Start, hostNow: now, chain: o.Incarnation, holdings: newHoldings(o.Incarnation), radio: newRadioContact(steady.Start, o.Plan, o.Index, o.Hail != nil)}
	n.carried, n.standbys.probedAt = newCarriedDigests(), n.now
	n.segments = segment.NewHolder(segment.Store{Disk: o.Disk})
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
	if len(o.Plan.Growth) > 0 {
		n.indexAgain()
	}
	if err := n.resumeRation(); err != nil {
		return nil, err
	}
	n.flushes = catchup.Ration{PerSecond: flushesPerSecond, Saved: steady.Patience}
	n.own = n.copyOf(signedlog.Log{Subregion: o.Index}).Archive
	if err := n.resumeAdoption(); err != nil {
		return nil, err
	}
	return n, nil
}

func (n *Node) advance(hostNow roster.Time) {
	passed := hostNow.Sub(n.hostNow)
	if passed < -queuedFor {
		passed = longestPause // a step back may hide a pause of any length
	}
	n.pass(passed)
	n.hostNow = hostNow
}

func (n *Node) pass(d time.Duration) {
	before := n.now
	n.now = n.now.Add(min(max(0, d), longestPause))
	if n.now.Sub(before) >= steady.Lapse {
		n.waking = waking{wokeAt: n.now, waited: map[report.Claim]roster.Value{}}
	}
	if n.now.Sub(before) > queuedFor {
		n.backlogDated, n.backlogUntil = before.Add(queuedFor), n.now.Add(steady.Moment)
		if n.unconfirmed != 0 { // no backup could be heard meanwhile
			n.unconfirmed = n.unconfirmed.Add(n.now.Sub(n.backlogDated))
		}
	}
}

// takeTime takes the control center's time from a probe. If that has gone on further than the node's own, the node
// was held up while its clock stood still or was set back, and the difference counts as a pause.
func (n *Node) takeTime(told roster.Time) {
	lead := func() time.Duration { return time.Duration(n.now) - time.Duration(told) }
	if hidden := n.lead.Value() - lead(); n.lead.Known() && hidden > queuedFor {
		n.pass(hidden)
		n.lead = steady.Least{}
	}
	n.lead.Add(n.now, lead(), steady.Lapse)
	n.told, n.toldAt = told, n.now
}

// arrival returns when the input in hand shows its link to have been alive.
// Just after the node has been held up, it may have waited all that time.
func (n *Node) arrival() steady.Time {
	if n.now < n.backlogUntil {
		return n.backlogDated.Add(-n.held())
	}
	return n.now.Add(-n.held())
}

func (n *Node) held() time.Duration {
	if n.Held == nil {
		return 0
	}
	return n.Held()
}

// Due returns when Tick must next be called.
func (n *Node) Due() roster.Time {
	return n.hostNow.Add(max(0, min(n.upkeep.due, n.gossip.Due(), n.intakeDue(), n.hailDue(), n.carriedDue(), n.standbysDue()).Sub(n.now)))
}

// Tick does the work that has come due.
func (n *Node) Tick(now roster.Time) {
	n.advance(now)
	n.gossip.Tick(n.now)
	n.tickIntake()
	n.passOnCarried()
	n.keepContact()
	n.tickStandbys()
	n.tickUpkeep()
}

// Receive handles a message from an authenticated peer.
func (n *Node) Receive(now roster.Time, from message.Addr, m *message.Message) {
	n.advance(now)
	switch {
	case from.Role != message.Control || !n.screen(from, m):
	case m.Probe != nil:
		n.answerProbe(from, m.Probe)
	case m.Inquiry != nil:
		n.answerInquiry(from, m.Inquiry)
	case m.Horizon != nil:
		n.expire(m.Horizon)
	case m.Remind != nil:
		n.remind(from, m.Remind)
	case m.SegmentRequest != nil:
		n.serveSegments(from, m.SegmentRequest)
	case m.Push != nil:
		n.takePush(from, m.Push)
	case m.Offer != nil:
		n.takeOffer(from, m.Offer)
	case m.Fetch != nil:
		n.serveFetch(from, *m.Fetch)
	case m.Batches != nil:
		n.takeBatches(from, m.Batches)
	case m.Stored != nil:
		n.takeShares(m.Stored)
	case m.Receipts != nil:
		n.airFor(m.Receipts)
	case m.Recall != nil:
		n.takeRecall(from, m.Recall.From)
	case m.Leave != nil:
		n.leaveChain(*m.Leave)
	}
}

// sync starts a Sync.
func (n *Node) sync(of *logCopy) (ticket uint64) {
	n.syncs++
	n.unsynced = append(n.unsynced, pendingSync{began: n.now, of: of})
	n.Disk.Sync(n.syncs)
	return n.syncs
}

// afterSync calls reply once a Sync is done, which may be at once.
func (n *Node) afterSync(ticket uint64, reply func()) {
	if ticket <= n.synced {
		reply()
	} else if p := &n.unsynced[ticket-n.synced-1]; len(p.replies) < maxUnsynced {
		p.replies = append(p.replies, reply)
	}
}

// stalled reports whether a copy, or else the node's own intake, has too many syncs waiting to start another.
func (n *Node) stalled(of *logCopy) bool {
	waiting := 0
	for _, p := range n.unsynced {
		if p.of == of {
			waiting++
		}
	}
	return waiting >= maxUnsynced
}

// Synced tells the node that its writes up to a Sync are durable.
func (n *Node) Synced(now roster.Time, ticket uint64) {
	n.advance(now)
	n.claimRecords(ticket)
	for ; n.synced < min(ticket, n.syncs); n.synced++ {
		for _, reply := range n.unsynced[0].replies {
			reply()
		}
		n.unsynced = n.unsynced[1:]
	}
	n.release()
}
