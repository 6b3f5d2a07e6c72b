package control

import (
	"slices"
	"sync/atomic"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/standby"
)

// This file is the life of a process that is a standby. Package standby decides when it wakes and sleeps, and
// standby_peers.go is how the other processes deal with it.

// duty is a standby's. Exactly one of vigil and shift is set, or neither in a replica.
type duty struct {
	vigil *standby.Vigil
	shift *standby.Shift
	// asleep is set while vigil is, and again once the shift has ended. It is read without the lock.
	asleep atomic.Bool
	// woken is closed when a shift begins, and from the start in a replica.
	woken chan struct{}

	// linked has the processes with which it has a link while it sleeps, in the order in which those came up.
	linked   []message.Addr
	reviewAt steady.Time

	// waking is the revisions as of its waking. recorded is set once most of its storage nodes have those.
	waking   *revision.State
	recorded bool
	// actedAt is when it last read an operator's action or an order.
	actedAt steady.Time
	// needsSegments is set while even the recent past cannot be answered for without them, or soon cannot.
	needsSegments bool
	// ended is set once it has recorded its sleep, and only waits to be opened again.
	ended bool
}

// relievedKey is in the store of a standby that has handed over all that it has.
var relievedKey = []byte("Relieved")

// emptyIfRelieved leaves such a store with only what it says of the process's revisions, plan and era.
func emptyIfRelieved(d disk.Disk) {
	if d.Get(relievedKey) == nil {
		return
	}
	changes := []disk.Change{{Key: []byte("A"), End: []byte{0xff}}} // the store's own keys come before the letters
	for _, key := range [][]byte{exchangedKey, savedKey, growthKey, readUnderKey, office.EraKey} {
		if value := d.Get(key); value != nil {
			changes = append(changes, disk.Change{Key: key, Value: value})
		}
	}
	d.Write(changes...)
}

// beginDuty ends Open. A standby that has read anything was awake when it stopped, whatever its revisions say.
func (n *Node) beginDuty() {
	d := &n.duty
	d.woken = make(chan struct{})
	if !n.Plan.IsStandby(n.Index) {
		close(d.woken)
		return
	}
	if n.reopening.keptDisk || !n.startup.beganEmpty {
		n.beginShift(nil)
		return
	}
	d.vigil = standby.NewVigil(n.clock.Steady(), n.layout.owned.Len())
	d.asleep.Store(true)
}

// Asleep reports whether the process is a standby that takes nothing but revisions. It needs no lock.
func (n *Node) Asleep() bool { return n.duty.asleep.Load() }

// Woken returns a channel that is closed unless the process is a standby which has yet to wake. One that sleeps again is opened anew.
func (n *Node) Woken() <-chan struct{} { return n.duty.woken }

// hearAsleep is dispatch for a standby that sleeps. A call counts only from a node that has told all its revisions.
func (n *Node) hearAsleep(l *letter, m *message.Message) {
	now, vigil := n.clock.Steady(), n.duty.vigil
	if m.Revisions != nil {
		n.gossip.Take(now, l.from, m.Revisions)
	} else {
		n.gossip.Met(now, l.from)
	}
	switch {
	case vigil == nil:
	case l.peer != nil && n.peers.isReplica(l.peer):
		vigil.HearReplica(now)
	case m.Call && l.peer == nil && l.node != nil && n.layout.owned.Contains(l.from.Index) && !n.gossip.MayHaveMore(l.from):
		vigil.Call(now, l.from.Index-n.layout.owned.First)
	}
}

// linkAsleep notes that a link has come up or broken.
func (d *duty) linkAsleep(who message.Addr, up bool) {
	d.linked = slices.DeleteFunc(d.linked, func(other message.Addr) bool { return other == who })
	if up {
		d.linked = append(d.linked, who)
	}
}

// tickAsleep is all the work of a standby that sleeps. It also wakes if the revisions say that it is awake,
// as they do after it has lost its disk on duty. The others wait for it until it has recorded its sleep.
func (n *Node) tickAsleep() {
	d, now := &n.duty, n.clock.Steady()
	if n.gossip.Tick(now); now < d.reviewAt {
		return
	}
	if d.reviewAt = now.Add(heartbeat); d.ended {
		return
	}
	n.meetPartners()
	n.comparer.saveExchanged()

	wanted := d.vigil.Review(now) && n.clock.steadyAt >= n.Plan.StartOf(n.layout.owned.First)
	if (wanted || n.onStandby()) && n.reopening.latest() == n.Plan && (n.Turns == nil || n.Turns.Take()) {
		n.wake()
	}
}

func (n *Node) onStandby() bool { return n.Revisions.State().OnStandby(n.Plan.Serves(n.Index)) }

// meetPartners gives a standby with a new disk the right to take named tokens. Whatever its shard holds without storage is at every replica.
func (n *Node) meetPartners() {
	if slices.ContainsFunc(n.peers.all, func(p *peer) bool { return n.peers.isReplica(p) && n.gossip.Agreed(p.addr) != nil }) {
		n.comparer.noteExchanged()
	}
}

// wakingSavings is what each primary's ration has at least. Reading the recent past must not leave the present in debt.
const wakingSavings = 3 * recentPast

