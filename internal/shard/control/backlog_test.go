package control

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// farAhead has a holder of a subregion name a long run of one chain.
func (r *rig) farAhead(s, rank int, chain signedlog.Incarnation) *holder {
	h := r.layout.subregion(s).holders[rank]
	h.claim([]message.Holding{{Log: h.sub.data.Log, Vector: signedlog.Vector{{Incarnation: chain, Seq: 100}}}})
	return h
}

func (r *rig) fetches(do func()) int {
	return r.sends(func(m *message.Message) bool { return m.Fetch != nil }, do)
}

func (r *rig) awaitTurns(holders ...*holder) (fetches int) {
	return r.fetches(func() {
		for _, h := range holders {
			r.follower.awaitTurn(h, &h.data)
		}
	})
}

func TestLongFetchesTakeTurns(t *testing.T) {
	for name, tc := range map[string]struct {
		then  func(r *rig, first, waiting *holder)
		turns int
	}{
		"nothing ends":  {func(r *rig, _, _ *holder) { r.follower.takeTurns() }, 0},
		"a reply comes": {func(r *rig, first, _ *holder) { r.follower.endTurn(first) }, 1},
		"the beat ends": {func(r *rig, _, _ *holder) { r.follower.renewTurns() }, 1},
		"the disk is behind": {func(r *rig, first, _ *holder) {
			r.Unwritten = func() int { return unwrittenForBacklogs }
			r.follower.endTurn(first)
		}, 0},
		"the next has died":   {func(r *rig, first, waiting *holder) { waiting.node.down = true; r.follower.endTurn(first) }, 0},
		"the next is read up": {func(r *rig, first, waiting *holder) { waiting.claim(nil); r.follower.endTurn(first) }, 0},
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
		if sent != tc.turns || slices.Contains(r.follower.backlog.taken, all[4]) != (tc.turns > 0) {
			t.Errorf("%s: %d more go, or not the last", name, sent)
		}
	}
}

func TestNoTwoHoldersSendOneChainAtOnce(t *testing.T) {
	for trip, kept := range map[time.Duration]time.Duration{ms: 424 * ms, 100 * ms: 2800 * ms, time.Second: steady.Patience} {
		r := newRig(t)
		r.link(r.primary, trip)
		if sent := r.awaitTurns(r.farAhead(2, 0, live), r.farAhead(2, 1, live), r.farAhead(2, 2, live+1)); sent != 2 {
			t.Errorf("%v away: %d fetches for two chains", trip, sent)
		}
		r.after(kept - 1)
		early := r.fetches(r.follower.renewTurns)
		r.after(1)
		if due := r.fetches(r.follower.renewTurns); early != 0 || due != 1 {
			t.Errorf("%v away: %d more before the first has stalled, and %d then", trip, early, due)
		}
	}
}

// Over a narrow link one fetch of readings takes as long as a starting process waits for its next records.
func TestOfficeLogsAreFetchedBeforeOldReadings(t *testing.T) {
	r := newRig(t)
	var all []*holder
	for s := range 5 {
		all = append(all, r.farAhead(s, 0, live))
	}
	r.awaitTurns(all...)
	h := all[4]
	h.office.Claim(message.Holding{Log: h.sub.office.Log, Vector: signedlog.Vector{{Incarnation: live, Seq: 100}}})
	r.follower.awaitTurn(h, &h.office)
	ofOffice := func(m *message.Message) bool { return m.Fetch != nil && m.Fetch.Log == h.sub.office.Log }
	if sent := r.sends(ofOffice, r.follower.renewTurns); sent != 1 {
		t.Errorf("%d fetches of the office log, while old readings wait too", sent)
	}
}

func TestAnEmptyProcessWaitsForRecordsThatShareTheirLink(t *testing.T) {
	r := newRig(t)
	h := r.layout.ownedSubregions()[0].holders[0]
	h.office.Claim(message.Holding{Log: h.sub.office.Log, Vector: signedlog.Vector{{Incarnation: live, Seq: 100}}})
	r.startup.recordsAt = r.clock.Steady()
	if r.after(30 * time.Second); !r.startup.recordsComing() {
		t.Error("it gives up within 30 s of its last records")
	}
	if r.after(30 * time.Second); r.startup.recordsComing() {
		t.Error("a node's bare claim holds it up for over a minute")
	}
}

// Their replies would queue in its sockets ahead of those to its probes, and it would take sound nodes for down.
func TestAProcessThatIsBehindRenewsItsTurnsOnlyOnceAHeartbeat(t *testing.T) {
	for behind, want := range map[time.Duration]int{0: beats, 50 * ms: 1} {
		r, renewed := newRig(t), 0
		r.Behind = func() time.Duration { return behind }
		for range beats {
			r.follower.backlog.taken = []*holder{r.sub.holders[0]}
			if r.beginBeat(); len(r.follower.backlog.taken) == 0 {
				renewed++
			}
		}
		if renewed != want {
			t.Errorf("%v behind: renewed %d times", behind, renewed)
		}
	}
}

func TestFetchesThatQueueAtALeaderKeepTheirTurns(t *testing.T) {
	for trip, kept := range map[time.Duration]int{50 * time.Millisecond: 0, time.Second: 1} {
		r := newRig(t)
		r.primary.leader = newPeer(r.Plan, 0)
		r.primary.leader.way.Time(r.steady(), 40*time.Millisecond)
		r.primary.leader.way.Time(r.steady(), trip)
		r.startup.trailing.Store(true)
		r.follower.backlog.taken = []*holder{r.sub.holders[0]}
		if r.beginBeat(); len(r.follower.backlog.taken) != kept {
			t.Errorf("with a round trip of %v, %d turns are taken", trip, len(r.follower.backlog.taken))
		}
	}
}
