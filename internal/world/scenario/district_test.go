package scenario

import (
	"fmt"
	"strings"
	"testing"
)

func TestDistrictsSuitANetworkOfAnySize(t *testing.T) {
	const listed = "layout.districts=[{name: North, subregions: 0-149}, {name: South, subregions: 150-199}]"
	for _, tc := range []struct {
		scenario string
		o        Overrides
		want     string
	}{
		{"demo", Overrides{Subregions: 8}, "[{Westmark 0-1} {Havenland 2-3} {Reedmoor 4-5} {Oostdiep 6-7}]"},
		{"demo", Overrides{Subregions: 2}, "[{Westmark 0} {Havenland 1}]"},
		{"surge", Overrides{Subregions: 5000}, "{Saltmere 4500-4749} {Ternhead 4750-4999}]"},
		{"calm", Overrides{Set: []string{listed}}, "[{North 0-149} {South 150-199}]"},
		{"calm", Overrides{Set: []string{"layout.stretches=[{name: Weir, subregions: 3-4}]", "layout.districts=[{name: North, subregions: '0,Weir'}]"}}, "[{North 0,3-4}]"},
		{"calm", Overrides{Set: []string{"layout.districts=[{name: North, subregions: 0-9}, {name: South}]"}}, `district "South": subregions are missing`},
		{"calm", Overrides{Set: []string{"layout.districts=[{name: North, subregions: 0-9}, {name: South, subregions: 9}]"}}, "subregion 9 is in two districts"},
		{"calm", Overrides{Set: []string{"layout.districts=[{name: all}]"}}, "cannot name a district"},
	} {
		sc, err := Load(tc.scenario, tc.o)
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(sc.Config(0).Districts)
		}
		if !strings.Contains(got, tc.want) {
			t.Errorf("%s %v: got %s, want %s", tc.scenario, tc.o, got, tc.want)
		}
	}
	sc, err := Load("calm", Overrides{Set: []string{listed, "danger=[{above: 90, subregions: South}]"}})
	if err != nil {
		t.Fatal(err)
	}
	if err := sc.Resize(8); err != nil || fmt.Sprint(sc.Config(0).Districts) != "[{North 0-5} {South 6-7}]" || sc.Config(0).Danger[0].Subregions != "6-7" {
		t.Errorf("shortened, it has %v and %v: %v", sc.Config(0).Districts, sc.Config(0).Danger, err)
	}
}
