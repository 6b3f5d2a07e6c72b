package check

import (
	"testing"

	"example.com/levee/api"
)

// A boil lies at km 0.53 all along, and is acknowledged after 10 s. Another begins at km 0.93 after a minute.
func TestASecondBoilMustHaveACellThatAsks(t *testing.T) {
	run := func(west float64, asks bool) api.CellRun {
		return api.CellRun{KM: api.KMRange{From: west, To: west + 0.1}, Level: api.LevelWarning, Asks: asks}
	}
	ack := api.Action{At: start + 10*second}
	for name, tc := range map[string]struct {
		second []api.CellRun
		broken bool
	}{
		"it asks":                   {[]api.CellRun{run(0.9, true)}, false},
		"it has no cell":            {nil, true},
		"its cell is elsewhere":     {[]api.CellRun{run(0.7, true)}, true},
		"it passes as acknowledged": {[]api.CellRun{run(0.9, false)}, true},
	} {
		r := watched(api.Threshold{Above: new(80.0), Share: 0.25, Count: 9, Within: 50}, func(sensor int, t api.Time) float64 {
			return 50 + 60*float64(count(sensor >= 1 && sensor <= 4 || sensor >= 41 && sensor <= 44 && t > start+minute))
		}, func(at api.Time) api.Alarm {
			a := api.Alarm{ID: "a", Kind: api.Danger, Version: 1, Subregions: []int{1}, Cells: []api.CellRun{run(0.5, false)}, Acknowledged: &ack,
				Acknowledgements: []api.Action{ack}, Severity: api.Severity{Level: api.LevelWarning}}
			if at > start+2*minute && tc.second != nil {
				if a.Version, a.Cells = 2, append(a.Cells, tc.second...); tc.second[0].Asks {
					a.Acknowledged = nil
				}
			}
			return a
		})
		if (r.Broken[everyPlaceAsks] > 0) != tc.broken {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}
