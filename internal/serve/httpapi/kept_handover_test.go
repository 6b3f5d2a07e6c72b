package httpapi

import "testing"

func TestAReplicaThatCannotReadTheActionsVouchesForNoKeptAnswers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	vouches := func() bool { return w.servers[0].hasEveryKeptAnswer(t.Context()) }
	w.takeAway(1)
	w.dead[0].Store(true)
	w.eventually("its records are in doubt", func() bool { return len(w.servers[0].presentDoubts()) > 0 })
	w.eventually("it vouches, with one machine lost", vouches)
	w.dead[1].Store(true)
	// For a moment after it has given a node up, it may take itself for stranded.
	otherReason := func() bool { return w.controls[0].Stranded() || !w.controls[0].Ready() }
	w.eventually("it does not, with most holders lost and for no other reason", func() bool { return !otherReason() && !vouches() && !otherReason() })
}
