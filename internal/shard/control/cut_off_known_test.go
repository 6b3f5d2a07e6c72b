package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
)

// It hears just what it would if its twin and all storage had died, and then the alarm is due.
func TestKnownIssueALongCutOfOneReplicaRaisesAClockAlarm(t *testing.T) {
	t.Parallel()
	b := running(t, keepsOneMinute)
	b.run(2 * time.Minute)
	b.cutOff(0, map[message.Role]bool{message.Storage: true, message.Control: true})
	b.run(3 * time.Minute)
	q := b.above80(2)
	q.From = b.now.Add(-30 * time.Second)
	b.expect(b.askAt(1, q), api.Complete, 0, 0)
	known.IssueIf(t, len(b.alarmsOfKind(api.Clock)) > 0, "every clock is right and its twin expires readings, and it raises a clock alarm")
}
