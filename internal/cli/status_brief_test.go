package cli

import (
	"strings"
	"testing"

	"example.com/levee/api"
)

func TestANationsStatusFitsAScreenAndNamesOnlyWhatIsNotWell(t *testing.T) {
	status := &api.Status{
		Control: -1, Gateway: new(1), Subregions: 5000, OnStandby: []int{7},
		ControlStates: map[api.ControlState]int{api.ControlUp: 26, api.ControlIsDown: 25, api.ControlAsleep: 24},
		Gateways:      []api.Gateway{{Gateway: 0, State: api.ControlIsDown, Reason: "it does not answer"}, {Gateway: 1, State: api.ControlUp}},
		ByDistrict: []api.DistrictStatus{
			{District: "Calm", Nodes: map[string]int{api.StateUp: 4750}},
			{District: "Wet", Nodes: map[string]int{api.StateUp: 200, api.StateDown: 50}, Unwell: "1,3,5,7,9,11,13,15,17-58"},
		},
	}
	for shard := range 25 {
		status.Controls = append(status.Controls, api.Control{Control: 2 * shard, Shard: shard, State: api.ControlIsDown, Reason: "it does not answer"})
	}
	var out strings.Builder
	if err := printStatus(&out, status, false); err != nil {
		t.Fatal(err)
	}
	text := out.String()
	for _, wanted := range []string{"from gateway 1", "26 of 51 up, 24 asleep, 25 down", "and 15 more", "in use for shard 7", "gateway 0 is down", "4950 of 5000 up, 50 down", "13,15,..."} {
		if !strings.Contains(text, wanted) {
			t.Errorf("it lacks %q", wanted)
		}
	}
	if strings.Contains(text, "Calm") || strings.Count(text, "\n") > 24 || t.Failed() {
		t.Errorf("it prints:\n%s", text)
	}
}
