package api_test

import (
	"math"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestWhichValuesMatchABound(t *testing.T) {
	for want, q := range map[[3]bool]api.Query{
		{false, false, true}: {Above: new(2.0)}, {false, true, true}: {Min: new(2.0)},
		{true, false, false}: {Below: new(2.0)}, {true, true, false}: {Max: new(2.0)},
	} {
		if got := [...]bool{q.Matches(1), q.Matches(2), q.Matches(3)}; got != want {
			t.Errorf("%v: got %v", q.Values(), got)
		}
	}
}

func TestFiltersHoldJustWhatTheyName(t *testing.T) {
	set, err := api.ParseSensors("7,2-4,3,5")
	var held []int
	for sensor := range 9 {
		if set.Contains(sensor) {
			held = append(held, sensor)
		}
	}
	if err != nil || set.String() != "2-5,7" || !slices.Equal(held, []int{2, 3, 4, 5, 7}) {
		t.Errorf("%v holds %v, %v", set, held, err)
	}
	km, none := api.KMRange{From: 1, To: 2}, api.KMRange{}
	if km.Contains(0.9) || km.Join(none) != km || none.Join(km) != km || km.Join(api.KMRange{From: 4, To: 5}) != (api.KMRange{From: 1, To: 5}) {
		t.Error("a range of km holds too much, or joins wrongly")
	}
}

// A program builds its query itself, so Check cannot rely on the parser.
func TestCheckAtItsEdges(t *testing.T) {
	latest, m := api.TimeOf(time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)), time.Minute
	for i, tc := range []struct {
		q     api.Query
		cause string
	}{
		{api.Query{To: latest, Sensors: api.SensorSet{{0, 0}, {1, 2}}, KM: new(api.KMRange)}, ""},
		{api.Query{From: 1}, ""},
		{api.Query{}, "window is missing"},
		{api.Query{Last: -1}, "positive"},
		{api.Query{Last: m, From: 1}, "not both"},
		{api.Query{Last: m, To: 1}, "not both"},
		{api.Query{From: -1}, "1970"},
		{api.Query{To: latest + 1}, "2200"},
		{api.Query{Last: m, Max: new(math.NaN())}, "not a number"},
		{api.Query{Last: m, Min: new(1.0), Below: new(1.0)}, "no value"},
		{api.Query{Last: m, Sensors: api.SensorSet{{-1, 0}}}, "ascend"},
		{api.Query{Last: m, Sensors: api.SensorSet{{1, 0}}}, "ascend"},
		{api.Query{Last: m, Sensors: api.SensorSet{{0, 1}, {1, 2}}}, "ascend"},
		{api.Query{Last: m, KM: &api.KMRange{From: -1}}, "below 0"},
	} {
		tc.q.Kind = "pressure"
		if err := tc.q.Check(); (err == nil) != (tc.cause == "") || err != nil && !strings.Contains(err.Error(), tc.cause) {
			t.Errorf("case %d: got %v, want %q", i, err, tc.cause)
		}
	}
}

func TestParsingAtItsEdges(t *testing.T) {
	const epoch = "1970-01-01T00:00:00Z"
	for raw, cause := range map[string]string{
		"last=1ms": "",
		"from=" + epoch + "&to=2200-01-01T00:00:00Z": "",
		"last=1m&from=" + epoch:                      "not both",
		"last=1m&to=" + epoch:                        "not both",
		"from=2027-01-04T10:00:00Z&to=" + epoch:      "must be before",
		"from=1969-12-31T23:59:59Z":                  "from=1969",
		"from=2200-01-01T00:00:01Z":                  "from=2200",
		"last=999us":                                 "positive duration",
		"last=1m&above=Inf":                          "use a number",
		"last=1m&b=1&c=1&d=1&a=1&e=1&f=1&g=1&h=1":    "a=1: unknown",
	} {
		for range 4 { // a map's order varies
			if _, err := parse(t, "kind=pressure&"+raw); (err == nil) != (cause == "") || err != nil && !strings.Contains(err.Error(), cause) {
				t.Errorf("%s: got %v, want %q", raw, err, cause)
			}
		}
	}
	if _, err := api.ParseDuration("1.2.3d"); err == nil {
		t.Error("1.2.3 is a number of days")
	}
	if v := (api.Query{RequireComplete: true, Last: time.Minute}).Values(); v.Get("require") != "complete" || v.Has("from") || v.Has("to") {
		t.Errorf("the parameters are %v", v)
	}
}

func TestAQueryWithTwoWindowsReachesTheServerWithBothAndIsRefused(t *testing.T) {
	for _, q := range []api.Query{{From: 1}, {To: 2}, {From: 1, To: 2}} {
		q.Kind, q.Last = "pressure", time.Minute
		_, plain := api.ParseQuery(q.Values())
		_, stream := api.ParseStreamQuery(api.StreamQuery{Query: q}.Values())
		_, series := api.ParseSeriesQuery(api.SeriesQuery{Query: q}.Values())
		for _, err := range []error{plain, stream, series} {
			if err == nil || !strings.Contains(err.Error(), "but not both") {
				t.Errorf("%+v: got %v", q, err)
			}
		}
	}
}

func TestAStreamsQuerySurvivesItsURL(t *testing.T) {
	for _, all := range []bool{false, true} {
		want := api.StreamQuery{Query: api.Query{Kind: "pressure", Last: time.Minute}, AllParts: all}
		v := want.Values()
		v.Set("format", "json")
		if got, err := api.ParseStreamQuery(v); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v", got, err)
		}
	}
	for _, raw := range []string{"last=1m&parts=all&parts=all", "last=1m&format=csv", "last=1m&require=complete", "from=2027-01-04T10:00:00Z"} {
		v, _ := url.ParseQuery("kind=pressure&" + raw)
		if _, err := api.ParseStreamQuery(v); err == nil {
			t.Errorf("%s is taken", raw)
		}
	}
}
