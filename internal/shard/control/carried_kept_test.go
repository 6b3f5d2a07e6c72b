package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/storage"
)

func TestARevocationTakesBackNoCarriedBandAndLetsNoMoreIn(t *testing.T) {
	b := running(t)
	b.carryTo(1, b.skip(21))
	late := b.skip(21)
	b.mute[21] = true
	b.run(time.Minute)
	if err := b.revoke(21); err != nil {
		t.Fatal(err)
	}
	b.run(10 * time.Second)
	b.carryTo(1, late)
	// The verifier learns of the revocation first, as a process with a new disk does.
	if a, section := b.proven(b.plan.Start, b.now); bandsIn(a) != 1 || len(section.Revocations) == 0 {
		t.Errorf("the gaps are %+v", a.Gaps)
	}
}

// bandsAroundAPowerCut carries a digest to a lone replica whose disk syncs nothing, and cuts its power after a while.
func bandsAroundAPowerCut(t *testing.T, after time.Duration) (shown, left int) {
	b := running(t, oneReplica)
	r := b.skip(21)
	b.run(b.plan.Lag + time.Second)
	b.disks[center(0)].OnSync = func(uint64) {}
	b.carryTo(1, r)
	b.run(after)
	shown = bandsIn(b.ask(2))
	b.start(center(0), b.afterPowerCut(center(0)))
	b.run(20 * time.Second)
	return shown, bandsIn(b.ask(2))
}

func TestACarriedBandIsShownOnlyOnceItIsSyncedOrTheDiskIsLate(t *testing.T) {
	if shown, left := bandsAroundAPowerCut(t, 0); shown > left {
		t.Error("a band was shown, and is gone")
	}
	if shown, _ := bandsAroundAPowerCut(t, time.Second); shown != 1 {
		t.Error("a frozen disk hides the band")
	}
}

func TestAStorageNodeRepeatsTheCarriedBandsThatFrozenDisksHaveLost(t *testing.T) {
	t.Parallel()
	for _, frozen := range []time.Duration{time.Second, 3 * time.Minute} {
		b := running(t, oneReplica)
		r := b.skip(21)
		b.run(b.plan.Lag + time.Second)
		b.disks[center(0)].OnSync = func(uint64) {}
		b.nodes[store(1)].(*storage.Node).Carry(b.now, []report.Carried{r.Claim(b.plan).Digest(b.ring.For(21)).Carried(b.plan)})
		if b.run(frozen + time.Second); bandsIn(b.ask(2)) != 1 {
			t.Fatal("a frozen disk hides the band")
		}
		b.start(center(0), b.afterPowerCut(center(0)))
		if b.run(20 * time.Second); bandsIn(b.ask(2)) != 1 {
			t.Errorf("after a freeze of %v, the band is a silent gap again", frozen)
		}
	}
}
