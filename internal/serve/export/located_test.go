package export

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/paulmach/orb/geojson"

	"example.com/levee/api"
)

// onTheEquator has subregions 0 to 2 of a km each, at a hundredth of a degree west for each km. Subregion 3 is not on it.
var onTheEquator = &api.Map{
	Length: 1000, Stretches: api.Stretches{{Name: "Quay", Subregions: api.Span(1, 2), KM: new(40.0), Protects: `"Old" town`}},
	Lines: []api.Line{api.NewLine(api.Course{Last: 2, KM: []float64{0, 3}}, []api.Point{{0, 1}, {-0.03, 1}})},
}

func outage() *api.Answer {
	silent := func(sensor, subregion int, km *float64) api.Gap {
		return api.Gap{Sensor: sensor, Subregion: subregion, From: noon, To: noon, Cause: api.Undetermined, KM: km}
	}
	a := sample(0)
	a.Label = api.Unavailable
	a.Subregions = []api.Part{{Label: api.Complete}, {Subregion: 1, Label: api.GapsExplained}, {Subregion: 2, Label: api.Unavailable, Reason: "down"}, {Subregion: 3, Label: api.Complete}}
	a.Gaps = []api.Gap{silent(4, 1, new(1.84)), silent(5, 1, new(1.2)), silent(6, 1, new(1.8)), silent(6, 1, new(1.8)), silent(7, 2, nil)}
	a.Pending[0].KM = new(0.25)
	a.Readings = []api.Reading{{Sensor: 1, Time: noon, Value: 90, KM: 0.5}, {Sensor: 2, Subregion: 3, Time: noon, Value: 91, KM: 3.5}}
	return a
}

