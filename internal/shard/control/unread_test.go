package control

import (
	"testing"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/office"
)

func TestAHoldersWordThatItHasAnEnrolmentEndsWithItsDisk(t *testing.T) {
	for name, wiped := range map[string]bool{"it is wiped": true, "it only restarts": false} {
		r, confirmed := newRig(t), false
		r.office.Record(r.sub.view, office.Record{Order: &ledger.Order{Sensor: 21, Verb: ledger.Enroll}}, func() { confirmed = true })
		r.office.TakeSync(r.office.Sync())
		stored := &message.Stored{Log: r.sub.office.Log, Head: r.office.Written(r.sub.view)[0]}
		r.office.Stored(r.primary, stored)
		r.office.Kept(r.peers.all[0].addr, stored)
		if r.primary.incarnation++; !wiped {
			r.sub.holders[0].claim([]message.Holding{{Log: stored.Log, Vector: signedlog.Vector{stored.Head}}})
		}
		r.layout.node(3).down = true
		if r.office.Stored(r.layout.node(1), stored); confirmed == wiped {
			t.Errorf("%s, and confirmed is %v", name, confirmed)
		}
	}
}

func TestNoChallengeIsMadeBeforeThePrimaryHasBeenRead(t *testing.T) {
	r := newRig(t)
	r.log(r.telling(readingOf(21, 5), 6))
	primary := r.sub.holders[0]
	primary.wasAway(r.probes.nextRound())
	if r.auditor.Challenge(r.sub.view, r.now()); len(r.asked()) > 0 {
		t.Fatal("it asks as of a log that it may have read only part of")
	}
	primary.readAsOf(r.probes.nextRound())
	primary.compare()
	if r.auditor.Challenge(r.sub.view, r.now()); len(r.asked()) != 3 {
		t.Error("it does not ask once it has read the log")
	}
}

func TestNoChallengeIsAboutAPeriodWhoseSegmentIsUnread(t *testing.T) {
	r := newRig(t)
	sealed := segment.IntervalAt(r.Plan, 2, 5)
	later := readingOf(23, sealed.Last+1)
	r.at(r.Plan.PeriodStart(sealed.Last + 10))
	r.log(r.telling(readingOf(21, 5), 6), r.telling(later, later.Period+1))
	r.readEntry(catalog.Entry{ID: segment.ID{Interval: sealed}})
	r.auditor.Challenge(r.sub.view, r.now())
	if asked := r.asked(); len(asked) != 3 || len(asked[0].Inquiry.Slots) != 1 || asked[0].Inquiry.Slots[0] != later.Slot {
		t.Errorf("it asks %d nodes, or not about just the slot that is still in the log", len(asked))
	}
}

func TestNoChallengeIsAboutAPeriodThatHasExpired(t *testing.T) {
	r := newRig(t)
	later := readingOf(23, 40)
	r.log(r.telling(readingOf(21, 5), 41), r.telling(later, 41))
	r.expireTo(signedlog.Horizon{Time: r.Plan.PeriodStart(20)})
	r.auditor.Challenge(r.sub.view, r.now())
	if asked := r.asked(); len(asked) != 3 || len(asked[0].Inquiry.Slots) != 1 || asked[0].Inquiry.Slots[0] != later.Slot {
		t.Errorf("it asks %d nodes, or not about just the slot that is still kept", len(asked))
	}
}

func TestTheOperatorLogIsInDoubtWhileAHolderHasMoreRevisions(t *testing.T) {
	r := newRevisedRig(t)
	r.comparer.state(r.sub).met = true // its twin is silent
	r.agree(1, 3)
	r.tell(2, message.Message{Revisions: &revision.Note{Count: 1}})
	if len(r.RecordsInDoubt([]int{2})) == 0 {
		t.Error("the log passes for whole")
	}
	if r.agree(2); len(r.RecordsInDoubt([]int{2})) > 0 {
		t.Error("the doubt stays")
	}
}
