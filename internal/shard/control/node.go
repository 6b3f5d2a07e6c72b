// Package control is one process of the control center. It follows every copy
// of its subregions' logs into the ledger, audits and challenges the storage
// nodes, raises alarms, and tells a query when it may be answered. It is a
// state machine that reads no clock and does no I/O but through its Disk.
//
// The links, the probes, the intake of batches and the queries are here. Alarms are in package watch, records and orders
// in office, sealing and expiry in history, and audits in audit. Those see the process only through package view and their own Host.
package control

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/alarm/watch"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/audit"
	"example.com/levee/internal/shard/budget"
	"example.com/levee/internal/shard/carried"
	"example.com/levee/internal/shard/detect"
	"example.com/levee/internal/shard/history"
	"example.com/levee/internal/shard/local"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/posts"
	"example.com/levee/internal/shard/prove"
	"example.com/levee/internal/shard/standby"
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
	// Origin stays the same from one start to the next, unless Disk is a copy of what the process wrote.
	Origin uint64
	Out    message.Sender
	// Wall and Grace are for a process that can be overloaded, and may be nil. Wall reads the
	// clock, and Grace says how much of a reply's lateness may be this process's own doing.
	Wall  func() roster.Time
	Grace func() time.Duration
	// Withheld, if set, reports whether the process is being kept from running, as a budget.Withholding finds.
	Withheld func() bool
	// Behind returns for how long the host has not kept up with its links, and may be nil.
	Behind func() time.Duration
	// FirstFetches is how many long fetches may go at once until it has caught up, if that is more than usual. So many replies are checked side by side.
	FirstFetches int
	// Monotonic reads the machine's monotonic clock, and may be nil.
	Monotonic func() steady.Time
	// Swamped reports whether many queries have their replies, and wait only for a core.
	// More probes would then not help. It may move Due, and may be nil.
	Swamped func() bool
	// Go starts background work that needs no lock, and may be nil to have Tick do it. When that is done, Due may have moved.
	Go func(work func())
	// Unwritten returns the bytes of writes that wait in memory for a slow disk, and may be nil.
	Unwritten func() int
	// Reopen, if set, has the host open the process again. It is a callback.
	Reopen func()
	// OtherRelease says why a peer is refused, if that is for its release. It is a callback, and may be nil.
	OtherRelease func(message.Addr) string
	// MachineOf names the machine that a process runs on, if there are several. It is a callback, and may be nil.
	MachineOf func(message.Addr) string
	// Turns rations the wakings of a machine's standbys. It is a callback, and may be nil.
	Turns standby.Turns
	// Worked is told of the work on each batch, for a host that puts a price on it. It may be nil.
	Worked func(budget.Work, *signedlog.Batch)
	// Log may be nil.
	Log *slog.Logger
}

// Node is one control process. It is safe for concurrent use. Callbacks run
// under its lock, and must neither block nor call back.
//
// It takes the lock and hands the work to a part. No part can reach the Node:
// each has only what assemble gives it.
type Node struct {
	Options
	*local.Notes
	public *keys.Public
	ledger *ledger.Ledger
	layout layout

	// These need no lock. Only one letter of the backlog waits for the lock at a time, and holds backlogTurn meanwhile.
	mail        *mail
	forwarder   forwarder
	backlogTurn sync.Mutex
	changes     changes
	alarms      *alarm.Index

	mu         budget.Lock
	clock      timekeeping
	schedule   schedule
	background background
	startup    startup
	stranding  stranding
	overrun    overrun
	duty       duty

	// Reading the logs.
	peers      peers
	links      links
	probes     prober
	follower   follower
	skipper    skipper
	filler     filler
	intake     intake
	reader     reader
	precaution precaution
	carried    *carried.Receiver
	savings    *local.Savings
	level      resume.Gauge

	// Passing them on.
	replicator replicator
	sharer     sharer
	comparer   comparer
	wipes      wipes

	// Judging what they say.
	assessor assessor
	auditor  *audit.Auditor
	prover   *prove.Prover
	watcher  *watch.Watcher
	office   *office.Office

	// Old readings.
	history *history.History

	// Instruments' readings.
	posts *posts.Desk

	// Changes to the network.
	gossip    *catchup.Gossip
	pinner    pinner
	cutter    cutter
	revoker   *office.Revoker
	reopening reopening
}

