package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// Otherwise it would wait for a replica that is added long afterwards.
func TestALoneReplicaHasAllItsRevisionsOnceItHasCaughtUp(t *testing.T) {
	b := running(t, oneReplica)
	b.run(time.Minute)
	b.start(center(0), disk.NewMemory())
	if !b.control(0).Refilling() {
		t.Fatal("it does not know that its disk is new")
	}
	if b.run(time.Minute); b.control(0).Refilling() {
		t.Error("it still waits for another's revisions")
	}
}

// Its plan may be out of date, and so may a few nodes'. A second replica may then have confirmed revisions with it.
func TestALoneReplicaOnANewDiskStaysInDoubtWhileStorageIsOut(t *testing.T) {
	plain := running(t, oneReplica)
	b := restoredBench{plain, plain.emptyBook()}
	b.run(time.Minute)
	for s := range b.plan.Subregions() {
		b.kill(store(s))
	}
	b.startInEra(center(0), disk.NewMemory())
	for back := range b.plan.Subregions() {
		if b.run(time.Minute); !b.control(0).Ready() || b.control(0).Refilling() != (back < 3) {
			t.Errorf("with %d of 5 nodes back, ready: %v, in doubt: %v", back, b.control(0).Ready(), b.control(0).Refilling())
		}
		b.startInEra(store(back), b.disks[store(back)])
	}
}

// One node has restarted too, and calls at once. The others keep to their dead sessions for longer.
func TestAWipedProcessIsNotReadyBeforeASoundNodeCanHaveCalled(t *testing.T) {
	b := running(t, oneReplica)
	b.run(time.Minute)
	b.kill(store(2))
	b.start(center(0), disk.NewMemory())
	if b.run(10 * time.Second); b.control(0).Ready() {
		t.Error("it has given up on the node after 10 s")
	}
	if b.run(3 * time.Second); !b.control(0).Ready() {
		t.Error("it still waits after 13 s")
	}
}

func TestAProcessOfANewShardMayHaveLostRevisionsBeforeItsSubregionsBegin(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.ShardSize = 5 })
	b.run(time.Minute)
	b.addSubregion5(b.start)
	b.order = append(b.order, center(2))
	b.start(center(2), disk.NewMemory())
	if b.runGrown(2 * time.Minute); !b.control(2).Refilling() {
		t.Error("it takes its revisions for whole, though it has never met its twin")
	}
}
