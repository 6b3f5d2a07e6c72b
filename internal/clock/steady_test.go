package clock

import (
	"testing"
	"time"

	"example.com/levee/internal/network"
)

func TestControlsClockKeepsRunningAfterAStepBack(t *testing.T) {
	var c Steady
	start := network.TimeOf(time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC))
	last := c.Read(start, 0)
	for elapsed := time.Second; elapsed <= 3*time.Minute; elapsed += time.Second {
		wall := start.Add(elapsed - time.Minute)
		got := c.Read(wall, elapsed)
		if got.Sub(last) < time.Second/2 || elapsed >= 2*time.Minute && got != wall {
			t.Fatalf("%v after the step it reads %v, after %v, and the wall clock %v", elapsed, got, last, wall)
		}
		last = got
	}
}
