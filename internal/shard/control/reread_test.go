package control

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

var twoMoreSpares = roster.Amendment{Edition: 1, Growth: &roster.Growth{Spares: 2, From: 50}}

func TestWhatWasReadUnderAPlanThatWasBehindIsReadAgain(t *testing.T) {
	r := newRig(t)
	grown, err := r.Plan.Amended(twoMoreSpares)
	if err != nil {
		t.Fatal(err)
	}
	members := grown.Members(2)
	spare := readingOf(members[len(members)-1], 55)
	spare.Subregion = 2
	r.logIn(2, spare.Encode(grown, r.ring.For(spare.Sensor)))
	r.reader.checkpoint()

	o := r.Options
	o.Plan = grown
	for _, when := range []string{"on reopening", "after another start"} {
		r.open(o)
		if all := r.Sensors(r.now(), 2); all[len(all)-1].State == api.SensorSpare {
			t.Errorf("%s the spare has never been heard", when)
		}
		if !r.sub.data.Contains(signedlog.Row{Slot: spare.Slot, Value: spare.Value}) || r.sub.data.FirstPeriod() != 55 {
			t.Errorf("%s the index lacks the row, or begins at period %d", when, r.sub.data.FirstPeriod())
		}
	}
}

func TestReadingsArePutOffWhileTheirHolderHasALaterPlan(t *testing.T) {
	r := newRevisedRig(t)
	r.agree(0, 4)
	b := r.child(root)
	if r.brings(2, b); r.sub.data.Has(b.Head) {
		t.Fatal("it reads from a node that has not said which plan it has")
	}
	r.tell(2, message.Message{Revisions: &revision.Note{Count: 1, Edition: 1}})
	if r.brings(2, b); r.sub.data.Has(b.Head) {
		t.Fatal("it reads from a node with a later plan")
	}
	r.revise(revision.Change{Amend: &roster.Amendment{Edition: 1, Replicas: 3}})
	if r.brings(2, b); !r.sub.data.Has(b.Head) {
		t.Error("it does not read once it has the amendment")
	}
}

func TestOnlyRevisionsThatBearOnReadingHoldBackPushedBatches(t *testing.T) {
	for name, tc := range map[string]struct {
		theirs revision.Change
		shown  bool
	}{
		"a token's end":  {revision.Change{RevokeToken: "x"}, true},
		"a sensor's end": {revision.Change{RevokeSensor: &revision.Revocation{Sensor: 21}}, false},
	} {
		r, other := newRevisedRig(t), newRevisedRig(t)
		r.agree(0, 2)
		r.revise(revision.Change{RevokeToken: "y"})
		other.revise(tc.theirs)
		var note revision.Note
		note.Stamp(other.Revisions)
		r.tell(2, message.Message{Revisions: &note})
		b := r.child(root)
		if r.push(b); r.sub.data.Has(b.Head) != tc.shown {
			t.Errorf("the node alone knows of %s, and shown is not %v", name, tc.shown)
		}
	}
}

func TestGrowthCountsAsBegunWhileTheClockIsInDoubt(t *testing.T) {
	r := newRevisedRig(t)
	r.agree(0, 2)
	r.revise(revision.Change{Amend: &roster.Amendment{Edition: 1, Growth: &roster.Growth{Spares: 1, From: 70}}})
	if r.reopening.outgrown() {
		t.Fatal("it has begun by a good clock")
	}
	if r.doubtClock(r.now()); !r.reopening.outgrown() {
		t.Error("a clock that may be slow says that it has not begun")
	}
}

func TestAProcessThatHearsOnlyAFewNodesIsNotSureOfItsRevisions(t *testing.T) {
	r := newRevisedRig(t)
	if r.agree(0, 4); !r.KnowsRevisions() {
		t.Fatal("it is not sure with every node up")
	}
	for node := 1; node <= 3; node++ {
		r.links.markDown(r.layout.node(node))
	}
	if r.KnowsRevisions() {
		t.Error("two nodes that may be as old as its disk make it sure")
	}
}

func TestFailedTagsCountAgainstNobodyWhileThePlanMayBeBehind(t *testing.T) {
	r := newRig(t)
	carrier := ledger.Verified{Report: readingOf(22, 59), Spoiled: []report.Claim{readingOf(21, 59).Claim(r.Plan)}}
	if len(r.reader.blameable(carrier)) != 1 {
		t.Fatal("they do not count with every node up")
	}
	for node := 1; node <= 3; node++ {
		r.links.markDown(r.layout.node(node))
	}
	if len(r.reader.blameable(carrier)) > 0 {
		t.Error("they count at a process that hears only two nodes")
	}
}
