// Package control is one process of the control center. It follows every copy
// of its subregions' logs into the ledger, audits and challenges the storage
// nodes, raises alarms, and tells a query when it may be answered. It is a
// state machine that reads no clock and does no I/O but through its Disk.
package control

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/alarm"
	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/node/control/danger"
	"example.com/levee/internal/node/control/detect"
	"example.com/levee/internal/node/control/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Options is all that a control process is given.
type Options struct {
	Plan      *roster.Plan
	Index     int
	Authority keys.Authority
	// Public has every storage node's first key. It is nil if those follow from the Authority's.
	Public *keys.Public
	// Revisions may be nil if the process has no peer that keeps any.
	Revisions *revision.Book
	// Incarnation must be fresh and random at every start.
	Incarnation signedlog.Incarnation
	Disk        disk.Disk
	Out         message.Sender
	// Wall and Grace are for a process that can be overloaded, and may be nil. Wall reads the
	// clock, and Grace says how much of a reply's lateness may be this process's own doing.
	Wall  func() roster.Time
	Grace func() time.Duration
	// Log may be nil.
	Log *slog.Logger
}

// Node is one control process. It is safe for concurrent use. Callbacks run
// under its lock, and must neither block nor call back.
type Node struct {
	Options
	public *keys.Public
	signer ed25519.PrivateKey
	ledger *ledger.Ledger
	ready  atomic.Bool

	// subregions covers followed; nodes covers reached, which adds their backups.
	owned, followed, reached roster.Span
	subregions               []*subregion
	nodes                    []*storageNode

	mu sync.Mutex
	// now is the time that the process acts on. It never goes back, and it may
	// be late, but a wrong wall clock cannot make it early.
	now           roster.Time
	started       roster.Time
	clock         timekeeping
	agreement     agreement
	detector      *detect.Detector
	schedule      schedule
	deadline      deadline
	probes        prober
	follower      follower
	inquiries     inquirer
	auditor       auditor
	gossip        *catchup.Gossip
	pinner        pinner
	revoker       revoker
	rules         rulebook
	dangerMonitor dangerMonitor
	catalog       *catalog.Catalog
	sealer        sealer
	// vitals are this process's and those of the storage nodes that it answers for.
	vitals map[message.Addr]api.Vitals
	office office
	// controls are the other control processes that this one is told of, by index.
	controls map[int]*health
}

// subregion is a followed subregion's logs and their audit.
type subregion struct {
	index        int
	data, office *signedlog.Archive
	// holders are the storage nodes that keep the logs, the primary first.
	holders []*holder
	// waiting are the queries that need fresh replies, oldest first.
	waiting    []waiter
	fork       fork
	catchingUp catchingUp
	// clustered is when its silent sensors last called for an alarm.
	clustered roster.Time
	// proofs rations the records of a primary that stands accused.
	proofs  *catchup.Ration
	expiry  expiry
	sealing sealState
	pinning pinning
	audit   auditState
	health  health
	alarms  *alarm.Log
	actions []api.Action
}

// servedPerSecond is the bytes that one storage node may fetch.
const servedPerSecond = 4 << 20

// Open starts a new incarnation on whatever the disk holds.
func Open(now roster.Time, o Options) (*Node, error) {
	plan := o.Plan
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	n := &Node{Options: o, signer: o.Authority.Signer(),
		owned: plan.Owned(o.Index), followed: plan.Followed(o.Index),
		vitals: map[message.Addr]api.Vitals{}, controls: map[int]*health{}}
	err := disk.Claim(o.Disk, fmt.Sprintf("the control center of subregions %d-%d of the network begun at %v", n.owned.First, n.owned.Last, plan.Start),
		n.migrations()...)
	if err != nil {
		return nil, err
	}
	n.reached = plan.Widen(n.followed, 1)
	n.public = o.firstKeys(n.reached)
	n.detector, err = detect.Open(plan, n.owned, o.Disk, detect.FalseAlarmsADay)
	if err != nil {
		return nil, err
	}
	n.ledger, err = ledger.Open(now, plan, o.Disk, o.Authority, n.owned)
	if err != nil {
		return nil, err
	}
	for index := range n.reached.All {
		n.nodes = append(n.nodes, &storageNode{addr: message.Addr{Role: message.Storage, Index: index}, served: catchup.ServeRation(servedPerSecond)})
	}
	n.rules.book, err = danger.NewBook(plan, plan.Danger)
	if err != nil {
		return nil, err
	}
	n.assemble()
	n.assembleHistory()
	for s := range n.followed.All {
		if err := n.follow(s); err != nil {
			return nil, err
		}
	}
	n.followRevisions()
	n.startClock(now)
	if err := n.replay(); err != nil {
		return nil, err
	}
	n.startClock(now) // the replay may show that it is later
	n.started = n.now
	n.schedule = schedule{beatAt: n.now, lastBeat: n.now, checkpointAt: n.now.Add(checkpointEvery)}
	return n, nil
}

