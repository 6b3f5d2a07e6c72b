package signedlog

import (
	"slices"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// chainOf returns one chain, whose batches have a reading of each of some periods.
func chainOf(periods ...roster.Period) (all []*Batch) {
	parent := Head{Incarnation: 9}
	for _, p := range periods {
		all = append(all, after(parent, p))
		parent = all[len(all)-1].Head
	}
	return all
}

func TestTheOlderPartOfAChainEndsBeforeItsFirstRecentReport(t *testing.T) {
	chain := chainOf(1, 2, 7, 3, 8)
	whole := holding(t, disk.NewMemory(), chain...)
	for period, want := range map[roster.Period]Vector{1: nil, 5: {chain[1].Head}, 8: {chain[3].Head}, 9: {chain[4].Head}} {
		if got := whole.OlderThan(period, 10); !slices.Equal(got, want) {
			t.Errorf("older than %d: %v, want %v", period, got, want)
		}
	}
	if got := holding(t, disk.NewMemory(), twoBranches()...).OlderThan(9, 10); got != nil {
		t.Errorf("of a chain that has forked: %v", got)
	}
}

func TestACopyThatSkipsTakesOnlyWhatFollowsItsFloorAndEndsUpWhole(t *testing.T) {
	chain, d := chainOf(1, 2, 3, 7, 8), disk.NewMemory()
	rival := after(chain[1].Head, 4)
	open(t, d).Skip(5, Vector{chain[2].Head})

	a := open(t, d)
	for _, step := range []struct {
		batch *Batch
		want  Outcome
	}{{chain[1], Refused}, {rival, Refused}, {after(rival.Head, 9), Orphan}, {chain[3], Added}, {chain[4], Added}} {
		if got := a.Add(step.batch); got != step.want {
			t.Errorf("batch %d has the outcome %d, want %d", step.batch.Head.Seq, got, step.want)
		}
	}
	q, _ := a.Ask(Scope{To: plan.PeriodStart(100), Values: Everything}, 9)
	own, _ := a.Rows(q)
	if signed, _ := holding(t, disk.NewMemory(), chain...).Rows(q); len(own) != 2 || !slices.Equal(own, signed) {
		t.Errorf("an honest primary would sign for %v, and the copy has %v", signed, own)
	}
	if floor, _ := a.Spent(chain[4].Head, 1<<20, func(*Batch) bool { return false }); floor.Seq != 0 {
		t.Errorf("it would let the batches up to %d expire, unread", floor.Seq)
	}

	for _, b := range []*Batch{chain[0], chain[1], rival, chain[2]} {
		if a.Filled() || !a.Older().Add(b).New() {
			t.Fatalf("batch %d is not wanted", b.Head.Seq)
		}
	}
	if !a.Filled() {
		t.Fatal("it is not filled")
	}
	a.Rejoin()
	a, whole := open(t, d), holding(t, disk.NewMemory(), append(chain, rival)...)
	if a.SkippedBefore() != 0 || !slices.Equal(a.Vector(), whole.Vector()) || len(slices.Collect(a.Since(nil))) != len(chain)+1 {
		t.Errorf("it ends at %v, want %v", a.Vector(), whole.Vector())
	}
}

func TestWhatExpiresNeedNotBeFilled(t *testing.T) {
	chain := chainOf(1, 2, 3, 7)
	a := open(t, disk.NewMemory())
	a.Skip(5, Vector{chain[2].Head})
	a.Older().Add(chain[0])
	a.Expire(Horizon{Log: log, Floor: Vector{chain[2].Head}}.Sign(authority.Signer()))
	if !a.Filled() || a.Skipped(chain[2].Head) || a.Add(chain[3]) != Added {
		t.Error("it still waits for batches that have expired")
	}
}
