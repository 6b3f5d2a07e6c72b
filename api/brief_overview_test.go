package api

import (
	"reflect"
	"testing"
)

func TestADistrictsSummaryNamesEverySubregionThatNeedsALook(t *testing.T) {
	got := Summarise("North", []Summary{
		{Part: Part{Subregion: 0, Label: Complete, Expected: 400}, Readings: 2, Highest: new(81.0)},
		{Part: Part{Subregion: 1, Label: Complete, Expected: 400}, Readings: 300, Pending: 4, Highest: new(120.0)},
		{Part: Part{Subregion: 2, Label: GapsExplained, Expected: 400, Silent: 4}, BandedGaps: 41, Recovered: 1},
		{Part: Part{Subregion: 3, Label: GapsExplained, Expected: 400, Silent: 201}},
		{Part: Part{Subregion: 4, Label: Unavailable}},
		{Part: Part{Subregion: 7, Label: Complete, Retired: 100}},
	})
	want := DistrictSummary{
		District: "North", Subregions: "0-4,7", Label: Unavailable, Labels: map[Label]string{GapsExplained: "2-3", Unavailable: "4"},
		Matches: 346, Highest: new(120.0), HighestIn: new(1), Widespread: "1-2", Silent: "2-3", Dark: "3-4,7", Retired: "7",
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the summary is %+v", got)
	}
}
