package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// split loses all that goes between some processes and the rest.
func (b *bench) split(side ...message.Addr) {
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if slices.Contains(side, from) != slices.Contains(side, to) {
			return nil
		}
		return m
	}
	b.run(5 * time.Second)
}

func TestAReplicaDoubtsItsRecordsWhileItsTwinMayBeWithAHolder(t *testing.T) {
	b := running(t)
	b.split(center(0), store(3))
	b.confirmedOrder(21, api.VerbRetire)
	b.requireDoubt("in the partition", 1, true)
	if doubted := b.control(1).RecordsInDoubt([]int{0, 1}); len(doubted) > 0 {
		t.Errorf("it doubts %v, whose holders it has all read", doubted)
	}
	b.heal()
	b.run(5 * time.Second)
	b.requireDoubt("after the heal", 1, false)
}

func TestAReplicaDoubtsItsRecordsWhileTwoOthersMayBeTogether(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.Replicas = 3 })
	b.split(center(0), center(1))
	b.confirmedOrderAfter(heldRetirement, 21, api.VerbRetire)
	b.requireDoubt("in the partition", 2, true)
	b.split(center(0))
	b.connect(center(1))
	b.run(5 * time.Second)
	b.requireDoubt("with one of the two", 2, false)
}

func TestAReplicaThatLostItsDiskDoesNotStandInForOneThatIsAway(t *testing.T) {
	for replicas, wait := range map[int]time.Duration{2: 2 * time.Second, 3: heldRetirement} {
		b := running(t, func(c *roster.Config) { c.Replicas = replicas })
		earlier := b.disks[center(1)].Copy(0)
		b.split(center(0), center(1))
		b.confirmedOrderAfter(wait, 21, api.VerbRetire)
		b.kill(center(0))
		b.start(center(1), disk.NewMemory())
		b.heal()
		b.run(20 * time.Second)
		b.requireDoubt("after the wipe", replicas-1, true)
		b.start(center(1), b.afterPowerCut(center(1)))
		b.run(20 * time.Second)
		b.requireDoubt("after a restart on the new disk", replicas-1, true)
		b.putBack(center(1), earlier)
		b.run(20 * time.Second)
		b.requireDoubt("on an earlier disk", replicas-1, true)
		b.start(center(1), b.afterPowerCut(center(1)))
		b.run(20 * time.Second)
		b.requireDoubt("after a restart on the earlier disk", replicas-1, true)
		b.start(center(0), b.afterPowerCut(center(0)))
		b.run(10 * time.Second)
		b.kill(center(0))
		b.run(10 * time.Second)
		b.requireDoubt("once the other has been back", replicas-1, false)
		b.start(center(1), b.afterPowerCut(center(1)))
		b.run(10 * time.Second)
		b.requireDoubt("after a restart since then", replicas-1, false)
	}
}

// To all that are left, this is a power cut at the start of the outage, after which one replica has stayed down.
func TestKnownIssueAListLacksWhatASnapshotOfAVolumeHasTakenBack(t *testing.T) {
	b := running(t)
	earlier := b.disks[center(1)].Copy(0)
	b.split(center(0), center(1))
	b.confirmedOrder(21, api.VerbRetire)
	b.kill(center(0))
	b.start(center(1), earlier)
	b.heal()
	b.run(20 * time.Second)
	var found string
	if len(b.control(1).Actions()) == 0 && len(b.control(1).RecordsInDoubt([]int{2})) == 0 {
		found = "the replica lacks a confirmed action, and calls its list whole"
	}
	known.Issue(t, found)
	b.start(center(0), b.afterPowerCut(center(0)))
	b.run(10 * time.Second)
	b.requireDoubt("once the other is back", 1, false)
}

func TestAReplicaThatStartsWithoutItsTwinGivesWholeLists(t *testing.T) {
	b := retired21(t)
	b.kill(center(1))
	b.start(center(0), b.afterPowerCut(center(0)))
	b.run(10 * time.Second)
	b.requireDoubt("after a power cut that its twin has not come back from", 0, false)
}

func TestAnotherShardsDiskDoesNotConfirmARecord(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.ShardSize = 3 })
	b.split(center(0), center(b.plan.ReplicasOf(1)[0]))
	confirmed := b.giveOrder(0, 21, api.VerbRetire)
	if b.run(5 * time.Second); *confirmed {
		t.Fatal("it is confirmed, though neither a holder nor the other replica has it")
	}
	b.heal()
	if b.run(5 * time.Second); !*confirmed {
		t.Error("it is not confirmed after the heal")
	}
}

func TestAReplicaThatRestartsIsComparedWithinAFewWords(t *testing.T) {
	b := retired21(t)
	for range 4 { // whenever the next heartbeat is
		b.start(center(0), b.afterPowerCut(center(0)))
		b.run(250 * time.Millisecond)
		b.requireDoubt("after a restart", 0, false)
		b.run(5 * time.Second)
	}
}
