package control

import (
	"time"

	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

const (
	// Each node is looked after once a heartbeat, in one of its beats, so that
	// the work is spread and queries never queue behind all of it.
	heartbeat = time.Second
	beats     = 10
	// A beat of many nodes goes in steps of so many. Each node that it asks something costs
	// both ends up to a millisecond, and a probe that follows waits for the same cores.
	stepSize = 2

	checkpointEvery = 30 * time.Second
)

type schedule struct {
	beatAt, lastBeat roster.Time
	checkpointAt     steady.Time
	beat             int
	// The beat that began at lastBeat has steps in all, and has taken stepped of them.
	steps, stepped int
}

func (s *schedule) stepAt() roster.Time {
	if s.stepped == s.steps {
		return s.beatAt
	}
	return s.lastBeat.Add(heartbeat / beats * time.Duration(s.stepped) / time.Duration(s.steps))
}

// Due returns when Tick must next be called. Any other call may move it.
func (n *Node) Due() roster.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	timeout := min(n.probes.due(), n.peers.due(), n.gossip.Due(), n.links.deadline.next)
	return min(n.clock.WallAt(max(n.clock.Now(), n.schedule.stepAt())), n.clock.wallAt(timeout))
}

// Tick does the work that has come due.
func (n *Node) Tick(now roster.Time) {
	n.lock(now)
	defer n.mu.Unlock()
	n.tickRevisions()
	n.peers.tick()
	n.probes.tick()
	n.links.passDeadlines()
	if n.clock.Now().Sub(n.schedule.lastBeat) > downAfter/2 {
		// This process was held up, so what it missed is no one else's fault.
		n.startup.blindAt = n.clock.Now()
		n.links.heldUp()
	}
	for n.schedule.stepped < n.schedule.steps && n.clock.Now() >= n.schedule.stepAt() {
		n.step()
	}
	if n.clock.Now() < n.schedule.beatAt {
		return
	}
	n.schedule.lastBeat, n.schedule.beatAt = n.clock.Now(), n.clock.Now().Add(heartbeat/beats)
	n.schedule.beat++
	n.schedule.steps, n.schedule.stepped = (len(n.layout.nodes)-1)/(beats*stepSize)+1, 0
	n.step()
	n.inquiries.fail(func(q *inquiry) bool { return n.clock.Steady() >= q.deadline })
	n.office.confirm()
	n.follower.renewTurns()
	n.startup.watchIsolation()
	n.stranding.review()
	if n.Ready() {
		n.sealer.work(n.layout.ownedSubregions(), n.expirer.agreed())
	} else {
		n.startup.checkReady()
	}
	if n.schedule.beat%beats == 0 {
		n.everyHeartbeat()
	}
}

// step looks after the beat's next nodes and subregions.
func (n *Node) step() {
	first := n.schedule.beat%beats + n.schedule.stepped*beats*stepSize
	end := first + beats*stepSize
	n.schedule.stepped++
	for i := first; i < min(end, len(n.layout.nodes)); i += beats {
		n.tendNode(n.layout.nodes[i])
	}
	for i := first; i < min(end, len(n.layout.subregions)); i += beats {
		n.tendSubregion(n.layout.subregions[i])
	}
}

func (n *Node) everyHeartbeat() {
	n.probes.survey()
	for i, node := range n.layout.nodes {
		if node.down {
			n.clock.Forget(i)
		}
	}
	n.clock.Review(n.Plan, n.ledger)
	n.clock.publish()
	n.watcher.watchClock()
	n.watchOverrun()
	n.expirer.watchAgreement()
	n.watcher.watchDisks()
	n.sharer.offerOrphaned()
	n.reviewPending()
	for shard := range n.Plan.Shards() {
		for _, removed := range n.Plan.EverIn(shard)[n.Plan.Replicas:] {
			n.watcher.watchControl(removed, false) // which ends its alarm
		}
	}
	n.dateRestore()
	if n.Ready() {
		n.watcher.watchLosses()
		n.terminus.recall()
		n.terminus.voidRetirements()
		n.reader.recordVoids(n.ledger.UnfiledVoids())
	}
	if n.clock.Steady() >= n.schedule.checkpointAt {
		n.schedule.checkpointAt = n.clock.Steady().Add(checkpointEvery)
		if n.Ready() {
			n.reader.recordHeardSpares()
		}
		if agreed := n.expirer.agreed(); agreed != 0 {
			n.ledger.ForgetFarAhead(agreed)
			n.terminus.transit.expire(agreed)
		}
		n.reader.checkpoint()
		n.terminus.forgetSaved()
	}
}

func (n *Node) tendNode(node *storageNode) {
	if !node.down && node.replied != 0 {
		for _, h := range node.holders {
			n.intake.catchUp(h)
			n.follower.offer(h)
			n.expirer.compareHorizons(h)
		}
	}
	n.probes.beat(node)
	n.history.tendCopies(node)
}

func (n *Node) tendSubregion(sub *subregion) {
	// An added subregion gets as long to settle as a new network.
	begun := n.clock.Now().Add(-settleAfter) >= sub.holders[0].node.added
	if begun {
		n.watcher.watchNode(sub)
	}
	n.watcher.watchEarshot(sub)
	n.expirer.expire(sub)
	n.history.tend(sub)
	n.pinner.tend(n.clock.Now(), sub)
	for _, backup := range sub.holders[1:] {
		n.follower.countStall(backup)
	}
	if !n.layout.owned.Contains(sub.index) {
		return
	}
	n.watcher.watchDates(sub)
	if begun {
		n.watcher.watchStuck(sub)
		n.watcher.watchIsolation(sub)
	}
	if sub == n.layout.keeper() && n.Plan.Replicas == 1 {
		n.watcher.watchControl(n.Index, true) // a replica that has been removed may have left an alarm about this one
	}
	n.watcher.watchDanger(sub, n.schedule.beat/beats)
	// An impaired node is audited too, so that it is fit the moment it recovers.
	state := n.assessor.sampled(sub).State()
	if (state == availability.Up || state == availability.Impaired) && n.clock.Verdict() != clock.Unchecked {
		n.auditor.audit(sub)
		n.auditor.challenge(sub, n.Watermark(n.clock.Date()))
	}
	if n.startup.awake() && !n.watcher.aheadOfSensors() {
		n.watcher.watchSilence(sub)
	}
}
