package daemon

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/serve/httpapi"
	"example.com/levee/internal/shard/budget"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/control"
	"example.com/levee/internal/shard/local"
	"example.com/levee/internal/shard/standby"
)

// ControlOptions is what a control daemon needs.
type ControlOptions struct {
	Process
	Authority keys.Authority
	// Now reads the wall clock. The node finds out whether it is right.
	Now func() roster.Time
	// Sharing is how many control processes the machine runs, or 0 if they are all of one shard.
	Sharing int
	// Turns is for a standby.
	Turns standby.Turns
	// Copying, if set, is called when OpenControl begins to copy a replica's store, which can take minutes.
	Copying func(from message.Addr, size int64)
}

// Control feeds a control node, which does its own locking.
type Control struct {
	process   Process
	authority keys.Authority
	now       func() roster.Time
	// opened is closed once node is set, and started by Start.
	opened, started chan struct{}
	node            *control.Node
	links           *transport.Links
	board           *switchboard
	// inboxes has one for each peer that is a storage node, and does not change.
	inboxes map[message.Addr]*inbox
	// fresh and backlog take the messages that wait for the node's lock, so that no reader of a link has to.
	fresh, backlog crew
	stopped        <-chan struct{}
	disk           *pebbledisk.Disk
	timer          *bell.Timer[roster.Time]
	lag            *lagMeter
	makeWay        func()
	threads        *threads
	// released counts the queries that have their replies, and wait for a core.
	released atomic.Int64
}

const (
	// enoughReleased keeps the cores busy while a burst of probes is on its way.
	enoughReleased = 96
	// mostFetches at once keep the lock busy, if each has a core to check its reply.
	mostFetches = 12
	// Once datagrams have been waiting for crowdedAfter, the nodes' own goroutines decode and check them.
	crowdedAfter = 10 * time.Millisecond
)

// OpenControl opens the store and reads it. The caller then calls API and Start.
func OpenControl(ctx context.Context, o ControlOptions) (_ *Control, err error) {
	d := &Control{process: o.Process, authority: o.Authority, now: clock.KeepGoing(o.Now, steadyNow), opened: make(chan struct{}), started: make(chan struct{})}
	if d.timer, err = bell.New(ctx, d.now, d.tick); err != nil {
		return nil, err
	}
	if d.makeWay, err = bell.NewMakeWay(ctx); err != nil {
		return nil, err
	}
	if d.board, err = newSwitchboard(ctx, d.peers()); err != nil {
		return nil, err
	}
	d.inboxes = map[message.Addr]*inbox{}
	for _, peer := range d.peers() {
		if peer.Role == message.Storage {
			d.inboxes[peer] = newInbox(func(frame []byte) { d.handle(peer, frame) }, d.passOn, d.crowded)
		}
	}
	d.links, err = o.Links(transport.Handler{Accept: d.acceptOnceStarted, Up: d.up, Receive: d.receive, Drained: d.drained, Down: d.down,
		AcceptBulk: d.offersStore, Bulk: d.sendStore})
	if err != nil {
		return nil, err
	}
	copied, err := d.openStore(ctx, o.Copying)
	if err != nil {
		return nil, err
	}
	local.SealOldAddress(d.disk, o.Authority.SealWebhook, d.disk.Purge)
	d.threads = newThreads(ctx, o.Sharing)
	fetches := min(runtime.GOMAXPROCS(0), mostFetches)
	d.fresh, d.backlog, d.stopped = newCrew(ctx, 1, d.takeFresh), newCrew(ctx, fetches, d.takeBacklog), ctx.Done()
	d.lag, err = newLagMeter(ctx, func() {
		<-d.opened
		d.threads.review()
		d.takeReplies() // which sets the timer, should the revisions have moved it
		d.passOn()
	}, d.links.Behind)
	if err != nil {
		return nil, err
	}
	go limitMemory(ctx)
	d.node, err = control.Open(d.now(), control.Options{
		Plan: o.Plan, Index: o.Index, Authority: o.Authority, Public: o.Public, Revisions: o.Revisions,
		Incarnation: newIncarnation(), Disk: d.disk, Origin: d.disk.Origin(), Out: d.board, Log: o.Log,
		Wall: d.now, Monotonic: steadyNow, Grace: d.grace, Withheld: d.lag.withheld.Load, Behind: d.links.Behind, Swamped: d.swamped, Reopen: func() { go d.reopen() },
		OtherRelease: d.links.OtherRelease, MachineOf: o.MachineOf, Turns: o.Turns,
		Go: d.setAside, Unwritten: d.disk.Queued, FirstFetches: fetches,
	})
	if err != nil && copied {
		d.disk.Damaged(err)
	} else if err != nil {
		return nil, err
	}
	d.node.Revisions.SaveAside(d.disk.InTurn) // the node takes revisions under its lock
	close(d.opened)
	return d, nil
}

