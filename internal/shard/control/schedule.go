package control

import (
	"time"

	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/budget"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/paths"
	"example.com/levee/internal/shard/view"
)

const (
	// Each node is looked after once a heartbeat, in one of its beats, so that
	// the work is spread and queries never queue behind all of it.
	heartbeat = time.Second
	beats     = 10
	// A beat of many nodes goes in steps of so many. Each node that it asks something costs
	// both ends up to a millisecond, and a probe that follows waits for the same cores.
	stepSize = 5

	checkpointEvery = 30 * time.Second
)

type schedule struct {
	beatAt, lastBeat roster.Time
	// heartbeatAt is when the process last had its own.
	checkpointAt, heartbeatAt steady.Time
	beat                      int
	// The beat that began at lastBeat has steps in all, and has taken stepped of them.
	steps, stepped int
}

// startSchedule has the process count its age from now.
func (n *Node) startSchedule() {
	began := n.clock.Now()
	n.startup.began = n.clock.Steady()
	// Replicas that start together take different beats. In step, each would write the same records before it heard of the others'.
	n.schedule = schedule{beat: n.Plan.Rank(n.Index), beatAt: began, lastBeat: began, checkpointAt: n.clock.Steady().Add(checkpointEvery)}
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
	return n.due()
}

func (n *Node) due() roster.Time {
	if n.Asleep() {
		return n.clock.wallAt(min(n.gossip.Due(), n.duty.reviewAt))
	}
	timeout := min(n.probes.due(), n.peers.due(), n.gossip.Due(), n.links.deadline.Due(), n.background.Due(), n.background.danger.Due())
	return min(n.clock.WallAt(max(n.clock.Now(), n.schedule.stepAt())), n.clock.wallAt(timeout))
}

// Tick does the work that has come due.
func (n *Node) Tick(now roster.Time) {
	n.TakeFresh(now) // a reply that has come is not overdue
	for _, aside := range n.tick(now) {
		if aside != nil {
			n.Go(aside)
		}
	}
}

// tick sees to the timers, to danger, and then to the rest. Each of the last two may return work that needs no lock.
func (n *Node) tick(now roster.Time) (asides [2]func()) {
	n.lock(now)
	defer n.mu.Unlock()
	if n.mu.For(budget.Timers); n.Asleep() {
		n.tickAsleep()
		return asides
	}
	n.tickRevisions()
	n.peers.tick()
	n.probes.tick()
	n.links.passDeadlines()
	if n.clock.Now().Sub(n.schedule.lastBeat) > view.DownAfter/2 {
		// This process was held up, so what it missed is no one else's fault.
		n.startup.blindAt = n.clock.Now()
		n.links.heldUp()
	}
	return [2]func(){n.background.danger.Step(n.clock.Steady(), &n.mu), n.keepUp()}
}

// keepUp sees to the heartbeat, or else the background.
func (n *Node) keepUp() (aside func()) {
	if n.clock.Now() < n.schedule.stepAt() {
		return n.background.Step(n.clock.Steady(), &n.mu)
	}
	if n.mu.For(budget.Upkeep); n.schedule.stepped == n.schedule.steps {
		n.beginBeat()
	}
	// A process that has fallen behind catches up, in turns of a few steps.
	for n.schedule.stepped < n.schedule.steps && n.clock.Now() >= n.schedule.stepAt() {
		if n.step(); n.mu.Held() >= timerGrain {
			break
		}
	}
	// In a process that is short of CPU the heartbeat is always due, and must not starve the background.
	if n.clock.Steady().Add(-heartbeat/beats) >= n.background.Due() {
		return n.background.Step(n.clock.Steady(), &n.mu)
	}
	return nil
}

func (n *Node) beginBeat() {
	n.schedule.lastBeat, n.schedule.beatAt = n.clock.Now(), n.clock.Now().Add(heartbeat/beats)
	n.schedule.beat++
	n.schedule.steps, n.schedule.stepped = (len(n.layout.nodes)-1)/(beats*stepSize)+1, 0
	n.links.deadline.Beat()
	n.changes.announce()
	n.probes.keepAlive()
	n.step()
	n.auditor.FailOverdue()
	n.carried.ShowOverdue()
	n.precaution.review()
	n.office.Confirm()
	// A fetch that is late because its reply lies unread, or in a queue, keeps its turn. More would bury the replies to probes.
	if !n.behind() && !n.follower.fillsWay() || n.schedule.beat%beats == 0 {
		n.follower.renewTurns()
	}
	n.startup.watchIsolation()
	n.stranding.review()
	if !n.Ready() {
		n.startup.checkReady()
	} else if n.unwritten() < unwrittenForSegments {
		n.history.Beat()
		n.later(&n.background.sealing)
	}
	if n.skipper.skips && n.mayFill() {
		n.filler.beat()
	}
	if n.judgeSoon(); n.ledger.Unsaved() > maxUnsaved/2 {
		n.later(&n.background.saving)
	}
	if n.schedule.beat%beats == 0 {
		n.everyHeartbeat()
	}
}

// behind reports whether replies to fetches lie unread.
func (n *Node) behind() bool {
	_, lines := n.mail.count()
	return lines > max(maxTurns, n.FirstFetches) || n.Behind != nil && n.Behind() > 0
}

// shortOfCPU reports whether the process has lately been well behind. Any that is busy has some slack.
func (n *Node) shortOfCPU() bool { return n.links.deadline.Slack >= heartbeat/4 }

