package httpapi

import (
	"cmp"
	"encoding/csv"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

// requirePeaks holds each place against the readings that the sensors took.
func (w *world) requirePeaks(c *client.Client, q api.Query) *api.Peaks {
	w.Helper()
	peaks := must(c.Peaks(w.Context(), api.PeaksQuery{Query: q}))
	if a := must(c.Query(w.Context(), q)); peaks.Label != a.Label || len(peaks.Places) != len(a.Subregions) {
		w.Fatalf("the peaks are %s in %d places, and the query is %s in %d", peaks.Label, len(peaks.Places), a.Label, len(a.Subregions))
	}
	for i, place := range peaks.Places {
		q.Subregions = []int{place.Subregion}
		rows := w.produced(q)
		want := slices.MaxFunc(rows, func(a, b api.Reading) int { return cmp.Compare(a.Value, b.Value) })
		if got := place.Peak; got.Value != want.Value || got.Time != want.Time || got.Sensor != want.Sensor || place.Delivered != len(rows) {
			w.Errorf("%+v has the peak %+v, want %+v of %d rows", place, got, want, len(rows))
		}
		if i > 0 && peaks.Places[i-1].Peak.Value < place.Peak.Value {
			w.Errorf("subregion %d is out of order", place.Subregion)
		}
	}
	return peaks
}

func twoMinutesOfPressure() api.Query {
	return api.Query{Kind: "pressure", From: start.Stamp(), To: start.Add(100 * time.Second).Stamp()}
}

func TestPeaksAreTheSameAtEveryShardAndShowWhatGapsCouldHide(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := twoMinutesOfPressure()
	peaks := w.requirePeaks(w.client(0), q)
	if far := w.requirePeaks(w.client(3), q); !reflect.DeepEqual(far.Places, peaks.Places) {
		t.Errorf("one shard gives %+v\nand the other %+v", peaks.Places, far.Places)
	}
	for _, place := range peaks.Places {
		hides := place.Hidden != nil && place.Hidden.AtMost == nil && place.Hidden.Gaps[0].Sensor == deadSensor
		if hides != (place.Silent > 0) || place.Subregion == 6 && !hides || place.Subregion == 1 && (place.Hidden != nil || place.WitnessedOnly != 1) {
			t.Errorf("%+v hides %+v", place, place.Hidden)
		}
		if (place.Subregion == 3) != (place.Label == api.Suspect) || (place.Subregion == 3 || place.Subregion == 4) != slices.Equal(place.Stretches, []string{"Pump house"}) {
			t.Errorf("%+v", place)
		}
	}

	// Whatever the list leaves out, it names the subregion of the dead sensor.
	q.Subregions = []int{0, 1, 6}
	for _, by := range []api.Ranking{api.ByPeak, api.ByTimeOver, api.ByRise} {
		top := must(w.client(0).Peaks(t.Context(), api.PeaksQuery{Query: q, By: by, Top: 1}))
		if listed := top.Places[0].Subregion == 6; len(top.Places) != 1 || len(top.Subregions) != 3 || listed == slices.Equal(top.Hiding, []int{6}) {
			t.Errorf("by %s: %+v", by, top)
		}
		text := must(w.client(0).ExportPeaks(t.Context(), api.PeaksQuery{Query: q, By: by, Top: 1}, "csv")).Body
		lines := must(csv.NewReader(strings.NewReader(string(text))).ReadAll())
		if last := lines[len(lines)-1]; last[1] != "6" || last[slices.Index(lines[0], "may_be_higher")] != "true" {
			t.Errorf("by %s: %s", by, text)
		}
	}
}

func TestPeaksOfAShardThatIsOutMayBeAnything(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.kill(2)
	w.kill(3)
	peaks := must(w.client(0).Peaks(t.Context(), api.PeaksQuery{Query: twoMinutesOfPressure(), Top: 2}))
	if peaks.Label != api.Unavailable || !slices.Equal(peaks.Hiding, api.Span(4, 7)) || peaks.Places[1].Peak == nil {
		t.Errorf("%+v", peaks)
	}
}

func TestAGatewayJoinsPeaksAndCalendarSeries(t *testing.T) {
	t.Parallel()
	w := newNation(t, 7)
	q := firstMinute()
	q.To = start.Add(40 * time.Second).Stamp()
	w.requirePeaks(w.viaGateway(0, viewerToken), q)
	served := w.gateways[0].served.Load() + w.gateways[1].served.Load()
	if _, err := w.client(0).Peaks(t.Context(), api.PeaksQuery{Query: q}); err != nil || w.gateways[0].served.Load()+w.gateways[1].served.Load() == served {
		t.Errorf("a control process did not pass it on: %v", err)
	}
	series := must(w.viaGateway(1, viewerToken).Series(t.Context(), api.SeriesQuery{Query: q, Months: 1, Zone: "Asia/Tokyo"}))
	if len(series.Subregions) != w.plan.Subregions() || series.Label == api.Unavailable || series.Step != "1mo" {
		t.Errorf("%+v", series)
	}
}

func TestBadPeaksAndSeriesAreRefusedWithTheCause(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for path, cause := range map[string]string{
		"peaks?kind=pressure":                                "the window is missing",
		"peaks?kind=pressure&last=1h&by=height":              "use peak, over or rise",
		"peaks?kind=pressure&last=1h&top=0":                  "a whole number from 1",
		"peaks?kind=pressure&last=1h&below=20":               "take no below",
		"peaks?kind=pressure&last=1h&by=peak&by=rise":        "give it once",
		"peaks?kind=pressure&last=1h&above=-9999":            "every reading would be beyond",
		"peaks?kind=moisture&last=1h&by=over":                "no upper alarm limit",
		"peaks?kind=pressure&last=1h&format=arrow":           "use json or csv",
		"series?kind=pressure&last=1h&format=xml":            "use json or csv or arrow",
		"series?kind=pressure&last=1h&zone=CEST":             "such as Europe/Amsterdam",
		"series?kind=pressure&last=1h&zone=UTC&step=7m":      "follows no clock",
		"series?kind=pressure&last=1h&step=1month":           "1w, 1mo or 1y",
		"series?kind=pressure&last=1h&zone=UTC&zone=Etc/UTC": "give it once",
	} {
		if resp, body := w.request(http.MethodGet, "/v1/"+path, viewerToken, ""); resp.StatusCode != http.StatusBadRequest || !strings.Contains(body, cause) {
			t.Errorf("%s: %s %s", path, resp.Status, body)
		}
	}
}
