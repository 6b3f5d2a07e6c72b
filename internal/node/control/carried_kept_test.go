package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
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

func TestKnownIssueACarriedBandIsLostIfEveryDiskFreezesAndThenLosesPower(t *testing.T) {
	found := ""
	if shown, left := bandsAroundAPowerCut(t, time.Second); shown > left {
		found = "a band was shown, and is a silent gap again"
	}
	known.Issue(t, found)
}
