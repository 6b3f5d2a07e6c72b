package control

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// The rig makes its reports with the keys that it had before the replacement, as a thief of a backup would.
func TestKnownIssueANewRootTakesReadingsThatAThiefOfTheOldOneForges(t *testing.T) {
	r := newRig(t)
	stolen := r.entries(readingOf(21, 59))
	r.replaceRoot(r.Disk)
	known.IssueIf(t, r.ledger.Authentic(stolen[0]) != nil, "a report made with the old backup's keys is authentic")
}

func TestKnownIssueAThiefOfTheOldRootDeletesThroughHoldersThatWereLeftBehind(t *testing.T) {
	r := newRig(t)
	b := r.log(readingOf(21, 59))
	former := r.replaceRoot(r.Disk)
	h := signedlog.Horizon{Log: r.sub.data.Log, Time: r.now().Add(-time.Second), Floor: signedlog.Vector{b.Head}}
	for _, late := range r.sub.holders {
		late.data.reminders.claimed = catchup.ExpiredBy(h)
	}
	r.tell(2, message.Message{Horizon: h.Sign(former)})
	known.IssueIf(t, r.sub.data.Expired(b.Head), "the control process deletes what the thief has had every holder delete")
}
