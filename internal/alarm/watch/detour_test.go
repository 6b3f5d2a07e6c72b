package watch

import (
	"math"
	"testing"

	"example.com/levee/internal/proto/roster"
)

func TestADetoursLoadFollowsFromTheLayout(t *testing.T) {
	for name, tc := range map[string]struct {
		sensors []int
		length  float64
		out     int
		want    float64
	}{
		"the default":        {[]int{200, 200, 200}, 500, 1, 0.83},
		"denser throughout":  {[]int{400, 400, 400}, 500, 1, 0.83},
		"an end":             {[]int{200, 200, 200}, 500, 2, 1.25},
		"long subregions":    {[]int{200, 200, 200}, 1000, 1, 1.67},
		"the end of those":   {[]int{200, 200, 200}, 1000, 0, 2.5},
		"a sparse neighbour": {[]int{200, 200, 100}, 500, 1, 1.25},
	} {
		c := roster.DefaultConfig(0, len(tc.sensors))
		c.Sensors, c.Length = tc.sensors, tc.length
		plan, err := roster.NewPlan(c)
		if err != nil {
			t.Fatal(err)
		}
		if got := detourLoad(plan.AsPlanned(), tc.out); math.Round(100*got)/100 != tc.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