// API returns the node's HTTP server. The options say who may call and where the
// other control processes are; API fills in what concerns the node.
func (d *Control) API(o httpapi.Options) (*httpapi.Server, error) {
	o.Plan, o.Index, o.Log = d.process.Plan, d.process.Index, d.process.Log
	o.Node, o.Authority, o.MakeWay = d.node, d.authority, d.makeWay
	o.Wake, o.Released, o.Overload, o.Lags, o.Now = d.followUp, d.countReleased, d.lag.overload, d.lag.samples, d.now
	d.threads.lendTo(&o)
	o.Console = consoleOf(o)
	return httpapi.New(o)
}

// Start takes calls, calls the later control processes, and sets the node going.
func (d *Control) Start(ctx context.Context) {
	close(d.started)
	d.links.Start(slices.DeleteFunc(d.peers(), d.accept)...)
	self := message.Addr{Role: message.Control, Index: d.process.Index}
	go d.indexOldHistory(ctx)
	go d.process.watchVitals(ctx, vitalsEvery, d.disk, func(v api.Vitals) {
		d.node.TakeVitals(d.now(), self, v)
		d.followUp()
	})
	d.process.followPlan(ctx, func(next *roster.Plan) {
		if d.process.Plan.Becomes(next) {
			return
		}
		for !d.node.MustReopen(d.now()) {
			time.Sleep(100 * time.Millisecond)
		}
		d.reopen()
	})
	d.followUp()
}

// indexOldHistory ends at once, unless the store is from an earlier release. It takes a fifth of a core.
func (d *Control) indexOldHistory(ctx context.Context) {
	for began := time.Now(); ctx.Err() == nil && d.node.IndexOldHistory(); began = time.Now() {
		time.Sleep(4 * time.Since(began))
	}
}

// reopen has the program started again, under the latest plan.
func (d *Control) reopen() {
	plan := d.process.Plan
	if d.process.Revisions != nil {
		plan = d.process.Revisions.State().Plan(plan)
		d.process.Revisions.SaveAgain()
	}
	d.process.Reopen(plan)
}

// Links returns the process's links, for calls of the caller's own.
func (d *Control) Links() *transport.Links { return d.links }

// Woken is the node's.
func (d *Control) Woken() <-chan struct{} { return d.node.Woken() }

// EnrolledSpares returns the spare sensors that an operator has put to work.
func (d *Control) EnrolledSpares() []roster.SensorID { return d.node.EnrolledSpares() }

// Snapshot copies the store into a new folder.
func (d *Control) Snapshot(dir string) error { return d.disk.Snapshot(dir) }

// peers returns the storage nodes that the process reaches, and the control processes that it has links with.
func (d *Control) peers() []message.Addr {
	plan, self := d.process.Plan, d.process.Index
	peers := message.Controls(plan.LinkedTo(self))
	for s := range plan.Widen(plan.Followed(self), roster.StorageReach).All {
		if plan.Reaches(self, s) {
			peers = append(peers, message.StorageAddr(s))
		}
	}
	return peers
}

// accept takes every peer but the later control processes, which this one dials.
func (d *Control) accept(from message.Addr) bool {
	return d.board.has(from) && (from.Role == message.Storage || from.Index < d.process.Index)
}

// acceptOnceStarted keeps a caller waiting for a moment, since one that is refused waits longer to call again.
func (d *Control) acceptOnceStarted(from message.Addr) bool {
	select {
	case <-d.started:
		return d.accept(from)
	case <-time.After(steady.Stall):
		return false
	}
}

// AwaitReady returns once the node can answer, or at once for a standby. It also gives the storage nodes
// a while to come up, so that the first answers are not needlessly unavailable.
func (d *Control) AwaitReady(ctx context.Context) {
	const downPatience, patience = transport.LongestRedial + time.Second, 15 * time.Second
	for began := time.Now(); ctx.Err() == nil && !d.process.Plan.IsStandby(d.process.Index); time.Sleep(100 * time.Millisecond) {
		awaited := func(n api.Node) bool {
			return n.State != api.StateUp && time.Since(began) < patience && (n.State != api.StateDown || time.Since(began) < downPatience)
		}
		if d.node.Ready() && !slices.ContainsFunc(d.node.Nodes(d.now()), awaited) {
			return
		}
	}
}

// followUp must come after each call into the node, or run of them.
func (d *Control) followUp() {
	flush(d.board.takeSending())
	d.setTimer()
}

