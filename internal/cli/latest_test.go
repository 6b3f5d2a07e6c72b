package cli

import (
	"io"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export"
)

func TestLatestArguments(t *testing.T) {
	f := latestFlags{format: "text", top: "5", by: "place", narrow: narrowFlags{km: []string{"1-2"}}}
	if err := f.parse(nil); err != nil || f.query.Values().Encode() != "by=place&gaps=count&kind=pressure&km=1-2&top=5" {
		t.Errorf("%v, %v", f.query.Values(), err)
	}
	for line, cause := range map[string]string{"pressure>80": "--top N", "heat": "pressure or moisture", "--top -1": "top=-1", "--by km": "sensor or place", "--format arrow": "text, json, csv or geojson"} {
		var out, errs strings.Builder
		if status := Main(strings.Fields("latest "+line), &out, &errs); status != statusUsage || !strings.Contains(errs.String(), cause) {
			t.Errorf("%s: status %d: %s", line, status, &errs)
		}
	}
}

func TestTheLatestReadingsShowNoOldValueAsIfItWereNew(t *testing.T) {
	const now = 3_600_000
	heard := func(state string, subregion int, age float64, value *float64) api.LastReading {
		return api.LastReading{Sensor: 100*subregion + 1, Subregion: subregion, State: state, Time: new(now - api.Time(1000*age)), AgeSeconds: &age, Value: value, KM: new(0.5)}
	}
	witnessed := heard(api.SensorReporting, 1, 2, nil)
	witnessed.Band, witnessed.Delivered = &api.Band{new(90.0), new(95.0)}, &api.Sample{Time: now - 32_000, Value: 61, KM: 0.5}
	witnessed.KM = nil
	l := &api.Latest{Label: api.Unavailable, To: now, Heading: api.Heading{Query: api.Question{Kind: "pressure", Unit: "kPa"}}, Limits: api.Limits{High: new(80.0)},
		Census:     api.Census{Reporting: 90, Over: 2, Silent: 30, Retired: 1},
		Subregions: []api.LatestPart{{Part: api.Part{Subregion: 3, Label: api.Unavailable, Reason: "storage 3 is down"}, Gaps: 30, Census: api.Census{Silent: 30}}},
		Sensors:    []api.LastReading{witnessed, heard(api.SensorReporting, 2, 11.6, new(88.0))},
		Silent:     []api.LastReading{heard(api.SensorSilent, 3, 1800, new(120.0)), {Sensor: 303, Subregion: 3, State: api.SensorSilent}},
		Places: []api.Place{{KM: api.KMRange{From: 1.5, To: 2}, Subregion: 3, Stretches: []string{"Pump house"}, Label: api.Unavailable,
			Census: api.Census{Silent: 30}, SilentMean: new(99.0), SilentTime: now - 1_800_000, Direction: api.Unclear},
			{KM: api.KMRange{From: 1.5, To: 2}, Subregion: 3, Label: api.Unavailable, PlaceUnknown: true, Census: api.Census{Reporting: 3, Over: 3}, Mean: new(98.0), Direction: api.Unclear}}}
	var text strings.Builder
	if err := printLatest(&text, l); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"sensors 90 reporting, 2 of them above 80 kPa; 1 retired and 0 revoked are left out silent 30 sensors of subregion 3 gaps 30,",
		"subregion 3 is unavailable: storage 3 is down",
		"1.500-2.000 3 (Pump house) - - unclear 0 of 0 30, last at 99.0, 30m ago unavailable place unknown 3 98.0",
		"2 of 90 reporting", "101 1 - 2s 90 to 95 kPa only witnessed, place unknown; delivered 61.0 kPa at km 0.500, 32s ago 201 2 0.500 12s 88.0 kPa 2 of 30 silent",
		"301 3 0.500 30m silent last read 120.0 kPa; the subregion is unavailable 303 3 - - silent no reading on record",
	} {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), want) || strings.Contains(text.String(), " \n") {
			t.Errorf("%q is not in:\n%s", want, &text)
		}
	}
}

// BenchmarkLatestForms is what each form of the whole levee's 20,000 pressures adds to finding them.
func BenchmarkLatestForms(b *testing.B) {
	l := &api.Latest{Heading: api.Heading{Query: api.Question{Kind: "pressure"}}}
	for i := range 20_000 {
		age := i * 7919 % 30_000
		l.Sensors = append(l.Sensors, api.LastReading{Sensor: 2*i + 1, Subregion: i / 100, State: api.SensorReporting, Time: new(api.Time(1_800_000_000_000 - age)),
			AgeSeconds: new(float64(age) / 1000), Value: new(float64(900-i/30) / 10), KM: new(float64(5*i+1) / 1000)})
	}
	text, _ := export.LatestFormats["json"](nil, l, nil)
	room := make([]byte, 0, 2*len(text))
	for name, do := range map[string]func(){
		"write JSON": func() { _, _ = export.LatestFormats["json"](room, l, nil) },
		"write CSV":  func() { _, _ = export.LatestFormats["csv"](room, l, nil) },
		"read JSON":  func() { _ = export.ReadLatestJSON(text, new(api.Latest)) },
		"print":      func() { _ = printLatest(io.Discard, l) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
		})
	}
}
