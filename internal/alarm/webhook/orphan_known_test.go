package webhook

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

func TestKnownIssueAnAlarmThatOnlyALostDiskHadGetsNoEndOfItsOwn(t *testing.T) {
	var found string
	inVirtualTime(t, func(rc *receiver) {
		sh := rc.newShard()
		sh[:1].edit("a")
		rc.expect(time.Minute, "a opened")
		sh[0].stop()
		replaced := rc.newReplica()
		replaced.began = present()
		replaced.start()
		time.Sleep(time.Hour)
		if news := rc.news(); len(news) == 0 || news[0].Event != api.Closed {
			found = "the receiver hears only that it opened"
		}
	})
	known.Issue(t, found)
}
