package control_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// In these stories control 0 leads every node at first, since it has the lowest number.

// traffic counts messages by the control process at their end.
type traffic map[int]int

// count adds a counter of some messages between storage and control to the tampering.
func (b *bench) count(is func(*message.Message) bool) traffic {
	counts, tamper := traffic{}, b.tamper
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		switch {
		case from.Role == to.Role || !is(m):
		case from.Role == message.Control:
			counts[from.Index]++
		default:
			counts[to.Index]++
		}
		if tamper != nil {
			return tamper(from, to, m)
		}
		return m
	}
	return counts
}

// probers returns the control processes that probe any node as its leader in the next two seconds.
func (b *bench) probers() []int {
	probes := b.count(func(m *message.Message) bool { return m.Probe != nil && !m.Probe.Standby })
	b.run(2 * time.Second)
	return slices.Sorted(maps.Keys(probes))
}

// cut loses all that goes between two processes, and tells neither.
func (b *bench) cut(one, other message.Addr) {
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from == one && to == other || from == other && to == one {
			return nil
		}
		return m
	}
}

// stores has a sensor report an alarming reading once, and requires its receipt within a second.
func (b *bench) stores(id roster.SensorID) {
	b.t.Helper()
	r := b.skip(id)
	sent := b.hear(r.Subregion, r)
	if b.run(time.Second); !b.acknowledged(sent, r) {
		b.t.Fatalf("sensor %d has no receipt", id)
	}
}

func threeReplicas(c *roster.Config) { c.Replicas = 3 }

func TestOnlyALeaderUsesTheBackhaulThoughEveryReplicaAnswers(t *testing.T) {
	b := running(t, threeReplicas)
	all := b.count(func(*message.Message) bool { return true })
	fetches := b.count(func(m *message.Message) bool { return m.Fetch != nil })
	b.stores(21)
	lost := b.skip(23)
	b.witness(lost, 22, 24)
	b.run(2 * b.plan.Lag)
	for c := range 3 {
		gap := b.expect(b.askAt(c, b.above80(2)), api.GapsExplained, 1, 1).Gaps[0]
		if replies := b.control(c).Evidence(lost.Slot)[0].Replies; gap.Cause != api.LostInTransit || len(replies) != 3 {
			t.Errorf("control %d has %+v, on %d replies", c, gap, len(replies))
		}
	}
	if len(all) != 1 || all[0] == 0 || len(fetches) > 0 {
		t.Errorf("the messages, by control process, are %v, with the fetches %v", all, fetches)
	}
}

func TestABatchCrossesEachLinkOnceEvenAtTheBorderOfAShard(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.ShardSize = 3 }) // storage 3 has its leader in the other shard
	crossings := map[signedlog.Head]int{}
	b.count(func(m *message.Message) bool {
		for _, batch := range m.SignedBatches() {
			crossings[batch.Head]++
		}
		return false
	})
	b.kill(store(1))
	b.stores(21)
	b.start(store(1), b.disks[store(1)])
	b.run(10 * time.Second)
	for c := range b.plan.Controls() {
		if !slices.Equal(b.logOn(center(c), 2).Vector(), b.logOn(store(3), 2).Vector()) {
			t.Errorf("control %d has another log than the backup", c)
		}
	}
	clear(crossings)
	b.run(10 * time.Second)
	for head, count := range crossings {
		if count != 3 {
			t.Errorf("batch %v crosses %d links", head, count)
		}
	}
	if probers := b.probers(); len(crossings) == 0 || !slices.Equal(probers, []int{0, 2}) {
		t.Errorf("%d batches were sent, and controls %v probe", len(crossings), probers)
	}
}

func TestAFollowerAnswersThroughTheDeathOfItsLeader(t *testing.T) {
	b := running(t, threeReplicas)
	b.kill(center(0))
	asked := b.now
	if b.expect(b.askAt(2, b.above80(2)), api.Complete, 0, 0); b.now.Sub(asked) > b.plan.Deadline {
		t.Errorf("the query waits for %v", b.now.Sub(asked))
	}
	b.stores(21)
	b.run(2 * b.plan.Lag)
	b.expect(b.askAt(2, b.above80(2)), api.Complete, 1, 0)
	if probers := b.probers(); !slices.Equal(probers, []int{1}) || len(b.alarms(2)) > 0 {
		t.Errorf("controls %v probe, and the alarms are %+v", probers, b.alarms(2))
	}
}

// The old leader gets the batch, and dies before it has told anyone.
func TestABatchThatALeaderTookWithItNeedsNoResend(t *testing.T) {
	b := running(t)
	r := b.skip(21)
	b.kill(center(0))
	id := b.hear(2, r)
	if b.run(time.Second); !b.acknowledged(id, r) || len(b.holding(r)) != 3 {
		t.Errorf("it has no receipt, or is only on storage %v", b.holding(r))
	}
}

