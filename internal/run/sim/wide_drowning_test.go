package sim_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// drownedBetween returns the faults that kill every fixed sensor in a length of a levee.
func drownedBetween(t *testing.T, levee string, west, east float64, at time.Duration) string {
	sc, err := scenario.Parse(t.Name(), []byte(levee))
	if err != nil {
		t.Fatal(err)
	}
	plan, planErr := sc.Plan(sim.Start)
	where, err := sc.Field(plan)
	if err := cmp.Or(planErr, err); err != nil {
		t.Fatal(err)
	}
	var faults []string
	for home := range plan.Subregions() {
		for _, id := range plan.Members(home)[:plan.Sensors[home]] {
			if x := where.Locate(id, sim.Start).X; west <= x && x <= east {
				faults = append(faults, fmt.Sprintf("{what: kill, who: sensor %d, at: %v}", id, at))
			}
		}
	}
	return strings.Join(faults, ", ")
}

// No sensor of such a patch has a living one within range on both sides, and they are under a third of their subregion.
func TestAWidePatchThatDrownsBehindAClearDetourAlarmsAtOnce(t *testing.T) {
	const levee = "extends: calm\nlayout: {subregions: 3}\ndeployment: {replicas: 1}\nqueries: {rate: 0, watch: 0, census: 0}\nmobility: {min_speed: 0, max_speed: 0}\n"
	for _, west := range []float64{560, 690, 850} {
		t.Run(fmt.Sprint(west), func(t *testing.T) {
			t.Parallel()
			const at = 150 * time.Second
			sc, err := scenario.Parse(t.Name(), []byte(levee+"faults: [{what: kill, who: storage 1, at: 50s}, "+drownedBetween(t, levee, west, west+120, at)+"]"))
			if err != nil {
				t.Fatal(err)
			}
			s := tellWith(t, sc, sim.Options{})
			if alarms := s.alarmsAt(at, api.Silence); len(alarms) > 0 {
				t.Fatalf("with nobody dead: %+v", alarms)
			}
			if alarms := s.alarmsAt(at+79*time.Second, api.Silence); len(alarms) != 1 {
				t.Errorf("got %+v", alarms)
			}
		})
	}
}
