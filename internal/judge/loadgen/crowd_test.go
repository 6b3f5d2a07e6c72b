package loadgen

import (
	"math"
	"testing"
	"time"

	"example.com/levee/internal/world/scenario"
)

func TestACrowdMultipliesTheRateWhileItLasts(t *testing.T) {
	mix := scenario.DefaultMix()
	mix.Rate, mix.Watch, mix.Census, mix.Crowds = 50, 0, 0, []scenario.Crowd{{At: time.Minute, For: time.Minute, Times: 10}}
	var sent [3]float64
	g := NewGenerator(mix, 20, 1)
	for next := g.Next(); next.After < 3*time.Minute; next = g.Next() {
		sent[next.After/time.Minute]++
	}
	for minute, want := range []float64{3000, 30_000, 3000} {
		if math.Abs(sent[minute]-want) > 4*math.Sqrt(want) {
			t.Errorf("minute %d has %v queries, not about %v", minute, sent[minute], want)
		}
	}
}
