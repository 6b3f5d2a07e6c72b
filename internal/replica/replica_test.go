package replica

import (
	"testing"
	"time"

	"example.com/levee/internal/archive"
	"example.com/levee/internal/disk"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/network"
)

func TestChainThatCannotBeCopiedHoldsUpNoOther(t *testing.T) {
	authority := keys.Authority{}
	plan, err := network.NewPlan(network.DefaultConfig(1e15, 2))
	if err != nil {
		t.Fatal(err)
	}
	write := func(entry string, chains ...archive.Incarnation) *archive.Archive {
		a, err := archive.Open(plan, authority.Public(network.Span{Last: 1}), disk.NewMemory(), archive.Log{})
		if err != nil {
			t.Fatal(err)
		}
		for _, inc := range chains {
			a.Append(authority.Storage(0).Signer, inc, [][]byte{[]byte(entry)})
		}
		return a
	}
	// The two hold rival branches of chains 2 and 4, so only 1, 3 and 5 can be copied.
	ours, theirs := write("one story", 2, 4), write("another", 1, 2, 2, 3, 4, 4, 5)
	source, now := Source{Archive: ours}, plan.Start
	for range 10 {
		now = now.Add(time.Second)
		source.Claim(Holding(theirs))
		if m := source.Pull(now); m != nil {
			source.Take(now, Serve(theirs, *m.Fetch).Batches, func(*archive.Batch, archive.Outcome) {})
		}
	}
	for _, inc := range []archive.Incarnation{1, 3, 5} {
		if ours.Vector().Of(inc) != theirs.Vector().Of(inc) {
			t.Errorf("chain %d was not copied", inc)
		}
	}
}
