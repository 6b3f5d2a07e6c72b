package export

import (
	"encoding/json"
	"testing"

	"example.com/levee/api"
)

func TestASeriesIsWrittenAsTheStandardLibraryDoes(t *testing.T) {
	steps := []api.Step{{}, {From: 1e12, To: 2e12, Label: api.Suspect, Reason: `"a" <b>`, Count: 3, Lowest: new(-0.1), Mean: new(0.0), Highest: new(80.25),
		Rate: &api.Rate{PerMinute: -0.0004, Margin: 12.5, From: 1e12}}}
	series := &api.Series{Query: api.Question{Above: new(80.0)}, Subregions: []api.Trend{{Steps: []api.Step{}}, {Started: 1e12, Rate: &api.Rate{}, Steps: steps}}}
	want, _ := json.Marshal(series)
	if got, err := SeriesJSON(nil, series, nil); err != nil || string(got) != string(want)+"\n" {
		t.Errorf("got  %s\nwant %s: %v", got, want, err)
	}
}
