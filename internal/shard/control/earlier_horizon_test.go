package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

func TestAProofHoldsWithAReadingThatAnEarlierReleaseLetGoUnsealed(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	ahead := b.reading(21, b.plan.PeriodAt(b.now.Add(2*time.Hour+time.Minute)), alarming)
	spent := b.signedBy2(signedlog.Head{Incarnation: 7}, b.seal(ahead))
	b.pushToAll(spent)
	b.run(time.Minute) // so that the ledger's checkpoint has it
	// That release's horizons did not say what they let go, and its stores had no record of that.
	horizon := signedlog.Horizon{Log: spent.Log, Floor: signedlog.Vector{spent.Head}, Sealed: b.plan.Start}
	b.control(0).Receive(b.now, store(2), &message.Message{Horizon: horizon.Sign(b.authority.Signer())})
	b.run(5 * time.Second)
	b.disks[center(0)].Write(disk.Delete([]byte("Ahead")))
	for range 2 {
		b.work = nil
		b.start(center(0), b.disks[center(0)])
		b.run(20 * time.Second)
		if a, _ := b.proven(b.now.Add(-40*time.Second), b.plan.PeriodStart(ahead.Period+1)); len(a.Readings) != 1 {
			t.Fatalf("the answer is %+v", a)
		}
	}
}
