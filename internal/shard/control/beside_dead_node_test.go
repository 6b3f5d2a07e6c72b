package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
)

func TestKnownIssueOriginalsAreKeptBesideADeadStorageNode(t *testing.T) {
	t.Parallel()
	keptWith := func(dead ...int) bool {
		b := running(t, sealsSoon)
		for _, s := range dead {
			b.kill(store(s))
		}
		b.run(2 * sealedWithin)
		return b.original(store(2), 2, 0)
	}
	if keptWith() {
		t.Fatal("they are kept with every node at work")
	}
	known.IssueIf(t, keptWith(3), "the neighbour still has originals that were due to be sealed")
}

// A replica that has started cannot tell whether its disk has gone back, and lost a record that only the dead node shares.
func TestRecordsBesideADeadNodeAreInDoubtOnlyIfEveryReplicaHasRestarted(t *testing.T) {
	b := retired21(t)
	b.kill(store(3))
	b.run(10 * time.Second)
	b.start(center(0), b.afterPowerCut(center(0)))
	b.run(10 * time.Second)
	b.requireDoubt("with a twin that has kept up", 0, false)
	b.restartControls()
	b.run(time.Minute)
	b.requireDoubt("after both have restarted", 0, true)
	b.start(store(3), b.afterPowerCut(store(3)))
	b.run(10 * time.Second)
	b.requireDoubt("after the repair", 0, false)
}
