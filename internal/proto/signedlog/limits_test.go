package signedlog

import (
	"encoding/binary"
	"iter"
	"slices"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

func TestPeersAreToldOfTheChainsThatMovedLast(t *testing.T) {
	a := open(t, disk.NewMemory())
	var heads []Head
	for inc := range Incarnation(recentChains + 1) {
		if _, all := a.Recent(); !all {
			t.Fatalf("%d chains are too many", inc)
		}
		heads = append(heads, a.Append(primary, inc+1, nil).Head)
	}
	a.Append(primary, 1, nil)
	heads[1] = a.Append(primary, 1, nil).Head
	if recent, all := a.Recent(); all || !slices.Equal(recent, heads[1:]) {
		t.Errorf("they are told of %v", recent)
	}
}

func TestEachChainHasOneHighestTip(t *testing.T) {
	v := Vector{{Incarnation: 1, Seq: 2}, {Incarnation: 1, Seq: 5}, {Incarnation: 2, Seq: 1}}
	if got := v.Highest(); !slices.Equal(got, v[1:]) {
		t.Errorf("got %v", got)
	}
}

func TestAWalkOverALogReachesItsLastRivalsAndMayStopAnywhere(t *testing.T) {
	a, _ := filled(t, 1)
	for period := range roster.Period(3) {
		a.Add(Sign(primary, Contents{Log: log, Parent: Head{Incarnation: 9}, Entries: entries(period + 1)}))
	}
	for _, walk := range []iter.Seq[*Batch]{a.After(Head{Incarnation: 9}), a.Touching(0, plan.PeriodStart(9)), a.Since(nil)} {
		next, stop := iter.Pull(walk)
		for range 3 {
			next()
		}
		stop()
		if all := slices.Collect(walk); len(all) != 4 {
			t.Errorf("it has %d batches", len(all))
		}
	}
}

func TestABatchSurvivesTheWire(t *testing.T) {
	a, _ := filled(t, 1)
	var got Batch
	if err := codec.Decode(codec.Encode(a.held(9, 1)), &got); err != nil || got.Head != a.Vector()[0] {
		t.Errorf("got %v: %v", got.Head, err)
	}
}

func TestAWalkEndsWhereItsCallerDoes(t *testing.T) {
	a, _ := filled(t, 1)
	for period := range roster.Period(3) {
		a.Add(Sign(primary, Contents{Log: log, Parent: Head{Incarnation: 9}, Entries: entries(period + 1)}))
	}
	a.Add(after(a.Vector()[0], 5))
	b := holding(t, disk.NewMemory(), slices.SortedFunc(a.After(Head{Incarnation: 9}), func(x, y *Batch) int { return CompareHeads(x.Head, y.Head) })[:4]...)
	for _, walk := range []iter.Seq[*Batch]{b.After(Head{Incarnation: 9}), a.After(Head{Incarnation: 9}), a.Touching(0, plan.PeriodStart(9)), a.Since(nil)} {
		for last := range 4 {
			calls := 0
			if walk(func(*Batch) bool { calls++; return calls <= last }); calls != last+1 {
				t.Errorf("told to end at batch %d, it goes on to %d", last+1, calls)
			}
		}
	}
}

// Every value of one slot must fit, since a scope cannot be split further than that.
func TestAnAnswerHoldsJustMaxRows(t *testing.T) {
	a, header := open(t, disk.NewMemory()), entries(0)[0]
	for batch := range MaxRows / MaxEntries {
		all := make([][]byte, MaxEntries)
		for i := range all {
			all[i] = slices.Clone(header)
			binary.BigEndian.PutUint16(all[i][len(header)-keys.TagSize-2:], uint16(batch*MaxEntries+i))
		}
		a.Append(primary, 9, all)
	}
	for _, fits := range []bool{true, false} {
		if rows, ok := a.Rows(new(everything(a.Vector()))); ok != fits || ok && len(rows) != MaxRows {
			t.Errorf("it gives %d rows: %v", len(rows), ok)
		}
		a.Append(primary, 9, entries(1))
	}
}

func TestAnInquiryNamesTheLiveChainAmongManyAndNoBranchesWithoutAFork(t *testing.T) {
	a := open(t, disk.NewMemory())
	for inc := range Incarnation(maxChains + 1) {
		a.Append(primary, inc, nil)
	}
	if q, _ := a.Ask(Scope{To: plan.PeriodStart(9), Values: Everything}, 7); len(q.AsOf) != 1 || q.AsOf[0].Incarnation != 7 || q.Branches != (Hash{}) {
		t.Errorf("it asks %+v", q)
	}
}

func TestRepeatsOfOneRowCrowdOutNoOther(t *testing.T) {
	a, repeats := open(t, disk.NewMemory()), slices.Repeat(entries(0), MaxEntries)
	for range 2 * MaxRows / MaxEntries {
		a.Append(primary, 9, repeats)
	}
	a.Append(primary, 9, entries(1))
	if rows, ok := a.Rows(new(everything(a.Vector()))); !ok || len(rows) != 2 {
		t.Errorf("it gives %v: %v", rows, ok)
	}
}
