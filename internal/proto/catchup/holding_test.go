package catchup

import (
	"slices"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

func TestWhatHasMovedAddsUpToTheWhole(t *testing.T) {
	theirs, source := open(t, disk.NewMemory()), Source{Archive: open(t, disk.NewMemory())}
	told := Holding(theirs)
	known := []message.Holding{told}
	for step := range uint64(60) { // past the number of chains at which a Holding has a digest
		theirs.Add(child(theirs.Vector().Of(signedlog.Incarnation(1+step%(1+step/2))), step, 10))
		now := Holding(theirs)
		moved, ok := Moved([]message.Holding{told}, []message.Holding{now})
		if !ok || len(moved) != 1 || len(moved[0].Vector) != 1 {
			t.Fatalf("step %d: %v, %v", step, moved, ok)
		}
		known = Advanced(known, moved)
		source.Claim(known[0])
		if told = now; source.Listing() || !slices.Equal(source.Claimed(), theirs.Vector()) {
			t.Fatalf("step %d: the claim is %v", step, source.Claimed())
		}
	}
}

func TestAdvancedChangesNeitherArgumentAndPilesUpNoLies(t *testing.T) {
	first := []message.Holding{{Vector: tips(1, 2)}}
	known := first
	for i := range 10 {
		known = Advanced(known, []message.Holding{{Vector: tips(2+i*pageSize/2, pageSize/2)}, {Log: signedlog.Log{Subregion: 1 + i}}})
		if len(known) != 1 || len(known[0].Vector) > 2*pageSize {
			t.Fatalf("after %d lies it knows of %d logs and %d tips", i+1, len(known), len(known[0].Vector))
		}
	}
	if !slices.Equal(first[0].Vector, tips(1, 2)) {
		t.Error("the earlier holding has changed")
	}
}

func TestAHoldingBeforeSomeBatchesIsJustWhatTheCopyThenHeld(t *testing.T) {
	for _, chains := range []signedlog.Incarnation{1, 3, 40} { // the last has a digest
		a := open(t, disk.NewMemory())
		for inc := range chains {
			a.Append(writer, 1+inc, nil)
		}
		then := slices.Clone(a.Vector())
		// The writer goes on with one chain, and then leaves it.
		newest := []*signedlog.Batch{a.Append(writer, 1, nil), a.Append(writer, 1, nil), a.Append(writer, 99, nil), a.Append(writer, 99, nil)}
		now := slices.Clone(a.Vector())
		h := HoldingBefore(a, newest)
		if h.Digest == nil && !slices.Equal(h.Vector, then) || h.Digest != nil && (*h.Digest != then.Digest() || !then.Covers(h.Vector)) {
			t.Errorf("with %d chains it tells of %v", chains, h.Vector)
		}
		if !slices.Equal(a.Vector(), now) {
			t.Errorf("with %d chains, the copy has changed", chains)
		}
	}
}

func TestOnlyWhatHasMovedIsToldAgain(t *testing.T) {
	was := message.Holding{Vector: signedlog.Vector{{Incarnation: 1, Seq: 1}}, Digest: &signedlog.Hash{1}}
	for name, tc := range map[string]struct {
		change func(*message.Holding)
		told   int
		ok     bool
	}{
		"nothing":        {func(*message.Holding) {}, 0, true},
		"the horizon":    {func(h *message.Holding) { h.Horizon++ }, 1, true},
		"an older chain": {func(h *message.Holding) { h.Digest = &signedlog.Hash{2} }, 1, true},
		"fewer chains":   {func(h *message.Holding) { h.Digest = nil }, 0, false},
		"another log":    {func(h *message.Holding) { h.Log.Office = true }, 0, false},
	} {
		now := was
		tc.change(&now)
		if moved, ok := Moved([]message.Holding{was}, []message.Holding{now}); len(moved) != tc.told || ok != tc.ok {
			t.Errorf("%s: %+v, %v", name, moved, ok)
		}
	}
}

func TestAHoldingThatLosesAChainOrALogIsToldWhole(t *testing.T) {
	was := message.Holding{Vector: tips(1, 2)}
	for name, tc := range map[string]struct {
		now  []message.Holding
		told int
		ok   bool
	}{
		"nothing changes": {[]message.Holding{was}, 0, true},
		"a chain is gone": {[]message.Holding{{Vector: tips(1, 1)}}, 0, false},
		"the log is gone": {nil, 0, false},
		"a digest is new": {[]message.Holding{{Vector: was.Vector, Digest: new(signedlog.Hash)}}, 1, true},
	} {
		if moved, ok := Moved([]message.Holding{was}, tc.now); len(moved) != tc.told || ok != tc.ok {
			t.Errorf("%s: %+v, %v", name, moved, ok)
		}
	}
}

// A holder that is catching up can move a chain, and so many after it that its next holding leaves that one out.
func TestAChainThatMovedUnseenIsListedOnlyOnce(t *testing.T) {
	theirs, source := open(t, disk.NewMemory()), &Source{Archive: open(t, disk.NewMemory())}
	var told, known message.Holding
	report := func(chains ...signedlog.Incarnation) (listed bool) {
		for _, inc := range chains {
			source.Archive.Add(theirs.Append(writer, inc, nil))
		}
		known, told = tell(known, told, Holding(theirs)), Holding(theirs)
		source.Claim(known)
		for listed = source.Listing(); source.Listing(); {
			source.Take(steady.Start, message.Storage, Serve(theirs, *source.Pull(steady.Start)), ignore)
		}
		return listed
	}
	var many []signedlog.Incarnation
	for inc := range signedlog.Incarnation(20) {
		many = append(many, 1+inc)
	}
	report(many...)
	report(1)
	if first, again := report(many...), report(20); !first || again {
		t.Errorf("it lists: %v, and at the next batch: %v", first, again)
	}
}
