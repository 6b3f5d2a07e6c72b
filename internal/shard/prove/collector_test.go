package prove

import (
	"slices"
	"sync"
	"testing"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/parttest"
	"example.com/levee/internal/shard/view"
)

type rig struct {
	*parttest.Process
	t *testing.T
}

func newRig(t *testing.T, adjust ...func(*roster.Config)) *rig {
	return &rig{parttest.New(t, adjust...), t}
}

// collector gathers from some logs, as they are now.
func (r *rig) collector(logs ...int) *collector {
	c := &collector{plan: r.Plan, layout: r.Layout, disk: r.Disk, logs: logs, asOf: map[int]signedlog.Snapshot{},
		taken: map[signedlog.Hash]bool{}, section: new(ledger.Section), genuine: New(r.Env, new(sync.Mutex), nil, nil, nil).verify, quota: quota{used: map[cause]int{}}}
	for _, log := range logs {
		c.asOf[log] = r.Layout.Subregion(log).Data.Snapshot()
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
	if got := view.Sources(plan, []int{0, 1, 12}); !slices.Equal(got, []int{0, 1, 2, 3, 4, 9, 10, 11, 12, 13, 14, 15}) {
		t.Errorf("got %v", got)
	}
}

// A batch that came after the answer would give the verifier another.
func TestAProofHasEachBatchOnceAndNoneThatCameAfterItsAnswer(t *testing.T) {
	r := newRig(t)
	before := r.Report(parttest.Reading(21, 5), parttest.Reading(21, 6))
	c := r.collector(2)
	r.Report(parttest.Reading(23, 5))
	for period := range roster.Period(8) {
		c.take(2, period, period, func(*signedlog.Batch) (cause, bool) { return cause{}, true })
	}
	r.requireCollected(c, before)
}

func TestAProofTakesTheKeptOriginalsThatTellOfItsWindow(t *testing.T) {
	r := newRig(t)
	batches := []*signedlog.Batch{
		r.Report(parttest.Reading(21, 5)), r.Report(parttest.Reading(21, 7)), r.Report(r.Telling(parttest.Reading(23, 6), 9)),
		r.Report(parttest.Reading(21, 4)), r.Report(parttest.Reading(21, 8)), r.Report(r.Telling(parttest.Reading(23, 2), 6)), r.LogIn(2, []byte("junk")),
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
		rep := parttest.Reading(id, taken)
		refs = append(refs, ledger.Reference{Slot: rep.Slot, Subregion: rep.Subregion})
		if told > taken {
			rep = r.Telling(rep, told)
		}
		return r.LogIn(rep.Subregion, r.Entries(rep)...)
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

func TestOnlyAGenuineClaimOfThatVeryReadingEndsTheSearchForIt(t *testing.T) {
	r := newRig(t)
	lost := parttest.Reading(21, 10)
	elsewhere, other, empty := *lost, *lost, *lost
	elsewhere.Subregion, other.Value, empty.HasReading = 3, 100, false
	r.LogIn(2, lost.Encode(r.Plan, r.Authority.Ring().For(22)))
	r.Report(&elsewhere, &other, &empty)
	idle := parttest.Reading(23, 10)
	forged := idle.Encode(r.Plan, r.Authority.Ring().For(22))
	idle.HasReading = false
	r.LogIn(2, forged, r.Entries(idle)[0])
	first, second := r.Report(r.Telling(lost, 12)), r.Report(r.Telling(parttest.Reading(23, 10), 13))
	r.Report(r.Telling(lost, 14))
	ref := ledger.Reference{Slot: lost.Slot, Subregion: 2, Missing: true, Band: lost.Claim(r.Plan).Band}
	c := r.collector(2)
	c.follow([]ledger.Reference{ref, {Slot: parttest.Reading(23, 10).Slot, Subregion: 2}}, 100)
	r.requireCollected(c, first, second)
}
