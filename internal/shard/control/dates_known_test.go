package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
)

// The clock is fast by less than the time until its restart, which looks the same as the root's being slow.
func TestKnownIssueAnEndThatAFastClockDatedLetsALaterActionStand(t *testing.T) {
	t.Parallel()
	withdrawn := restartAfterAnUndatedEnd(t, 0, 30*time.Second)
	known.IssueIf(t, !slices.Contains(withdrawn, "after"), "a retirement stands that was made 20 s after its token was revoked")
}

func TestKnownIssueAnEndThatSlowClocksDatedWithdrawsAnEarlierAction(t *testing.T) {
	t.Parallel()
	withdrawn := restartAfterAnUndatedEnd(t, -30*time.Second, -30*time.Second)
	known.IssueIf(t, slices.Contains(withdrawn, "before"), "a retirement is withdrawn that was made 20 s before its token was revoked")
}

// One replica's clock is 50 s fast, and both restart before storage is back.
func TestKnownIssueAnHonestAcknowledgementThatNoReplicaCanDateIsWithdrawn(t *testing.T) {
	t.Parallel()
	stands := standsAfterOutage(t, 50*time.Second, -20*time.Second, 0, 1)
	known.IssueIf(t, !stands, "an acknowledgement is withdrawn that was made 20 s before its token ended")
}