func TestAnEmptyReplicaCatchesUpFromTheLeaderAndLeavesItInPlace(t *testing.T) {
	b := running(t)
	b.stores(21)
	b.kill(center(0))
	b.run(2 * time.Minute)
	batches := b.count(func(m *message.Message) bool { return m.Batches != nil })
	b.start(center(0), disk.NewMemory())
	b.run(5 * time.Second)
	b.expect(b.ask(2), api.Complete, 1, 0)
	if probers := b.probers(); len(batches) > 0 || !slices.Equal(probers, []int{1}) {
		t.Errorf("the fetches from storage are %v, and controls %v probe", batches, probers)
	}
}

func TestABatchThatOnlyAFollowerHasGetsThreeCopies(t *testing.T) {
	b := running(t)
	r := b.skip(21)
	b.kill(center(1))
	b.logOn(center(1), 2).Add(b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(r)))
	b.start(center(1), b.disks[center(1)])
	b.run(b.plan.Lag)
	if b.expect(b.ask(2), api.Complete, 1, 0); len(b.holding(r)) != 3 {
		t.Errorf("the reading is on storage %v", b.holding(r))
	}
}

func TestANodeThatOneReplicaCannotReachIsLedByTheOther(t *testing.T) {
	for c := range 2 {
		b := running(t)
		b.cut(center(c), store(2))
		b.expect(b.askAt(1-c, b.above80(2)), api.Complete, 0, 0)
		b.run(3 * time.Second)
		for i, id := range []roster.SensorID{11, 21} { // as a backup, and as a primary
			b.kill(store(0))
			b.stores(id)
			b.run(b.plan.Lag)
			b.expect(b.askAt(c, b.above80(1+i)), api.Complete, 1, 0)
			b.start(store(0), b.disks[store(0)])
		}
	}
}

func TestReplicasThatCannotReachEachOtherBothLeadUntilTheyCan(t *testing.T) {
	b := running(t)
	b.cut(center(0), center(1))
	b.stores(21)
	b.order21(1, "enroll")
	b.run(2 * b.plan.Lag)
	for c := range 2 {
		if b.expect(b.askAt(c, b.above80(2)), api.Complete, 1, 0); len(b.control(c).Actions()) != 1 {
			t.Errorf("control %d shows the actions %v", c, b.control(c).Actions())
		}
	}
	during := b.probers()
	b.heal()
	b.run(time.Second)
	if after := b.probers(); len(during) != 2 || len(after) != 1 {
		t.Errorf("controls %v probe during the cut, and %v after it", during, after)
	}
}

func TestAFollowerGivesADeadNodeNoGrace(t *testing.T) {
	b := running(t)
	b.expect(b.askAt(1, b.above80(2)), api.Complete, 0, 0)
	b.kill(store(2))
	asked := b.now
	if b.expect(b.askAt(1, b.above80(2)), api.Unavailable, 0, 0); b.now.Sub(asked) > 2*b.plan.Deadline {
		t.Errorf("the query waits for %v", b.now.Sub(asked))
	}
}

// Storage 1 alone has a reading, and the leader has yet to fetch it.
func TestAFollowerWaitsForWhatABackupHasClaimedToItsLeader(t *testing.T) {
	// Rivals are served in the order of their hashes, and the leader has the other one.
	for name, rival := range map[string]func(hidden, other signedlog.Head) bool{
		"alone":                nil,
		"after a lower rival":  func(hidden, other signedlog.Head) bool { return signedlog.CompareHeads(other, hidden) < 0 },
		"before a rival chain": func(hidden, other signedlog.Head) bool { return signedlog.CompareHeads(other, hidden) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			start := signedlog.Head{Incarnation: 1}
			hidden := b.signedBy2(start, b.seal(twoVersions(b)))
			b.withoutFetchesFrom(1)
			b.push(hidden, store(1))
			for junk := []byte{0}; rival != nil; junk[0]++ {
				if other := b.signedBy2(start, junk); rival(hidden.Head, other.Head) {
					b.push(other, store(2), center(0))
					break
				}
			}
			for range 8 {
				b.expect(b.askAt(1, b.above80(2)), api.Unavailable, 0, 0)
				b.run(500 * time.Millisecond)
			}
			b.heal()
			b.run(10 * time.Second)
			b.expect(b.askAt(1, b.above80(2)), api.Suspect, 1, 0)
		})
	}
}

func TestALieToTheLeaderIsSuspectAtItsFollower(t *testing.T) {
	b := running(t)
	b.lie(2, hideAlarming)
	inquiries := b.count(func(m *message.Message) bool { return m.Inquiry != nil })
	b.stores(21)
	b.run(b.plan.Lag)
	if b.expect(b.askAt(1, b.above80(2)), api.Suspect, 1, 1); inquiries[1] > 0 {
		t.Errorf("the follower has made %d inquiries", inquiries[1])
	}
}

