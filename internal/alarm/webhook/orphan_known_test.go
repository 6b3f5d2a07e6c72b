package webhook

import (
	"fmt"
	"testing"

	"example.com/levee/internal/platform/known"
)

// The second replica stands both for the twin, which was cut off, and for the first with its new disk.
func TestKnownIssueAnAlarmThatOnlyALostDiskHadGetsNoEndOfItsOwn(t *testing.T) {
	var found string
	onDuty(t, func(d *duty, replicas [2]*replica) {
		d.hear(replicas[0], "a:opened")
		if d.hear(replicas[1], "b:opened b:closed"); len(d.last) > 0 {
			found = fmt.Sprintf("the receiver hears only %q", d.events)
		}
	})
	known.Issue(t, found)
}
