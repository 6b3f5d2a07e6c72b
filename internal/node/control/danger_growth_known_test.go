package control

import (
	"testing"

	"example.com/levee/internal/platform/known"
)

// The liars claim the flood's own place. Sensors that walk into a boil which was shown give the same readings.
func TestKnownIssueAFloodGrowsUnaskedToAPeakThatLiarsHaveClaimed(t *testing.T) {
	asks := func(lies ...float64) int {
		c := newCrowd(t, lies)
		c.stands(20, 0, 100)
		c.stands(20, 0, 200)
		return c.dangerAsks()
	}
	if honest := asks(); honest != 2 {
		t.Fatalf("with no liar it has asked %d times", honest)
	}
	known.IssueIf(t, asks(200, 200, 200, 200) == 1, "a flood has grown from 100 to 200 kPa, and nobody is asked again")
}
