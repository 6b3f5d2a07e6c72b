package catchup

import (
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
)

func TestALongRevisionIsSentAgainOnlyOnceItHasHadTimeToArrive(t *testing.T) {
	k := newTalk(t)
	k.servedPerSecond = 32 << 10
	ask := &revision.Note{Ask: true}
	ask.Stamp(k.Book())
	revise(t, k.Gossip, strings.Repeat("x", 160<<10))
	copies := 0
	for second := range time.Duration(30) {
		k.sent = nil
		if k.Take(epoch.Add(second*time.Second), addr(0), ask); len(k.sent) > 0 && k.sent[0].Bulky() {
			copies++
		}
	}
	if copies != 2 {
		t.Errorf("it was sent %d times in 30 s", copies)
	}
	if wait := k.Crossing(k.Book().State()); wait < 10*time.Second {
		t.Errorf("its confirmation gets %v more", wait)
	}
	if k.Take(epoch.Add(time.Minute), addr(0), k.level()); k.Crossing(k.Book().State()) != 0 {
		t.Error("it is waited for after it has arrived")
	}
}

func TestABulkyNoteThatWasOvertakenHidesNoLaterRevision(t *testing.T) {
	k, peer := newTalk(t), newTalk(t)
	revise(t, peer.Gossip, strings.Repeat("x", 20<<10))
	slow, quick := &revision.Note{Revisions: peer.Book().State().Signed(), All: true}, new(revision.Note)
	slow.Stamp(peer.Book())
	revise(t, peer.Gossip, "later")
	quick.Stamp(peer.Book())
	k.Take(epoch, addr(0), quick)
	k.Take(epoch, addr(0), slow)
	if k.Book().State().Len() != 2 || !k.MayHaveMore(addr(0)) {
		t.Errorf("it has %d revisions, and the peer may have more: %v", k.Book().State().Len(), k.MayHaveMore(addr(0)))
	}
}

func TestANodeThatNeedsNoRulesIsCurrentOnlyOnceItHasAllElse(t *testing.T) {
	for _, needsNoRules := range []bool{false, true} {
		k, peer := newTalk(t), newTalk(t)
		k.NeedsNoRules = needsNoRules
		for range 3 {
			if err := peer.Book().Revise(reviser.Signer(), &api.Action{Comment: strings.Repeat("x", 20<<10)}, revision.Change{Rules: &revision.Rules{}}); err != nil {
				t.Fatal(err)
			}
		}
		revise(t, peer.Gossip, "a lock-out")
		note := &revision.Note{Current: true}
		state := note.Stamp(peer.Book())
		control := message.ControlAddr(0)
		k.SetPeers([]message.Addr{control})
		if k.Take(epoch, control, note); k.Current() {
			t.Error("it is current without the lock-out")
		}
		note.Revisions, note.All = state.RulesLast(k.Book().State().IDs(), Portion/4)
		if k.Take(epoch, control, note); k.Book().State().Len() != 2 || k.Current() != needsNoRules {
			t.Errorf("with %d revisions, a node that needs no rules (%t) is current: %t", k.Book().State().Len(), needsNoRules, k.Current())
		}
	}
}