func TestAFollowerAuditsAndChallengesForItselfIfItsLeaderDoesNot(t *testing.T) {
	b := running(t)
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if from == center(0) && m.Inquiry != nil {
			return nil
		}
		return m
	}
	b.witness(b.skip(21), 22, 24)
	for range 4 * b.plan.Lag / time.Second {
		if b.run(time.Second); b.askAt(1, b.above80(2)).Label == api.Unavailable {
			t.Fatal("the audit has fallen behind")
		}
	}
	if gap := b.expect(b.askAt(1, b.above80(2)), api.GapsExplained, 0, 1).Gaps[0]; gap.Cause != api.LostInTransit {
		t.Errorf("gap: %+v", gap)
	}
}

func TestReplicasShareRecordsWhileNoStorageNodeIsUp(t *testing.T) {
	t.Run("a retirement is confirmed", func(t *testing.T) { shareWithoutStorage(t, api.VerbRetire, true) })
	t.Run("an enrolment is not", func(t *testing.T) { shareWithoutStorage(t, api.VerbEnroll, false) })
}

func shareWithoutStorage(t *testing.T, verb string, confirms bool) {
	b := running(t)
	for s := range b.plan.Subregions() {
		b.kill(store(s))
	}
	b.run(2 * time.Second)
	confirmed := 0
	order := func() {
		if err := b.control(1).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: verb}, nil, func() { confirmed++ }); err != nil {
			t.Fatal(err)
		}
		b.run(time.Second)
	}
	for i, step := range []struct {
		do     func()
		shared int
	}{
		{order, 1},
		{func() { b.cut(center(0), center(1)); order() }, 1},
		{func() { b.tamper = nil; order() }, 3}, // its parent is fetched
		{func() { b.cut(center(0), center(1)); order() }, 3},
		{func() { b.heal(); b.drain() }, 4},
		{func() { b.start(center(0), disk.NewMemory()); b.drain() }, 4},
	} {
		step.do()
		if shown := len(b.control(0).Actions()); shown != step.shared || confirms && confirmed != shown || !confirms && confirmed > 0 {
			t.Fatalf("step %d: the peer shows %d actions, and %d are confirmed", i, shown, confirmed)
		}
	}
}

func TestAFreshReadingPassesTheBacklogOfAnOutage(t *testing.T) {
	b := running(t, oneReplica)
	b.cut(center(0), store(2))
	b.run(2 * time.Minute)
	b.heal()
	b.withoutFetchesFrom(2) // as on a link that takes long over it
	b.run(5 * time.Second)
	b.stores(21)
	if a := b.ask(2); a.Label != api.Unavailable || len(a.Readings) != 1 {
		t.Fatalf("got %+v", a)
	}
	b.heal()
	b.run(2 * b.plan.Lag)
	b.expect(b.ask(2), api.Complete, 1, 0)
	if b.expectNoMisbehaviour(); len(b.logOn(store(1), 2).Vector()) != 2 || b.control(0).Nodes(b.now)[2].Copies != 3 {
		t.Errorf("a backup holds %v, and the state is %+v", b.logOn(store(1), 2).Vector(), b.control(0).Nodes(b.now)[2])
	}
}

// Storage 1 is captured. It gives no shares, and keeps storage 2, the only other
// backup of storage 0, signing shares for batches of its own.
func TestACapturedNodeCannotCrowdOutItsBackupsSharesForAnother(t *testing.T) {
	b := running(t, oneReplica)
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if from == store(1) && m.Stored != nil {
			return nil
		}
		return m
	}
	r := b.skip(1)
	id, junk := b.hear(0, r), signedlog.Contents{Log: signedlog.Log{Subregion: 1}, Parent: signedlog.Head{Incarnation: 1}, Entries: make([][]byte, signedlog.MaxEntries)}
	for range 10 {
		for range 20 {
			batch := signedlog.Sign(b.authority.Storage(1).Signer, junk)
			junk.Parent = batch.Head
			b.control(0).Receive(b.now, store(1), &message.Message{Push: batch})
		}
		b.run(step)
	}
	if !b.acknowledged(id, r) {
		t.Error("the honest node's reading has no receipt")
	}
}

// Storage 1 is captured. It breaks its link to the leader, which drops the follower's probe, and
// answers only the leader's first on the next link. So the follower keeps changing its way to it.
func TestABackupCannotHoldAFollowersQueryByComingAndGoing(t *testing.T) {
	b, answers, ready := running(t), false, false
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if from == store(1) && m.Status != nil && !answers {
			return nil
		}
		return m
	}
	q := b.above80(2)
	q.Watermark = b.control(1).Watermark(b.now)
	pending := b.control(1).Begin(b.now, q, func() { ready = true })
	for limit := b.now.Add(3 * b.plan.Deadline); !ready; {
		if b.now > limit {
			t.Fatal("the query still waits")
		}
		b.drain()
		b.control(0).Disconnected(b.now, store(1))
		b.run(2 * step)
		answers = true
		b.control(0).Connected(b.now, store(1))
		b.drain()
		answers = false
		b.run(2 * step)
	}
	b.expect(pending.Answer(), api.Complete, 0, 0)
}
