package control

import (
	"testing"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/shard/catalog"
)

func TestAProofHasTheEvidenceOfEachWitnessedSlotOnce(t *testing.T) {
	r := newRig(t)
	lost, other := readingOf(21, 50), readingOf(21, 50)
	other.Value = 1000
	r.log(r.telling(lost, 51), r.telling(other, 52), r.telling(readingOf(23, 50), 51))
	q := r.pressure(50, 50)
	pending := r.Begin(r.now(), q, func() {})
	r.replied(0, 1, 2)
	if got := pending.Prove(q.EmptyAnswer()).Evidence; len(got) != 3 {
		t.Errorf("it has %+v", got)
	}
}

func TestAProofLeavesOutASegmentThatHasExpiredSinceItsAnswer(t *testing.T) {
	r := newRig(t)
	r.allReport(50)
	id, signed := r.ledger.Draft(segment.IntervalAt(r.Plan, 2, 50)).Sign(r.Authority.Signer())
	store := segment.Store{Disk: r.Disk}
	store.Put(id, signed)
	r.history.Catalog().Arrived(catalog.Entry{ID: id})
	q := r.pressure(50, 50)
	pending := r.Begin(r.now(), q, func() {})
	r.replied(0, 1, 2)
	before := len(pending.Prove(q.EmptyAnswer()).Segments)
	store.Expire(2, roster.MaxPeriods)
	if after := len(pending.Prove(q.EmptyAnswer()).Segments); before != 1 || after != 0 {
		t.Errorf("it has %d, and then %d", before, after)
	}
}