// assemble gives each part what it needs. They all run under the process's lock.
func (n *Node) assemble() {
	serial := uint64(n.Incarnation) >> 2
	n.deadline = deadline{length: n.Plan.Deadline, grace: n.Grace}
	n.probes = prober{out: n.Out, log: n.Log, clock: &n.clock, deadline: &n.deadline, nodes: n.nodes, round: serial}
	n.follower = follower{owned: n.owned, out: n.Out, clock: &n.clock, deadline: &n.deadline}
	n.inquiries = inquirer{out: n.Out, clock: &n.clock, public: n.public, serial: serial, open: map[uint64]*inquiry{}}
	n.dangerMonitor = dangerMonitor{plan: n.Plan, ledger: n.ledger, owned: n.owned, rules: &n.rules, calmSince: map[standingRule]roster.Time{},
		logOf:  func(s int) *alarm.Log { return n.subregion(s).alarms },
		record: func(s int, e *alarm.Event) { n.record(n.subregion(s), record{Event: e}, nil) }}
	n.auditor = auditor{plan: n.Plan, clock: &n.clock, inquiries: &n.inquiries, ledger: n.ledger, disk: n.Disk,
		random: rand.NewChaCha8(sha256.Sum256(fmt.Append(n.Authority.Secret[:], n.Incarnation))),
		record: func(sub *subregion, r record) { n.record(sub, r, nil) }}
}

func (n *Node) follow(s int) (err error) {
	sub := &subregion{index: s, alarms: alarm.NewLog(s)}
	sub.data, err = signedlog.Open(n.Plan, n.public, n.Disk, signedlog.Log{Subregion: s})
	if err != nil {
		return err
	}
	sub.office, err = signedlog.Open(n.Plan, n.public, n.Disk, signedlog.Log{Subregion: s, Office: true})
	if err != nil {
		return err
	}
	for _, index := range n.Plan.Holders(s) {
		h := &holder{node: n.node(index), sub: sub, data: catchup.Source{Archive: sub.data}, office: catchup.Source{Archive: sub.office}}
		sub.holders, h.node.holders = append(sub.holders, h), append(h.node.holders, h)
	}
	sub.proofs = catchup.WriteRation(n.Plan, s)
	sub.proofs.Peak = 0 // one audit may bring many to light
	// The backups have rationed what they hold.
	sub.holders[0].data.Ration = catchup.WriteRation(n.Plan, s)
	n.subregions = append(n.subregions, sub)
	return nil
}

func (n *Node) node(index int) *storageNode { return n.nodes[index-n.reached.First] }

func (n *Node) subregion(s int) *subregion { return n.subregions[s-n.followed.First] }

func (n *Node) ownedSubregions() []*subregion {
	return n.subregions[n.owned.First-n.followed.First:][:n.owned.Len()]
}

// Watermark returns the time up to which answers account for every slot. It
// follows from the control center's clock alone.
func (n *Node) Watermark(now roster.Time) roster.Time {
	t := now.Add(-n.Plan.Lag)
	return t - t%roster.Time(time.Millisecond)
}

// Ready reports whether the process has caught up since it started.
func (n *Node) Ready() bool { return n.ready.Load() }

// Isolated reports whether the process cannot reach most of its storage nodes.
// Its answers are then mostly unavailable, and another replica's may be better.
func (n *Node) Isolated() bool { return n.probes.isolated.Load() }

// Receive handles a message from an authenticated peer, which may be captured.
func (n *Node) Receive(now roster.Time, from message.Addr, m *message.Message) {
	if from.Role != message.Storage || !n.reached.Contains(from.Index) {
		return
	}
	node := n.node(from.Index)
	pushed := cmp.Or(m.Push, m.Copy)
	if pushed != nil && n.holds(pushed) {
		return // a repeat
	}
	// Signatures are the costliest step, and need no lock. Each batch remembers its verdict.
	forged := func(b *signedlog.Batch) bool { return b != nil && !b.Genuine(n.public) }
	if forged(pushed) || m.Batches != nil && slices.ContainsFunc(m.Batches.Batches, forged) {
		return
	}
	n.lock(now)
	defer n.mu.Unlock()
	switch {
	case !n.screen(from, m):
	case m.Status != nil:
		n.takeStatus(node, m.Status)
	case pushed != nil:
		n.takePush(node, pushed)
	case m.Batches != nil:
		n.takeBatches(node, m.Batches)
	case m.Fetch != nil:
		if source, _ := node.source(m.Fetch.Log); source != nil && node.served.Left(n.now) {
			reply := catchup.Serve(source.Archive, *m.Fetch, catchup.MaxPortion)
			node.served.Spend(n.now, catchup.ServeCost(reply.Batches))
			n.Out.Send(from, reply)
		}
	case m.Answer != nil:
		n.inquiries.takeAnswer(node, m.Answer)
	case m.SegmentReply != nil:
		n.catalog.Take(n.now, from.Index, m.SegmentReply)
	case m.Stored != nil:
		n.office.stored(node, m.Stored)
		n.office.confirm(n.now, n.patience())
	case m.Horizon != nil:
		n.takeHorizon(m.Horizon)
	}
}
