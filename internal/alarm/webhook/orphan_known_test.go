package webhook

import (
	"net/http"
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

// A new disk cannot tell what the lost one had announced, and to call a desk again for all that is over would be worse.
func TestKnownIssueAnAlarmThatCameAndWentUntoldIsOnlyClosedOnceEveryDiskIsLost(t *testing.T) {
	var found string
	inVirtualTime(t, func(rc *receiver) {
		rc.answer(http.StatusInternalServerError)
		sh := rc.newShard()
		sh.edit("a")
		time.Sleep(time.Minute)
		sh.edit("a", closes)
		time.Sleep(time.Minute)
		for _, lost := range sh {
			lost.stop()
		}
		rc.answer(http.StatusOK)
		replaced := rc.newReplica()
		replaced.alarms, replaced.began = sh[0].alarms, present()
		replaced.start()
		time.Sleep(time.Hour)
		if news := rc.news(); len(news) == 1 && news[0].Event == api.Closed {
			found = "the receiver hears only that it closed"
		}
	})
	known.Issue(t, found)
}
