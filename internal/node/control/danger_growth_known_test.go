package control

import (
	"testing"

	"example.com/levee/internal/platform/known"
)

// The liars claim the flood's own place, and its sensor has moved. Those that walk into a boil which was shown give the same readings.
func TestKnownIssueAFloodGrowsUnaskedToAPeakThatLiarsHaveClaimed(t *testing.T) {
	if honest := asksAsItGrowsTo200(t, 1); honest != 2 {
		t.Fatalf("with no liar it has asked %d times", honest)
	}
	known.IssueIf(t, asksAsItGrowsTo200(t, 1, 200, 200, 200, 200) == 1, "a flood has grown from 100 to 200 kPa, and nobody is asked again")
}
