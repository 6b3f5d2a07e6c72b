package cli

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export"
)

// printSeriesCSV prints what the command gets from a server.
func printSeriesCSV(out io.Writer, s *api.Series) error {
	text, err := export.AppendSeries(nil, "csv", s, nil)
	return errors.Join(err, export.FlushTo(out)(text))
}

func TestAZoneIsAlsoThatOfTheWindowsEnds(t *testing.T) {
	now := time.Date(2027, 3, 28, 22, 30, 0, 0, time.UTC) // which is already the 29th there
	zone, _ := api.ParseZone("Europe/Amsterdam")
	for text, want := range map[string]string{
		"2027-03-28": "2027-03-27T23:00:00Z", "2027-03-28 12:00": "2027-03-28T10:00:00Z", "0:15": "2027-03-28T22:15:00Z", "1:00": "2027-03-28T00:00:00Z",
		"2027-03-28 12:00 UTC": "2027-03-28T12:00:00Z", "2027-03-28T12:00:00Z": "2027-03-28T12:00:00Z", "2027-03-28T12:00-05:00": "2027-03-28T17:00:00Z",
	} {
		var from timeValue
		err := from.Set(text)
		from.in(zone)
		if got, _ := windowEnds(from, timeValue{}, now); err != nil || got != want {
			t.Errorf("%s is %s, want %s: %v", text, got, want, err)
		}
	}
}

func TestSeriesArguments(t *testing.T) {
	f := seriesFlags{step: "5m", narrow: narrowFlags{km: []string{"1-2"}}}
	if err := f.parse([]string{"pressure > 100"}); err != nil || f.query.Step != 5*time.Minute || f.query.Last != 10*time.Minute || *f.query.Above != 100 || f.query.KM.To != 2 {
		t.Errorf("%+v, %v", f.query, err)
	}
	for condition, cause := range map[string]string{"pressure >= 80": "takes no min", "20 < pressure < 80": "one limit", "wind": "wind"} {
		if err := new(seriesFlags).parse([]string{condition}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v", condition, err)
		}
	}
	var places placesValue
	if places.Set("3,Pump house") != nil || places.Set("9-4") == nil || places.String() != "3,Pump house" {
		t.Errorf("subregions: %q", places)
	}
}

func TestAStepWithNoReadingHasNoFiguresAndNoRise(t *testing.T) {
	step := func(minute int, mean *float64, label api.Label) api.Step {
		s := api.Step{From: api.Time(minute * 60_000), To: api.Time((minute + 1) * 60_000), Lowest: mean, Mean: mean, Highest: mean, Label: label}
		if mean != nil {
			s.Count = 1
		}
		return s
	}
	series := &api.Series{Label: api.Unavailable, StepSeconds: 60, Query: api.Question{Kind: "pressure", Unit: "kPa", Above: new(80.0)}, Subregions: []api.Trend{{Steps: []api.Step{
		step(0, new(50.0), api.Complete), step(1, new(62.5), api.Complete), step(2, nil, api.Unavailable), step(3, new(70.0), api.Complete)}}}}
	steps := series.Subregions[0].Steps
	steps[0].Rate = &api.Rate{Direction: api.Unclear, PerMinute: 73, Margin: 90, To: 60_000}
	steps[1].Rate = &api.Rate{Direction: api.Rising, PerMinute: 12.5, Margin: 4.4, To: 120_000}
	series.Subregions = append(series.Subregions, api.Trend{Subregion: 4, Rate: steps[1].Rate}, api.Trend{Subregion: 5, Rate: steps[0].Rate})
	var text, csv strings.Builder
	if printSeries(&text, series) != nil || printSeriesCSV(&csv, series) != nil {
		t.Fatal("cannot print")
	}
	words := strings.Join(strings.Fields(text.String()), " ")
	for _, want := range []string{"UNAVAILABLE: pressure in kPa, in steps of 1m", "50.0 unclear (1m) 0 0", "62.5 +12.5 ±4.4 (2m) 0 0 complete",
		"in subregion 4. Its mean was rising by 12.5 ± 4.4 kPa a minute from 1970-01-01 00:00:00 to 00:02:00 UTC", "0 - - - - 0 0 unavailable", "70.0 - 0 0 complete"} {
		if !strings.Contains(words, want) {
			t.Errorf("no %q in\n%s", want, &text)
		}
	}
	if !strings.Contains(csv.String(), ",pressure,kPa,0,,,,0,0,0,unavailable,,0,,,,,\n") || !strings.Contains(csv.String(), ",rising,12.5,4.4,") {
		t.Errorf("%s", &csv)
	}
}

func TestEveryFormSaysWhenASubregionBegan(t *testing.T) {
	const started, said = api.Time(30_000), "subregion 3 began at 1970-01-01T00:00:30.000Z"
	series := &api.Series{Label: api.Complete, Subregions: []api.Trend{{Subregion: 3, Started: started, Steps: []api.Step{{To: 59_999, Label: api.Complete}}}}}
	var text, csv, watch strings.Builder
	if printSeries(&text, series) != nil || !strings.Contains(text.String(), said) {
		t.Errorf("%s", &text)
	}
	if printSeriesCSV(&csv, series) != nil || !strings.Contains(csv.String(), "3,1970-01-01T00:00:29.999Z,") {
		t.Errorf("%s", &csv)
	}
	w, a := watcher{out: &watch}, &api.Answer{Label: api.Complete, Subregions: []api.Part{{Subregion: 3, Label: api.Complete, Started: started}}}
	if errors.Join(w.update(a), w.update(a)) != nil || strings.Count(watch.String(), said) != 1 {
		t.Errorf("%s", &watch)
	}
}

func TestASeriesAndAWatchNameTheSensorsThatTheyExcuse(t *testing.T) {
	series := &api.Series{Label: api.Complete, Subregions: []api.Trend{{Subregion: 3, Retired: 20, Steps: []api.Step{{To: 60_000, Label: api.Complete}}}}}
	var text, csv, watch strings.Builder
	w, a := watcher{out: &watch}, &api.Answer{Label: api.Complete, Subregions: []api.Part{{Subregion: 3, Label: api.Complete, Retired: 20}}}
	if printSeries(&text, series) != nil || printSeriesCSV(&csv, series) != nil || w.update(a) != nil || w.update(a) != nil {
		t.Fatal("it cannot print")
	}
	for _, out := range []string{text.String(), watch.String()} {
		if strings.Count(out, "nothing was expected of 20 sensors in subregion 3") != 1 {
			t.Errorf("%s", out)
		}
	}
	if !strings.Contains(csv.String(), ",retired,") || !strings.Contains(csv.String(), ",complete,,20,") {
		t.Errorf("%s", &csv)
	}
}