func locatedText(t *testing.T, format string, a *api.Answer) []byte {
	t.Helper()
	text, err := AppendLocated(nil, format, a, onTheEquator, nil)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

// featuresOf reads GeoJSON with another's parser, and gives each feature as its record, label, geometry and some properties.
func featuresOf(t *testing.T, text []byte, properties ...string) (lines []string) {
	t.Helper()
	all, err := geojson.UnmarshalFeatureCollection(text)
	if err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	for _, f := range all.Features {
		line := fmt.Sprint(f.Properties["record"], " ", f.Properties["label"], " ", f.Geometry)
		for _, name := range properties {
			if value, has := f.Properties[name]; has {
				line += fmt.Sprintf(" %s=%v", name, value)
			}
		}
		lines = append(lines, line)
	}
	return lines
}

func TestGeoJSONDrawsWhatCannotBeSeen(t *testing.T) {
	got := featuresOf(t, locatedText(t, GeoJSON, outage()), "sensors", "value", "protects", "stretch_km_from")
	want := []string{
		"answer unavailable <nil>",
		"subregion complete [[0 1] [-0.01 1]]",
		`subregion gaps-explained [[-0.01 1] [-0.02 1]] protects="Old" town stretch_km_from=40`,
		`subregion unavailable [[-0.02 1] [-0.03 1]] protects="Old" town stretch_km_from=41`,
		`unavailable unavailable [[-0.02 1] [-0.03 1]] protects="Old" town stretch_km_from=41`,
		"subregion complete <nil>",
		`silent gaps-explained [[-0.01175 1] [-0.01225 1]] sensors=1 protects="Old" town stretch_km_from=40.175`,
		`silent gaps-explained [[-0.01775 1] [-0.01865 1]] sensors=2 protects="Old" town stretch_km_from=40.775`,
		`silent unavailable [[-0.02 1] [-0.03 1]] sensors=1 protects="Old" town stretch_km_from=41`,
		"gap gaps-explained [-0.0184 1]", "gap gaps-explained [-0.012 1]", "gap gaps-explained [-0.018 1]", "gap gaps-explained [-0.018 1]", "gap unavailable <nil>",
		"pending complete [-0.0025 1]",
		"reading complete [-0.005 1] value=90", "reading complete <nil> value=91",
	}
	if !slices.Equal(got, want) {
		t.Errorf("the features are\n%q, not\n%q", got, want)
	}
}

func TestALabelIsDrawnOnlyWhereItWasAskedFor(t *testing.T) {
	a := sample(0)
	a.Query.KM, a.Subregions, a.Gaps, a.Pending = "0.2-0.3", a.Subregions[:1], nil, nil
	if got := featuresOf(t, locatedText(t, GeoJSON, a)); got[1] != "subregion complete [[-0.002 1] [-0.003 1]]" {
		t.Error(got)
	}
}

func TestCoordinatesOnlyAddToEachFormat(t *testing.T) {
	a := outage()
	plain, _ := JSON(nil, a, nil)
	point, located := regexp.MustCompile(`,"lat":1.000000,"lon":-0.0\d{5}`), locatedText(t, "json", a)
	if !bytes.Equal(point.ReplaceAll(located, nil), plain) || len(point.FindAll(located, -1)) != 6 || !json.Valid(located) {
		t.Errorf("JSON: %s", located)
	}

	plain, _ = CSV(nil, a, nil)
	before, _ := csv.NewReader(bytes.NewReader(plain)).ReadAll()
	after, err := csv.NewReader(bytes.NewReader(locatedText(t, "csv", a))).ReadAll()
	var lons []string
	for i, line := range after {
		if lons = append(lons, line[columns+1]); !slices.Equal(line[:columns], before[i]) {
			t.Errorf("CSV: %q has become %q", before[i], line)
		}
	}
	if want := []string{"lon", "", "", "", "", "", "-0.018400", "-0.012000", "-0.018000", "-0.018000", "", "-0.002500", "-0.005000", "", ""}; err != nil || !slices.Equal(lons, want) {
		t.Errorf("CSV: %q, %v", lons, err)
	}

	batches, err := ipc.NewReader(bytes.NewReader(locatedText(t, "arrow", a)))
	var column []string
	for err == nil && batches.Next() {
		column = append(column, batches.RecordBatch().Column(batches.Schema().FieldIndices("lon")[0]).String())
	}
	if want := []string{"[(null) (null) (null) (null) (null) (null) -0.0184 -0.012 -0.018 -0.018 (null) -0.0025]", "[-0.005 (null)]", "[(null)]"}; !reflect.DeepEqual(column, want) {
		t.Errorf("Arrow: %q, %v", column, err)
	}
}

func TestTheLatestOnAMapShowNoOldValueAsPresent(t *testing.T) {
	l := &api.Latest{
		Label: api.GapsExplained,
		Subregions: []api.LatestPart{
			{Part: api.Part{Label: api.GapsExplained}, Census: api.Census{Silent: 1}},
			{Part: api.Part{Subregion: 1, Label: api.GapsExplained}, Census: api.Census{Silent: 9}},
		},
		Places:  []api.Place{{KM: api.KMRange{From: 0.1, To: 0.2}, Label: api.GapsExplained, Mean: new(99.0)}},
		Silent:  []api.LastReading{{State: api.SensorSilent, Time: new(noon), Value: new(52.0), KM: new(0.5)}},
		Sensors: []api.LastReading{{State: api.SensorReporting, Time: new(noon), Value: new(99.0), KM: new(0.1)}},
	}
	text, _ := LocatedLatest(GeoJSON, onTheEquator)(nil, l, nil)
	want := []string{
		"silent gaps-explained [[-0.01 1] [-0.02 1]] sensors=9", "silent gaps-explained [[-0.00475 1] [-0.00525 1]] sensors=1",
		"place gaps-explained [[-0.001 1] [-0.002 1]] mean=99", "sensor gaps-explained [-0.005 1] last_value=52", "sensor gaps-explained [-0.001 1] value=99",
	}
	if got := featuresOf(t, text, "sensors", "mean", "value", "last_value")[3:]; !slices.Equal(got, want) {
		t.Errorf("the features are\n%q, not\n%q", got, want)
	}
	text, _ = LocatedLatest("csv", onTheEquator)(nil, l, nil)
	lines, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	var lons []string
	for _, line := range lines {
		lons = append(lons, line[len(line)-1])
	}
	if want := []string{"lon", "", "", "", "-0.001500", "-0.001000", "-0.005000", ""}; err != nil || !slices.Equal(lons, want) {
		t.Errorf("CSV: %q, %v", lons, err)
	}
}

func TestAlarmsOnAMapAreTheirCellsAndWhatMayBeLacking(t *testing.T) {
	flood := api.Alarm{ID: "danger-0-1", Kind: api.Danger, Subregions: []int{0, 1}, Cells: []api.CellRun{
		{KM: api.KMRange{From: 0.1, To: 0.2}, Asks: true}, {KM: api.KMRange{From: 0.9, To: 1.1}, Level: "warning"}, {KM: api.KMRange{From: 1.1, To: 1.2}, Level: "action"},
	}}
	flood.Level, flood.Peak = "action", &api.Peak{Value: 130, Subregion: 1, KM: new(1.15)}
	list := &api.Alarms{Alarms: []api.Alarm{flood, {Kind: api.NodeDown, Subregions: []int{0}}, {Kind: api.Clock}}, More: &api.More{}, Coverage: api.Coverage{Unreachable: []int{2}}}
	for i := range list.Alarms {
		onTheEquator.Locate(&list.Alarms[i])
	}
	text, _ := AlarmsGeoJSON(nil, list, onTheEquator, nil)
	want := []string{
		"unavailable unavailable [[-0.02 1] [-0.03 1]]",
		"alarm <nil> [-0.0115 1] kind=danger level=action peak=130",
		"length <nil> [[-0.009 1] [-0.01 1]] kind=danger level=warning", "length <nil> [[-0.01 1] [-0.011 1]] kind=danger level=warning",
		"length <nil> [[-0.011 1] [-0.012 1]] kind=danger level=action",
		"alarm <nil> [-0.005 1] kind=node-down", "length <nil> [[0 1] [-0.01 1]] kind=node-down",
		"alarm <nil> <nil> kind=clock",
	}
	if got := featuresOf(t, text, "kind", "level", "peak"); !slices.Equal(got, want) {
		t.Errorf("the features are\n%q, not\n%q", got, want)
	}
}

func BenchmarkLocated(b *testing.B) {
	a := sample(30_000)
	for i := range a.Readings {
		a.Readings[i].KM = float64(a.Readings[i].Subregion) + float64(i%1000)/1000
	}
	var buf []byte
	for _, format := range []string{"json", "csv", "arrow", GeoJSON} {
		b.Run(format, func(b *testing.B) {
			for b.Loop() {
				buf, _ = AppendLocated(buf[:0], format, a, onTheEquator, func([]byte) error { return nil })
			}
		})
	}
}
