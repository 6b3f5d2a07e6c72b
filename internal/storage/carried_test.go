package storage_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func TestCarriedDigestsCrossTheLinkOnceAndStandbysCannotCrowdThemOut(t *testing.T) {
	r := newRig(t)
	r.lead()
	first := report.Carried{1}
	for i := range 5000 {
		r.node.Carry(r.now, []report.Carried{report.Carried{2, byte(i), byte(i >> 8)}.Marked(true)})
	}
	r.node.Carry(r.now, []report.Carried{first, first, first.Marked(true)})
	r.sent, r.now = nil, r.now.Add(300*time.Millisecond)
	r.node.Tick(r.now)
	standbys, firsts := 0, 0
	for _, s := range r.sent {
		for _, c := range s.Carried {
			if c.Marked(false) == first {
				firsts++
			} else {
				standbys++
			}
		}
	}
	if firsts != 1 || standbys == 0 || standbys > 200 {
		t.Errorf("the digest went %d times, with %d standbys", firsts, standbys)
	}
}

func TestRecalledDigestsAreRepeatedSlowlyAndNewestFirst(t *testing.T) {
	r := newRig(t)
	r.lead()
	const count = 100
	for i := range count {
		r.node.Carry(r.now, []report.Carried{{1, byte(i)}})
	}
	r.now = r.now.Add(300 * time.Millisecond)
	r.node.Tick(r.now)
	repeated := func(from roster.Period, seconds int) (all []report.Carried) {
		r.node.Receive(r.now, message.ControlAddr(1), &message.Message{Recall: &message.Recall{From: from}})
		r.sent = nil
		for end := r.now.Add(time.Duration(seconds) * time.Second); r.now < end; r.now = r.now.Add(100 * time.Millisecond) {
			r.node.Tick(r.now)
		}
		for _, s := range r.sent {
			all = append(all, s.Carried...)
		}
		return all
	}
	if later := repeated(roster.MaxPeriods, 5); later != nil {
		t.Errorf("it repeats %d from before the period", len(later))
	}
	if all := repeated(-1, 5); len(all) != count {
		t.Errorf("it repeats %d", len(all))
	}
	if some := repeated(-1, 1); len(some) != 32 || some[0][1] != count-1 {
		t.Errorf("in a second it repeats %v", some)
	}
}

func TestADigestThatWentIntoADyingLinkIsPassedOnWhenItComesAgain(t *testing.T) {
	r := newRig(t)
	passesOn := func() bool {
		r.lead()
		r.node.Carry(r.now, []report.Carried{{1}})
		r.sent, r.now = nil, r.now.Add(300*time.Millisecond)
		r.node.Tick(r.now)
		return slices.ContainsFunc(r.sent, func(s sent) bool { return len(s.Carried) > 0 })
	}
	if !passesOn() || passesOn() {
		t.Fatal("it should cross a sound link once")
	}
	r.node.Connected(r.now, r.leader)
	if !passesOn() || passesOn() {
		t.Error("it should cross the next link once too")
	}
}

// passedOn lets time pass, and returns the digests that the node sends meanwhile.
func (r *rig) passedOn(d time.Duration) (all []report.Carried) {
	r.sent = nil
	r.wait(d)
	for _, s := range r.sent {
		all = append(all, s.Carried...)
	}
	return all
}

func TestANewLeaderGetsTheDigestsThatABreakMayHaveCost(t *testing.T) {
	r := newRig(t)
	arrived, dying, held := report.Carried{1}, report.Carried{2}, report.Carried{3}
	r.lead()
	r.node.Carry(r.now, []report.Carried{arrived})
	r.wait(30 * time.Second)
	r.cut = true
	r.node.Carry(r.now, []report.Carried{dying})
	r.wait(time.Minute)
	r.node.Carry(r.now, []report.Carried{held})
	if got := r.passedOn(time.Minute); got != nil {
		t.Errorf("while it is cut off it sends %v", got)
	}
	r.cut = false
	if got := r.passedOn(30 * time.Second); !slices.Equal(got, []report.Carried{dying, held}) {
		t.Errorf("after the break it sends %v", got)
	}
	r.node.Connected(r.now, r.leader)
	if got := r.passedOn(30 * time.Second); got != nil {
		t.Errorf("after a link that lasted it sends %v again", got)
	}
}

func TestKnownIssueANodeThatRestartsWhileCutOffForgetsTheDigestsThatItHeld(t *testing.T) {
	passedOn := func(meanwhile func(*rig)) int {
		r := newRig(t)
		r.lead()
		r.cut = true
		r.wait(time.Minute)
		r.node.Carry(r.now, []report.Carried{{1}})
		r.wait(time.Minute)
		meanwhile(r)
		r.cut = false
		r.node.Connected(r.now, r.leader)
		return len(r.passedOn(30 * time.Second))
	}
	if passedOn(func(*rig) {}) == 0 {
		t.Fatal("it passes nothing on without a restart")
	}
	known.IssueIf(t, passedOn((*rig).restart) == 0, "the digest is not passed on")
}

func TestALinkThatKeepsBreakingGetsEachHeldDigestBeforeAnyTwice(t *testing.T) {
	r := newRig(t)
	r.lead()
	r.cut = true
	r.wait(10 * time.Second)
	const count = 320
	for i := range count {
		r.node.Carry(r.now, []report.Carried{{1, byte(i), byte(i >> 8)}})
	}
	r.cut = false
	seen, sent := map[report.Carried]bool{}, 0
	for range 5 {
		r.node.Connected(r.now, r.leader)
		for _, c := range r.passedOn(2 * time.Second) {
			seen[c], sent = true, sent+1
		}
	}
	if len(seen) != count || sent != count {
		t.Errorf("in ten seconds it sends %d digests, %d of them different", sent, len(seen))
	}
	if again := r.passedOn(time.Minute); len(again) > count {
		t.Errorf("the breaks have multiplied them to %d", len(again))
	}
}
