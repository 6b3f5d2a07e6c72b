package control

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// farAhead has a holder of a subregion name a long run of one chain.
func (r *rig) farAhead(s, rank int, chain signedlog.Incarnation) *holder {
	h := r.layout.subregion(s).holders[rank]
	h.claim(&message.Status{Holdings: []message.Holding{{Log: h.sub.data.Log, Vector: signedlog.Vector{{Incarnation: chain, Seq: 100}}}}})
	return h
}

func (r *rig) fetches(do func()) int {
	return r.sends(func(m *message.Message) bool { return m.Fetch != nil }, do)
}

func (r *rig) awaitTurns(holders ...*holder) (fetches int) {
	return r.fetches(func() {
		for _, h := range holders {
			r.follower.awaitTurn(h)
		}
	})
}

func TestLongFetchesTakeTurns(t *testing.T) {
	for name, tc := range map[string]struct {
		then  func(r *rig, first, waiting *holder)
		turns int
	}{
		"nothing ends":        {func(r *rig, _, _ *holder) { r.after(turnLength - 1); r.follower.takeTurns() }, 0},
		"a reply comes":       {func(r *rig, first, _ *holder) { r.follower.endTurn(first) }, 1},
		"the turns run out":   {func(r *rig, _, _ *holder) { r.after(turnLength); r.follower.takeTurns() }, 1},
		"the next has died":   {func(r *rig, first, waiting *holder) { waiting.node.down = true; r.follower.endTurn(first) }, 0},
		"the next is read up": {func(r *rig, first, waiting *holder) { waiting.claim(new(message.Status)); r.follower.endTurn(first) }, 0},
	} {
		r := newRig(t)
		var all []*holder
		for s := range 5 {
			all = append(all, r.farAhead(s, 0, live))
		}
		if sent := r.awaitTurns(append(all, all...)...); sent != 4 || len(r.follower.backlog.queued) != 1 {
			t.Fatalf("%d fetches go at once, and %d wait", sent, len(r.follower.backlog.queued))
		}
		sent := r.fetches(func() { tc.then(r, all[0], all[4]) })
		if sent != tc.turns || (all[4].turnAt != 0) != (tc.turns > 0) {
			t.Errorf("%s: %d more go, and the last has its turn at %v", name, sent, all[4].turnAt)
		}
	}
}

func TestNoTwoHoldersSendOneChainAtOnce(t *testing.T) {
	for _, far := range []bool{false, true} {
		r, turn := newRig(t), turnLength
		if far {
			r.link(r.primary, 0)
			turn = farTurnLength + 100*time.Millisecond
		}
		if sent := r.awaitTurns(r.farAhead(2, 0, live), r.farAhead(2, 1, live), r.farAhead(2, 2, live+1)); sent != 2 {
			t.Errorf("far %v: %d fetches for two chains", far, sent)
		}
		r.after(turn - 1)
		early := r.fetches(r.follower.takeTurns)
		r.after(1)
		if due := r.fetches(r.follower.takeTurns); early != 0 || due != 1 {
			t.Errorf("far %v: %d more before the turn has ended, and %d then", far, early, due)
		}
	}
}

func TestAFarFetchCountsForItsOwnSize(t *testing.T) {
	r := newRig(t)
	r.link(r.primary, 0)
	h := r.farAhead(2, 0, live)
	if r.awaitTurns(h); r.follower.backlog.bytes() != h.data.Portion() {
		t.Errorf("%d bytes are counted for %d", r.follower.backlog.bytes(), h.data.Portion())
	}
}

func TestOnAFullLinkOnlyOwnedLogsGetATurn(t *testing.T) {
	for _, owned := range []bool{false, true} {
		for _, queued := range []time.Duration{0, time.Second} {
			r := newRig(t)
			r.link(r.primary, queued)
			if !owned {
				r.follower.owned = roster.Span{}
			}
			if sent := r.awaitTurns(r.farAhead(2, 0, live)); (sent == 1) != (owned || queued == 0) {
				t.Errorf("owned %v, queued for %v: %d fetches", owned, queued, sent)
			}
		}
	}
}
