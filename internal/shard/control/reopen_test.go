package control

import (
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// The process has an old disk, and the two nodes that called first had missed the growth too.
func TestAProcessThatLearnsOfSparesWhichHaveBegunReadsNoMore(t *testing.T) {
	for from, begun := range map[roster.Period]bool{50: true, 70: false} {
		r := newRevisedRig(t)
		r.agree(0, 2)
		r.tell(2, message.Message{Fetch: &message.Fetch{Log: r.sub.data.Log}})
		r.revise(revision.Change{Amend: &roster.Amendment{Edition: 1, Growth: &roster.Growth{Spares: 1, From: from}}})
		r.tell(2, message.Message{Revisions: &revision.Note{Digest: r.Revisions.State().Digest}})
		b := r.child(root)
		if r.push(b); r.sub.data.Has(b.Head) == begun || r.reopening.due() != begun {
			t.Errorf("growth from period %d: read is %v, and due to reopen is %v", from, r.sub.data.Has(b.Head), r.reopening.due())
		}
	}
}