func (d *Control) setTimer() { d.setTimerTo(d.node.Due()) }

// setTimerTo keeps the heartbeat of an overloaded process on time, or its peers would take it for dead.
func (d *Control) setTimerTo(due roster.Time) {
	if d.timer.Set(due); d.lag.overload() > 1 {
		d.timer.Hurry()
		d.board.timer.Hurry()
	}
}

// fewLines are sent to in less time than it takes to wake a thread. A batch goes to so many.
const fewLines = 3

// drained follows each run of packets or frames that a link's reader has handled. It never waits for the node's lock.
func (d *Control) drained() {
	if fresh, _ := d.node.Waiting(); fresh {
		d.takeReplies()
	}
	d.wakeCrews()
	heard := d.board.takeHeard()
	d.sendBurst()
	flush(heard)
}

// takeReplies does nothing unless the node's lock is free.
func (d *Control) takeReplies() {
	if due, ok := d.node.TakeReplies(d.now()); ok {
		d.setTimerTo(due)
	}
}

// sendBurst leaves many lines to another goroutine, since sending a probe takes longer than reading its reply.
func (d *Control) sendBurst() {
	if sending := d.board.takeSending(); len(sending) > fewLines {
		go flush(sending)
	} else {
		flush(sending)
	}
}

// passOn follows a frame that a node's own goroutine has handled.
func (d *Control) passOn() {
	d.wakeCrews()
	flush(d.board.takeSending())
}

func (d *Control) wakeCrews() {
	fresh, backlog := d.node.Waiting()
	if fresh {
		d.fresh.wake()
	}
	if backlog {
		d.backlog.wake()
	}
}

func (d *Control) takeFresh() (found bool) {
	if found = d.node.TakeFresh(d.now()); found {
		d.followUp()
		d.yield()
	}
	return found
}

// takeBacklog lets the links be read between its turns, however few the cores.
func (d *Control) takeBacklog() (found bool) {
	if found = d.node.TakeBacklog(d.now()); found {
		d.followUp()
		d.wakeCrews()
		d.makeWay()
		d.yield()
	}
	return found
}

// yield gives the links' readers further turns at the cores while they are behind. A queue in the sockets
// makes receipts late and narrows every link's window. One in the node only makes answers late.
func (d *Control) yield() {
	for turn := 1; turn < budget.ReaderTurns && d.links.Behind() > 0; turn++ {
		runtime.Gosched()
	}
}

func (d *Control) crowded() bool {
	return d.links.Behind() >= crowdedAfter && runtime.GOMAXPROCS(0) > 2
}

func (d *Control) grace() time.Duration { return d.lag.grace(d.links.Behind()) }

func (d *Control) swamped() bool { return d.released.Load() > enoughReleased }

func (d *Control) countReleased(change int) {
	if d.released.Add(int64(change)) == enoughReleased && change < 0 {
		d.setTimer()
	}
}

func (d *Control) tick() {
	d.node.Tick(d.now())
	d.followUp()
	d.yield()
}

func (d *Control) setAside(work func()) {
	go func() {
		bell.LongWork()
		d.yield()
		work()
		d.followUp()
	}()
}

func (d *Control) synced(ticket uint64) {
	<-d.opened
	d.node.Synced(d.now(), ticket)
	d.followUp()
}

func (d *Control) up(c *transport.Conn) {
	d.board.lines[c.Peer].up(c)
	d.node.Connected(d.now(), c.Peer)
	d.followUp()
}

func (d *Control) receive(c *transport.Conn, data []byte) {
	if in := d.inboxes[c.Peer]; in == nil {
		d.awaitRoom(c.Peer)
		d.handle(c.Peer, data)
	} else if !in.full() && !d.node.Full(c.Peer) {
		in.put(d.board.lines[c.Peer].receive(data))
	}
}

// awaitRoom holds up a control process's link, which has a reader of its own.
func (d *Control) awaitRoom(peer message.Addr) {
	for d.node.Full(peer) {
		d.wakeCrews()
		select {
		case <-d.stopped:
			return
		case <-time.After(time.Millisecond):
		}
	}
}

func (d *Control) handle(from message.Addr, frame []byte) {
	if m, err := message.DecodeFrom(from.Role, frame); err == nil {
		d.node.Arrive(d.now(), from, m, len(frame))
	} else {
		d.process.Log.Debug("bad message", "from", from.String(), "error", err)
	}
}

func (d *Control) down(c *transport.Conn) {
	if in := d.inboxes[c.Peer]; in != nil {
		in.discard()
	}
	d.board.lines[c.Peer].down()
	d.node.Disconnected(d.now(), c.Peer)
	d.followUp()
}
