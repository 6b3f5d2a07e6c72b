package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Peers ration nothing that their leader brings, so it must pass on only what it has let in itself.
func TestALeaderPassesOnOnlyTheBatchesThatItHasLetIn(t *testing.T) {
	b := running(t)
	const chains = 3000
	first := b.signedBy2(signedlog.Head{Incarnation: 1})
	second := b.signedBy2(first.Head)
	stuffed := []*signedlog.Batch{first, second}
	for i := range chains {
		stuffed = append(stuffed, b.signedBy2(signedlog.Head{Incarnation: signedlog.Incarnation(2 + i)}))
	}
	sent := 0
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if from == store(2) && m.Batches != nil && m.Batches.Fetch.After.Incarnation == 1 && sent == 0 {
			m.Batches.Batches = stuffed
			sent = len(message.Encode(m))
		}
		return m
	}
	// A batch that comes before its parent has the leader fetch that chain.
	b.push(second, center(0))
	b.run(10 * time.Second)
	if sent == 0 {
		t.Fatal("the leader fetched nothing")
	}

	if !b.logOn(center(1), 2).Has(second.Head) {
		t.Error("the peer lacks what the leader has let in")
	}
	// The ration is a chain in 6.4 s, and half an hour's worth can be saved up at the very most.
	const most = int((30*time.Minute + 10*time.Second) / (6400 * time.Millisecond))
	for _, who := range []message.Addr{center(0), center(1), store(1), store(3)} {
		if held := len(b.logOn(who, 2).Vector()); held > most {
			t.Errorf("after one message of %d bytes, %v holds %d chains of subregion 2's log", sent, who, held)
		}
	}
}

// The cheat saves up, and then spends that at every replica before any has heard from another.
func TestACheatGainsNoRationFromMoreReplicas(t *testing.T) {
	t.Parallel()
	requireOneRation(running(t, func(c *roster.Config) { c.Replicas = 5 }), 10*time.Minute)
}

// Subregion 2 is the last of its shard, so the next shard's replicas follow its log too.
func TestACheatGainsNoRationAtAShardsBorder(t *testing.T) {
	t.Parallel()
	requireOneRation(running(t, func(c *roster.Config) { c.ShardSize = 3 }), 12*time.Minute)
}

func requireOneRation(b *bench, lasts time.Duration) {
	const price = 6400 * time.Millisecond
	t, replicas := b.t, b.plan.Controls()
	var chain signedlog.Incarnation
	for range lasts / (2 * time.Minute) {
		for c := range replicas {
			for range 12 {
				chain++
				b.control(c).Receive(b.now, store(2), &message.Message{Push: b.signedBy2(signedlog.Head{Incarnation: chain})})
			}
		}
		b.run(2 * time.Minute)
	}
	if taken, most := len(b.logOn(center(0), 2).Vector()), int((lasts+time.Duration(replicas)*time.Minute)/price); taken > most || taken < most/4 {
		t.Errorf("it began %d chains, and the ration has room for %d", taken, most)
	}
}

func TestAnEmptyControlDiskGivesACheatOnlyAMinutesSavings(t *testing.T) {
	t.Parallel()
	b := running(t)
	b.run(5 * time.Minute)
	b.start(center(1), disk.NewMemory())
	for i := range 100 {
		b.control(1).Receive(b.now, store(2), &message.Message{Push: b.signedBy2(signedlog.Head{Incarnation: signedlog.Incarnation(i + 1)})})
	}
	// A minute's savings pay for ten chains.
	if held := len(b.logOn(center(1), 2).Vector()); held > 20 || held < 10 {
		t.Errorf("a process with an empty disk lets in %d chains at once", held)
	}
}
