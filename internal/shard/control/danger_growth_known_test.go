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

// The edge of a true flood gives the same readings, as it catches up with what was shown.
func TestKnownIssueADrySensorCatchesUpUnaskedWithAPeakThatLiarsHaveClaimed(t *testing.T) {
	for name, rise := range map[string]func(c *crowd){
		"by lesser steps":       func(c *crowd) { c.stands(20, 0, 83); c.stands(20, 0, 130) },
		"just after their word": func(c *crowd) { c.stands(1, 0, 83) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, []float64{180, 180, 180, 180})
			rise(c)
			c.stands(20, 0, 180)
			known.IssueIf(t, c.dangerAsks() == 1, "a sensor has risen from 83 to 180 kPa, and nobody is asked again")
		})
	}
}
