package control

import (
	"testing"

	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/signedlog"
)

func TestABatchThatOvertakesItsReplyAsTheChainChangesIsNoRestart(t *testing.T) {
	for name, tc := range map[string]struct {
		pushed, named signedlog.Incarnation
		restarted     bool
		want          availability.Reason
	}{
		"the first of the new chain": {live.Next(), live, false, availability.Available},
		"the last of the old one":    {live, live.Next(), false, availability.Available},
		"one of an earlier start":    {live, live + 1, true, availability.Restarted},
	} {
		r := newRig(t)
		b := r.child(signedlog.Head{Incarnation: tc.pushed}, readingOf(20, 59))
		if r.push(b); !r.sub.data.Has(b.Head) {
			t.Fatal("the batch was refused")
		}
		r.primary.takeChain(tc.named, tc.restarted)
		if got := r.assessor.condition(r.sub); got != tc.want {
			t.Errorf("%s: the condition is %v, not %v", name, got, tc.want)
		}
	}
}
