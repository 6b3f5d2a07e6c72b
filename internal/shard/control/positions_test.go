package control

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
)

// The limits of a revocation.
const fewBranches, mostUnbacked = 64, 256

// rows returns the periods of the pressure readings that the ledger has of subregion 2.
func (r *rig) rows() (periods []roster.Period) {
	for _, row := range r.Known(query.Query{Subregions: []int{2}, Values: roster.AllValues, From: r.Plan.Start - 1, To: r.now(), Watermark: r.now()}).Readings {
		periods = append(periods, r.Plan.PeriodAt(roster.TimeOf(row.Time.UTC())))
	}
	return periods
}

// read has the primary push batches slowly enough for its ration.
func (r *rig) read(batches ...*signedlog.Batch) {
	for _, b := range batches {
		r.after(10 * time.Second)
		if r.push(b); !r.sub.data.Has(b.Head) {
			r.t.Fatalf("batch %d is not taken", b.Head.Seq)
		}
	}
}

// backUp has a backup say that it holds all of the log.
func (r *rig) backUp() { r.sub.holders[1].data.Claim(catchup.Holding(r.sub.data)) }

// revoke has every holder reply with nothing new to the revocation's probes.
func (r *rig) revoke(id roster.SensorID, a api.Action) error {
	err := errors.New("it is not answered")
	r.revoker.Revoke(r.now(), id, a, func(_ api.Action, outcome error) { err = outcome })
	r.office.TakeSync(r.office.Sync())
	for _, sub := range r.layout.subregions {
		for _, h := range sub.holders {
			h.readAsOf(r.probes.nextRound())
		}
		r.assessor.settle(sub)
	}
	return err
}

func (r *rig) revoke21() {
	if err := r.revoke(21, api.Action{What: "revoke"}); err != nil {
		r.t.Fatal(err)
	}
}

// emptyTwin returns a process with an empty disk and the same revisions.
func (r *rig) emptyTwin() *rig {
	twin := newRig(r.t)
	if err := twin.Revisions.Add(r.Revisions.State().Signed()...); err != nil {
		r.t.Fatal(err)
	}
	return twin
}

// Two branches are there at the revocation. The cheat signs more afterwards, with numbers from before it.
func TestOnlyWhatLeadsToARevocationsPositionsCountsInAnyOrder(t *testing.T) {
	r := newRig(t)
	first := r.child(root, readingOf(21, 1))
	second, beside := r.child(first.Head, readingOf(21, 2)), r.child(root, readingOf(21, 3))
	third := r.child(second.Head)
	r.read(first, second, third, beside)
	r.backUp()
	r.revoke21()
	rival := r.child(root, readingOf(21, 4))
	later := []*signedlog.Batch{rival, r.child(rival.Head, readingOf(21, 5)), r.child(first.Head, readingOf(21, 6)), r.child(third.Head, readingOf(21, 7))}
	r.read(later...)

	twin, crashed := r.emptyTwin(), r.emptyTwin()
	for _, other := range []*rig{twin, crashed} {
		other.read(later[0], later[1], first, later[2], second)
		if got := other.rows(); got != nil {
			t.Errorf("before it can tell the branches apart, it has %v", got)
		}
	}
	crashed.reader.checkpoint()
	crashed.sub.data.Add(third) // and it dies before the ledger has seen it
	crashed.restart()
	twin.read(third)
	for name, process := range map[string]*rig{"the first": r, "an empty one": twin, "one that crashed": crashed} {
		process.read(beside, later[3])
		if got := process.rows(); !slices.Equal(got, []roster.Period{1, 2, 3}) {
			t.Errorf("%s has %v", name, got)
		}
	}
}

func TestAReplicaThatHasShownARivalKeepsItForAll(t *testing.T) {
	r := newRig(t)
	first, rival := r.child(root, readingOf(21, 1)), r.child(root, readingOf(21, 2))
	r.read(first, r.child(first.Head))
	r.revoke21()
	r.read(rival)
	late := newRig(t)
	late.read(rival)
	for _, pair := range [][2]*rig{{r, late}, {late, r}} {
		if err := pair[1].Revisions.Add(pair[0].Revisions.State().Signed()...); err != nil {
			t.Fatal(err)
		}
		pair[1].tickRevisions()
	}
	if got := r.rows(); !slices.Equal(got, []roster.Period{1, 2}) {
		t.Errorf("it has %v", got)
	}
}

func TestChainsThatSayNothingNewOfASensorDoNotSwellItsRevocation(t *testing.T) {
	r := newRig(t)
	replayed := r.entries(readingOf(21, 1), readingOf(22, 1))
	for chain := range signedlog.Incarnation(3 * fewBranches) {
		r.sub.data.Append(r.signers[2].Signer, 100+chain, replayed[chain%2:])
	}
	r.log(readingOf(21, 2))
	last := r.log(readingOf(21, 3))
	r.backUp()
	r.revoke21()
	var named signedlog.Vector
	for _, revocation := range r.Revisions.State().Revocations() {
		named = append(named, revocation.Logged[2]...)
	}
	if len(named) != 2 || named[0] != last.Head || named[1].Incarnation != 100 {
		t.Errorf("it names %v", named)
	}
}

func TestBatchesThatNoBackupHasSwellARevocationOnlySoFar(t *testing.T) {
	r := newRig(t)
	for range 2 * mostUnbacked {
		r.log(readingOf(21, 1))
	}
	r.revoke21()
	named := 0
	for _, revocation := range r.Revisions.State().Revocations() {
		named += len(revocation.Logged[2])
	}
	if named != mostUnbacked {
		t.Errorf("it names %d batches", named)
	}
}

func TestARevocationOfAnySizeIsSignedInPieces(t *testing.T) {
	r := newRig(t)
	const chains = office.MaxHeads + 2
	for chain := range signedlog.Incarnation(chains) {
		r.sub.data.Append(r.signers[2].Signer, chain, r.entries(readingOf(21, roster.Period(chain))))
	}
	r.revoke21()
	var sizes []int
	for _, revocation := range r.Revisions.State().Revocations() {
		sizes = append(sizes, len(revocation.Logged[2]))
	}
	if !slices.Equal(sizes, []int{office.MaxHeads, 2}) {
		t.Errorf("the revisions name %v chains", sizes)
	}
}