// wake has the process start now, as a replica with an empty disk would, on the links that are already up.
func (n *Node) wake() {
	d := &n.duty
	n.Log.Warn("waking to stand in for the replicas", "storage nodes calling", d.vigil.Calls(n.clock.Steady()))
	if !n.onStandby() { // so it has confirmed nothing that this disk lacks
		n.comparer.noteAllMet()
	}
	n.clock.Keeper = clock.NewKeeper(n.clock.steadyAt, n.Plan.Start, len(n.layout.nodes), len(n.layout.holding()))
	n.clock.Monotonic = n.clock.monotonic
	n.startSchedule()
	for _, sub := range n.layout.subregions {
		if ration := sub.holders[0].data.Ration; ration.Savings(n.clock.Steady()) < wakingSavings {
			ration.Restore(n.clock.Steady(), wakingSavings)
		}
	}
	n.beginShift(n.Turns)

	for _, who := range d.linked {
		n.meet(who)
	}
	for _, node := range n.layout.holding() {
		node.disconnected = !slices.Contains(d.linked, node.addr)
	}
	d.linked = nil
}

func (n *Node) beginShift(turn standby.Turns) {
	d := &n.duty
	d.vigil, d.shift = nil, standby.BeginShift(n.clock.Steady(), turn)
	d.asleep.Store(false)
	n.recordWaking()
	close(d.woken)
}

// recordWaking makes sure that the latest revision about the standby says that it is awake.
func (n *Node) recordWaking() {
	d := &n.duty
	if !n.onStandby() {
		d.waking, d.recorded = nil, false
		if !n.recordDuty(true) {
			return
		}
	}
	if d.waking == nil {
		d.waking = n.Revisions.State()
	}
}

func (n *Node) recordDuty(awake bool) (done bool) {
	err := n.Revisions.Revise(n.Authority.Signer(), nil, revision.Change{Standby: &revision.Standby{Shard: n.Plan.Serves(n.Index), Awake: awake}})
	if err != nil {
		n.Log.Error("cannot record the standby's state", "awake", awake, "error", err)
	}
	return err == nil
}

// reviewShift must be called once a heartbeat.
func (n *Node) reviewShift() {
	d, now := &n.duty, n.clock.Steady()
	if d.shift == nil {
		return
	}
	n.meetPartners()
	n.recordWaking()
	d.recorded = d.recorded || d.waking != nil && d.shift.OutlastsItsWord(now) && n.onMostStorage(d.waking)

	heard := n.peers.heardWithin(steady.Lapse)
	unwell := slices.DeleteFunc(slices.Clone(n.Plan.ReplicasOf(n.Plan.Serves(n.Index))), func(index int) bool {
		return slices.ContainsFunc(heard, func(p *peer) bool { return p.addr.Index == index && p.last.Relieves })
	})
	d.shift.Review(now, n.Ready(), len(unwell) == 0)
	n.watcher.WatchShift(unwell)
	d.needsSegments = !d.shift.ReadsHistory(now) && slices.ContainsFunc(n.layout.ownedSubregions(), func(sub *subregion) bool {
		return n.history.AwaitedUntil(sub.view) > n.clock.Date().Add(-recentPast)
	})
}

// mayConfirm reports whether other disks' words about its records count. Until then, a list that a replica gives may pass the standby over.
func (d *duty) mayConfirm() bool { return d.shift == nil || d.recorded }

// readsHistory reports whether the process is to fetch more than the recent past.
func (d *duty) readsHistory(now steady.Time) bool { return d.shift == nil || d.shift.ReadsHistory(now) }

// Relieved reports whether the process is a standby whose replicas have been well for a while, and have all its records.
func (n *Node) Relieved() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.relievedOfDuty()
}

// relievedOfDuty asks for every action and order. The replicas may lack the last second's events, which they find for themselves.
func (n *Node) relievedOfDuty() bool {
	d := &n.duty
	if d.shift == nil || d.ended {
		return false
	}
	since, relieved := d.shift.Relieved(n.clock.Steady())
	if !relieved || !n.office.Idle() {
		return false
	}
	for _, p := range n.peers.heardWithin(steady.Seldom) {
		lacks := func(sub *subregion) bool {
			word, level := n.comparer.levelWith(p, sub)
			return !level || word.Unsynced || word.at <= max(since, d.actedAt)
		}
		if n.gossip.OutOfStep(p.addr) || n.gossip.CannotSave(p.addr, n.Revisions.State()) || slices.ContainsFunc(n.layout.ownedSubregions(), lacks) {
			return false
		}
	}
	return true
}

// GoToSleep does nothing unless the standby is Relieved. Its host calls this once it has handed over what it keeps itself, and is then asked to Reopen.
func (n *Node) GoToSleep(wall roster.Time) {
	n.lock(wall)
	defer n.mu.Unlock()
	if !n.relievedOfDuty() || !n.recordDuty(false) {
		return
	}
	n.Log.Warn("going back to sleep, since the replicas are well and have all that the standby has")
	n.duty.ended = true
	n.duty.asleep.Store(true)
	n.forwarder.mayRead.Store(false)
	n.startup.ready.Store(false)
	n.Disk.Write(disk.Change{Key: relievedKey, Value: []byte{1}})
	n.office.AfterSync(n.Reopen)
}
