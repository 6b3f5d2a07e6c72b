package api_test

import (
	"net/url"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
)

func parse(t *testing.T, raw string) (api.Query, error) {
	t.Helper()
	params, err := url.ParseQuery(raw)
	if err != nil {
		t.Fatal(err)
	}
	return api.ParseQuery(params)
}

func TestParseQuery(t *testing.T) {
	got, err := parse(t, "kind=pressure&above=80&subregions=42-44,3,43&last=10m&gaps=all&require=complete")
	want := api.Query{Kind: "pressure", Above: new(80.0), Subregions: api.Subregions{3, 42, 43, 44}, Last: 10 * time.Minute, AllGaps: true, RequireComplete: true}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestBadQueriesNameTheCause(t *testing.T) {
	for raw, cause := range map[string]string{
		"last=1m":                               "kind is missing",
		"kind=depth&last=1m":                    `"depth"`,
		"kind=pressure":                         "window is missing",
		"kind=pressure&to=2027-01-04T10:00:00Z": "window is missing",
		"kind=pressure&last=1m&abov=80":         "abov=80: unknown parameter",
		"kind=pressure&last=1m&above=1&above=2": "given 2 times",
		"kind=pressure&last=1m&above=NaN":       "use a number",
		"kind=pressure&last=1m&above=80,5":      "decimal point",
		"kind=pressure&last=1m&above=":          "use a number",
		"kind=pressure&last=1m&above=80&max=80": "no value is within",
		"kind=pressure&last=1m&min=9&max=8":     "no value is within",
		"kind=pressure&last=-1m":                "positive duration",
		"kind=pressure&last=10":                 "positive duration",
		"kind=pressure&last=1m&subregions=":     "not a subregion",
		"kind=pressure&last=1m&subregions=5-3":  "runs backwards",
		"kind=pressure&last=1m&subregions=-1":   "not a subregion",
		"kind=pressure&last=1m&require=suspect": "only value is complete",

		"kind=pressure&last=1m&to=2027-01-04T10:00:00Z":                   "not both",
		"kind=pressure&from=2027-01-04T10:00:00Z&to=2027-01-04T10:00:00Z": "must be before",
		"kind=pressure&from=2027-01-04T10:00:00Z&to=9999-01-04T10:00:00Z": "1970 and 2200",
		"kind=pressure&from=yesterday&to=2027-01-04T10:00:00Z":            "RFC 3339",
	} {
		if _, err := parse(t, raw); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want a message with %q", raw, err, cause)
		}
	}
}

func TestParseCondition(t *testing.T) {
	for text, want := range map[string]api.Query{
		"pressure":                          {Kind: "pressure"},
		"pressure>80":                       {Kind: "pressure", Above: new(80.0)},
		" Pressure <= -0.5 ":                {Kind: "pressure", Max: new(-0.5)},
		"20 <= moisture < 35":               {Kind: "moisture", Min: new(20.0), Below: new(35.0)},
		"90 > pressure":                     {Kind: "pressure", Below: new(90.0)},
		"pressure = 7":                      {Kind: "pressure", Min: new(7.0), Max: new(7.0)},
		"pressure >= 60 and pressure <= 70": {Kind: "pressure", Min: new(60.0), Max: new(70.0)},
	} {
		if got, err := api.ParseCondition(text); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q: got %v, %v", text, got.Values(), err)
		}
	}
	for _, text := range []string{"", "pressure 80", "pressure > 80 psi", "pressure >> 80", "pressure > x", "70 < pressure > 80", "pressure > 1 and moisture > 1"} {
		if q, err := api.ParseCondition(text); err == nil {
			t.Errorf("%q was read as %v", text, q.Values())
		}
	}
}

// Whatever is accepted must mean the same after a trip through its URL form.
func FuzzQuery(f *testing.F) {
	f.Add("kind=pressure&above=80.05&subregions=3,40-55&last=10m")
	f.Add("kind=moisture&max=1e-9&from=2027-01-04T10:00:00.0005%2B01:00&to=2027-01-04T10:10:00Z&gaps=all")
	f.Fuzz(func(t *testing.T, raw string) {
		_, _ = api.ParseCondition(raw)
		params, _ := url.ParseQuery(raw)
		q, err := api.ParseQuery(params)
		if err != nil {
			return
		}
		if again, err := api.ParseQuery(q.Values()); err != nil || !reflect.DeepEqual(q, again) {
			t.Errorf("%v became %v, %v", q.Values(), again.Values(), err)
		}
	})
}

func TestAListOfSensorsMayBeAFile(t *testing.T) {
	for _, text := range []string{"3\n5-6\n9\n", "\ufeff3\r\n5-6\r\n\r\n9\r\n", "3,\n5, 6,\n9"} {
		if set, err := api.ParseSensors(text); err != nil || set.String() != "3,5-6,9" {
			t.Errorf("%q is read as %v: %v", text, set, err)
		}
	}
	if _, err := api.ParseSensors("\n"); err == nil {
		t.Error("an empty file passes for a list")
	}
}
