package danger_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

func TestTheExtremeRulesForMoistureCanBeMet(t *testing.T) {
	for normal, want := range map[roster.Range][]float64{{Min: 200, Max: 600}: {90, 10}, {Min: 20, Max: 700}: {85, 1}} {
		plan, err := roster.NewPlan(roster.DefaultConfig(0, 2))
		if err != nil {
			t.Fatal(err)
		}
		plan.Scales[roster.Moisture].Normal = normal
		var got []float64
		for _, r := range danger.Defaults(plan) {
			if strings.HasPrefix(r.Name, "extreme") && r.Kind == "moisture" {
				got = append(got, *cmp.Or(r.Above, r.Below))
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("with the limits %v, they are at %v", normal, got)
		}
	}
}
