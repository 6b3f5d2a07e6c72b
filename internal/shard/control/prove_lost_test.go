package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/segment"
)

// The batches that were kept as evidence tell of readings that only the lost segment had given the ledger.
func TestAProofHoldsThoughItsSegmentIsLostAndEvidenceOfItIsNot(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	missing := b.skip(21)
	b.witness(missing, 23, 25)
	b.run(sealedWithin)
	q := b.intervalOf(2, missing.Period)
	if _, section := b.proven(q.From, q.To); len(section.Batches) == 0 {
		t.Fatal("no batch was kept as evidence")
	}
	for _, id := range b.segments(center(0), 2, missing.Period) {
		if seg, err := segment.Decode(segment.Store{Disk: b.disks[center(0)]}.Get(id)); err == nil && len(seg.Readings) > 0 {
			b.loseEverywhere(id)
			break
		}
	}
	b.run(75 * time.Second)
	if a, _ := b.proven(q.From, q.To); a.Label != api.GapsExplained || a.Totals.Silent == 0 {
		t.Errorf("it is %s, with %+v", a.Label, a.Totals)
	}
}