// Open starts a new incarnation on whatever the disk holds.
func Open(now roster.Time, o Options) (*Node, error) {
	if o.Revisions != nil {
		o.Plan = o.Plan.Following(o.Revisions.Amendments)
	}
	plan := o.Plan
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	if o.Go == nil {
		o.Go = func(work func()) { work() }
	}
	if o.Worked == nil {
		o.Worked = func(budget.Work, *signedlog.Batch) {}
	}
	if o.OtherRelease == nil {
		o.OtherRelease = func(message.Addr) string { return "" }
	}
	n := &Node{Options: o, mail: newMail(), layout: newLayout(plan, o.Index, o.Incarnation)}
	n.mu.Clock = o.Monotonic
	if plan.Standby {
		n.Out = hush{n, o.Out}
	}
	owned, followed, named := n.layout.owned, n.layout.followed, plan.FirstOwned(o.Index)
	emptyIfRelieved(o.Disk)
	office.MarkNew(o.Disk, o.Revisions)
	err := disk.Claim(o.Disk, fmt.Sprintf("the control center of subregions %d-%d of the network begun at %v", named.First, named.Last, plan.Start),
		migrations(plan, followed)...)
	if err != nil {
		return nil, err
	}
	if err := markGrowth(o.Disk, plan, o.Revisions); err != nil {
		return nil, err
	}
	n.public = o.firstKeys(n.layout.reached)
	detector, err := detect.Open(plan, owned, o.Disk, detect.FalseAlarmsADay)
	if err != nil {
		return nil, err
	}
	n.ledger, err = ledger.Open(now, plan, o.Disk, o.Authority, owned)
	if err != nil {
		return nil, err
	}
	rules, err := danger.First(plan)
	if err != nil {
		return nil, err
	}
	for s := range followed.All {
		if err := n.layout.follow(plan, n.public, o.Disk, s); err != nil {
			return nil, err
		}
		for _, h := range n.layout.subregion(s).holders {
			h.data.Prepare = n.ledger.Prepare
		}
	}
	n.assemble(detector, rules)
	n.assembleBackground()
	if err := n.office.Load(); err != nil {
		return nil, err
	}
	if err := n.history.Load(); err != nil {
		return nil, err
	}
	if err := n.assembleComparison(); err != nil {
		return nil, err
	}
	n.clock.monotonic = o.Monotonic
	n.ledger.TimeBy(o.Monotonic)
	n.revoker.Start()
	n.clock.start(now, plan, n.ledger, &n.layout)
	err = n.office.EnterEra(func() error {
		defer func() { n.clock.start(now, plan, n.ledger, &n.layout) }() // the replay may show that it is later
		return n.reader.replay()
	}, n.history.Unneeded)
	if err != nil {
		return nil, err
	}
	if err := n.carried.Replay(); err != nil {
		return nil, err
	}
	if err := n.savings.Resume(now); err != nil {
		return nil, err
	}
	n.startup.beganEmpty = !slices.ContainsFunc(n.layout.subregions, func(sub *subregion) bool { return len(sub.office.Vector()) > 0 })
	n.startSchedule()
	n.beginDuty()
	return n, nil
}

// Ready reports whether the process has caught up since it started.
func (n *Node) Ready() bool { return n.startup.ready.Load() }

// Isolated reports whether the process cannot reach most of its storage nodes.
// Its answers are then mostly unavailable, and another replica's may be better.
func (n *Node) Isolated() bool { return n.probes.isolated.Load() }

// Rejoining reports whether the process was isolated, and has yet to catch up.
func (n *Node) Rejoining() bool { return n.startup.rejoining.Load() }

// Trailing is Rejoining, but lasts a second for each subregion that is behind. So it may turn clients away only while a replica is ready.
func (n *Node) Trailing() bool { return n.startup.trailing.Load() }

// Synced tells the process that its writes up to a Sync are durable.
func (n *Node) Synced(now roster.Time, ticket uint64) {
	n.lock(now)
	defer n.mu.Unlock()
	n.office.TakeSync(ticket)
	n.changes.announce()
}

// LockTimes returns how long the process's lock has been held and waited for. It does not need the lock.
func (n *Node) LockTimes() *budget.Times { return &n.mu.Times }

// HeldUp returns how long the lock's holders have waited for readers of the ledger. It does not need the lock.
func (n *Node) HeldUp() time.Duration { return n.ledger.HeldUp() }

// AwaitTurn returns once it has had the process's lock.
func (n *Node) AwaitTurn() {
	n.mu.Lock()
	defer n.mu.Unlock()
}
