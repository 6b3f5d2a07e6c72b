package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAFloodHasAnOpenAlarmThroughoutARedrawAndThenOneInEachDistrict(t *testing.T) {
	s := calmUntil(t, `
values: {floods: [{subregions: 1-2, at: 20s, share: 0.7}]}
changes: [{at: 4m1s, districts: [{name: West, subregions: 0-1}, {name: East, subregions: 2-3}]}]`)
	openAt := func(at time.Duration) []api.Alarm {
		return slices.DeleteFunc(s.alarmsAt(at, api.Danger), func(a api.Alarm) bool { return a.Closed != nil })
	}
	before := openAt(4 * time.Minute)
	if len(before) != 1 {
		t.Fatalf("before the redraw: %+v", before)
	}
	var after []api.Alarm
	for at := 4 * time.Minute; at < 5*time.Minute; at += time.Second {
		var covered []int
		after = openAt(at)
		for _, a := range after {
			covered = append(covered, a.Subregions...)
		}
		if !slices.Contains(covered, 1) || !slices.Contains(covered, 2) {
			t.Fatalf("at %v only subregions %v have an open alarm", at, covered)
		}
	}
	var districts []string
	for _, a := range after {
		if districts = append(districts, a.District); a.ID == before[0].ID || a.Level != before[0].Level || len(a.Affected) != 1 {
			t.Errorf("%s has become %+v", before[0].ID, a)
		}
	}
	if slices.Sort(districts); !slices.Equal(districts, []string{"East", "West"}) {
		t.Errorf("the alarms are in the districts %q", districts)
	}
}