// grace returns how much of a reply's lateness may be this process's own doing.
func (n *Node) grace() time.Duration {
	if n.Grace == nil {
		return n.unread()
	}
	return n.Grace() + n.unread()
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
	n.peers.reviewPaths()
	for i, node := range n.layout.nodes {
		if node.down {
			n.clock.Forget(i)
		}
	}
	short := n.shortOfCPU()
	if n.watcher.WatchCPU(short); short {
		// Its heartbeats are then few, so each counts for the time since the last.
		for range max(1, min(n.clock.Steady().Sub(n.schedule.heartbeatAt), steady.Seldom)/heartbeat) {
			n.clock.Starved()
		}
	}
	n.schedule.heartbeatAt = n.clock.Steady()
	n.clock.Review(n.Plan, n.ledger)
	n.clock.publish()
	n.dateArrivals()
	n.watcher.WatchClock()
	n.watcher.WatchJudge()
	n.watchOverrun()
	n.history.WatchAgreement()
	n.watcher.WatchDisks()
	n.sharer.offerOrphaned()
	n.office.ReviewPending()
	for shard := range n.Plan.Shards() {
		for _, removed := range n.Plan.EverIn(shard)[n.Plan.Replicas:] {
			n.watcher.WatchControl(removed, false) // which ends its alarm
		}
	}
	n.watcher.WatchReplicas()
	n.watchStandby()
	n.reviewShift()
	n.rejoinFilled()
	n.office.DateRestore()
	if n.Ready() {
		n.later(&n.background.detecting)
		n.carried.Recall()
		n.carried.VoidRetirements()
		n.reader.recordVoids(n.ledger.UnfiledVoids())
	}
	if n.clock.Steady() >= n.schedule.checkpointAt {
		n.schedule.checkpointAt = n.clock.Steady().Add(checkpointEvery)
		if n.Ready() {
			n.reader.recordHeardSpares()
		}
		if agreed := n.agreed(); agreed != 0 {
			n.ledger.ForgetFarAhead(agreed)
			n.carried.Expire(agreed)
		}
		n.later(&n.background.saving)
	}
}

func (n *Node) tendNode(node *storageNode) {
	if !node.down && node.replied != 0 {
		for _, h := range node.holders {
			n.intake.catchUp(h)
			n.skipper.tend(h)
			n.follower.offer(h)
			n.follower.compareHorizons(h)
		}
		if n.Ready() && !node.disconnected && !n.startup.startedBy(n.Plan.Start) {
			n.carried.RecallFrom(node.addr)
		}
	}
	n.probes.beat(node)
	n.tendCopies(node)
}

func (n *Node) tendSubregion(sub *subregion) {
	// An added subregion gets as long to settle as a new network.
	begun := n.clock.Now().Add(-view.SettleAfter) >= sub.holders[0].node.added
	if begun {
		n.watcher.WatchNode(sub.index)
	}
	n.watcher.WatchAudible(sub.index)
	n.history.Expire(sub.view, n.agreed())
	n.history.Tend(sub.view)
	if sub.data.SkippedBefore() == 0 { // it pins only tips that it holds
		n.pinner.tend(n.clock.Now(), sub)
	}
	for _, backup := range sub.holders[1:] {
		n.follower.countStall(backup)
	}
	if !n.layout.owned.Contains(sub.index) {
		return
	}
	if n.comparer.state(sub).stocked {
		n.cutter.tend(sub)
	}
	n.office.RecordPlaces(sub.view, n.agreed())
	n.posts.Tend(sub.view)
	n.watcher.WatchDates(sub.index)
	n.watcher.WatchOpen(sub.index)
	if begun {
		n.watcher.WatchStuck(sub.index)
		n.watcher.WatchIsolation(sub.index)
	}
	if sub == n.layout.keeper() && n.Plan.Replicas == 1 {
		n.watcher.WatchControl(n.Index, true) // a replica that has been removed may have left an alarm about this one
	}
	n.watcher.WatchDanger(sub.index, n.schedule.beat/beats)
	n.judgeSoon()
	// An impaired node is audited too, so that it is fit the moment it recovers.
	state := n.assessor.sampled(sub).State()
	if (state == availability.Up || state == availability.Impaired) && n.clock.Verdict() != clock.Unchecked {
		n.auditor.Audit(sub.view)
		n.auditor.Challenge(sub.view, n.Watermark(n.clock.Date()))
	}
	if n.startup.Awake() && !n.watcher.AheadOfSensors() && !n.peers.knownToBePoor() { // or the silence may be its own lag
		n.watcher.WatchSilence(sub.index)
	}
}

// tendCopies tells the catalog of segments how a node can be reached. Segments wait until recent windows can be answered.
func (n *Node) tendCopies(node *storageNode) {
	node.probing.catchingUp = n.history.CatchesUp(node.addr.Index)
	route := catalog.Route{Working: n.Ready() && (n.duty.needsSegments || n.duty.readsHistory(n.clock.Steady())) && !n.clock.Checking() && n.unwritten() < unwrittenForSegments, Up: !node.down && node.replied > node.connectedIn,
		Guest: n.peers.guestOf(node), CatchingUp: node.probing.catchingUp, Allowed: min(paths.Allowance(node.probing.trip, false), heartbeat)}
	if node.leader != nil {
		route.Leader = &node.leader.addr
	}
	n.history.TendCopies(node.addr.Index, route)
}
