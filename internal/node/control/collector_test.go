package control

import (
	"slices"
	"testing"

	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// collector gathers from some logs, as they are now.
func (r *rig) collector(logs ...int) *collector {
	c := &collector{plan: r.Plan, layout: &r.layout, disk: r.Disk, logs: logs, asOf: map[int]signedlog.Snapshot{},
		taken: map[signedlog.Hash]bool{}, section: new(ledger.Section), genuine: r.genuineClaims}
	for _, log := range logs {
		c.asOf[log] = r.layout.subregion(log).data.Snapshot()
	}
	return c
}

func (r *rig) requireCollected(c *collector, want ...*signedlog.Batch) {
	r.t.Helper()
	same := func(got codec.Signed, b *signedlog.Batch) bool { return slices.Equal(got, b.Signed) }
	if !slices.EqualFunc(c.section.Batches, want, same) {
		r.t.Errorf("it has %d batches, which are not the %d wanted", len(c.section.Batches), len(want))
	}
}

func TestSourcesNameEachLogOnce(t *testing.T) {
	plan, _ := roster.NewPlan(roster.DefaultConfig(1.8e18, 20))
	if got := Sources(plan, []int{0, 1, 12}); !slices.Equal(got, []int{0, 1, 2, 3, 4, 9, 10, 11, 12, 13, 14, 15}) {
		t.Errorf("got %v", got)
	}
}

// A batch that came after the answer would give the verifier another.
func TestAProofHasEachBatchOnceAndNoneThatCameAfterItsAnswer(t *testing.T) {
	r := newRig(t)
	before := r.log(readingOf(21, 5), readingOf(21, 6))
	c := r.collector(2)
	r.log(readingOf(23, 5))
	for period := range roster.Period(8) {
		c.take(2, period, period, func(*signedlog.Batch) bool { return true })
	}
	r.requireCollected(c, before)
}

func TestAProofTakesTheKeptOriginalsThatTellOfItsWindow(t *testing.T) {
	r := newRig(t)
	batches := []*signedlog.Batch{
		r.log(readingOf(21, 5)), r.log(readingOf(21, 7)), r.log(r.telling(readingOf(23, 6), 9)),
		r.log(readingOf(21, 4)), r.log(readingOf(21, 8)), r.log(r.telling(readingOf(23, 2), 6)), r.logIn(2, []byte("junk")),
	}
	kept := segment.Segment{Batches: []codec.Signed{[]byte("junk")}}
	for _, b := range batches {
		kept.Batches = append(kept.Batches, b.Signed)
	}
	id, signed := kept.Sign(r.Authority.Signer())
	segment.Store{Disk: r.Disk}.Put(id, signed)
	c := r.collector()
	c.takeKept([]segment.ID{{Hash: signedlog.Hash{1}}, id}, 5, 7, func(*signedlog.Batch) bool { return true }) // the first has expired
	r.requireCollected(c, batches[:3]...)
}

func TestAProofFollowsEachReferenceToItsFirstTellingAndNoFurther(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.Sensors = slices.Repeat([]int{10}, 12) })
	const latest = 200
	var refs []ledger.Reference
	tell := func(id roster.SensorID, taken, told roster.Period) *signedlog.Batch {
		rep := readingOf(id, taken)
		refs = append(refs, ledger.Reference{Slot: rep.Slot, Subregion: rep.Subregion})
		if told > taken {
			rep = r.telling(rep, told)
		}
		return r.logIn(rep.Subregion, r.entries(rep)...)
	}
	atTheEnd, far, near := tell(25, latest-1, latest), tell(91, 10, 12), tell(21, 10, 12)
	first, late := tell(23, 3, 3), tell(27, 20, 20+referencePeriods)
	tell(21, 10, 13)
	tell(25, latest, latest+1)
	tell(29, 20, 21+referencePeriods)
	tell(101, 10, 12) // in a log that is no source of the answer
	c := r.collector(0, 1, 2, 3, 9)
	c.follow(refs, latest)
	r.requireCollected(c, first, near, far, late, atTheEnd)
}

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

func TestOnlyAGenuineClaimOfThatVeryReadingEndsTheSearchForIt(t *testing.T) {
	r := newRig(t)
	lost := readingOf(21, 10)
	elsewhere, other, empty := *lost, *lost, *lost
	elsewhere.Subregion, other.Value, empty.HasReading = 3, 100, false
	r.logIn(2, lost.Encode(r.Plan, r.ring.For(22)))
	r.log(&elsewhere, &other, &empty)
	idle := readingOf(23, 10)
	forged := idle.Encode(r.Plan, r.ring.For(22))
	idle.HasReading = false
	r.logIn(2, forged, r.entries(idle)[0])
	first, second := r.log(r.telling(lost, 12)), r.log(r.telling(readingOf(23, 10), 13))
	r.log(r.telling(lost, 14))
	ref := ledger.Reference{Slot: lost.Slot, Subregion: 2, Missing: true, Band: lost.Claim(r.Plan).Band}
	c := r.collector(2)
	c.follow([]ledger.Reference{ref, {Slot: readingOf(23, 10).Slot, Subregion: 2}}, 100)
	r.requireCollected(c, first, second)
}
