package roster

import (
	"slices"
	"testing"
)

func TestEveryControlProcessKeepsItsNumberAsStandbysAreAdded(t *testing.T) {
	for _, fromTheStart := range []bool{true, false} {
		config := DefaultConfig(0, 8)
		config.ShardSize, config.Standby = 2, fromTheStart
		plan, err := NewPlan(config)
		if err != nil {
			t.Fatal(err)
		}
		for _, a := range []Amendment{{}, {Replicas: 3}, {Standby: true, Gateways: 4}, {Growth: &Growth{Subregions: 3, Sensors: 1, From: 5}}, {Replicas: 2}, {Replicas: 4}} {
			before := plan
			a.Edition = plan.Edition() + 1
			if plan, err = plan.Amended(a); err != nil {
				t.Fatal(err)
			}
			for c := range before.Controls() {
				if plan.Serves(c) != before.Serves(c) || plan.IsStandby(c) != before.IsStandby(c) {
					t.Fatalf("after %+v, control %d has another job", a, c)
				}
			}
			all := plan.AllControls()
			for c := range plan.Controls() {
				if plan.HasControl(c) != slices.Contains(all, c) || plan.HasControl(c) != slices.Contains(plan.ProcessesOf(plan.Serves(c)), c) {
					t.Fatalf("after %+v, control %d is and is not among %v", a, c, all)
				}
			}
		}
		if standbys := plan.Standbys(); len(standbys) != 6 || plan.Controls() != 6*5 || plan.Gateways != 4 || plan.Rank(standbys[5]) != 4 {
			t.Errorf("there are %d numbers, the standbys %v and %d gateways", plan.Controls(), standbys, plan.Gateways)
		}
	}
}
