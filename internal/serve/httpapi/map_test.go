package httpapi

import (
	"encoding/json"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"example.com/levee/api"
)

func TestTheShortOverviewSumsUpTheFullOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	full, brief := must(w.client(0).Overview(t.Context(), alarming(0, 7))), must(w.client(0).BriefOverview(t.Context(), alarming(0, 7)))
	if want := []api.DistrictSummary{api.Summarise("", full.Subregions)}; brief.Label != full.Label || want[0].Matches == 0 || !reflect.DeepEqual(brief.ByDistrict, want) {
		t.Errorf("the short form is %+v, and the full one sums up to %+v", brief, want)
	}
}

// Both the answer that is made at once and the long one span two shards.
func TestEveryRowOfALocatedAnswerIsWhereTheMapSays(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	m, q := must(w.client(0).Map(t.Context())), alarming(0, 7)
	want := must(w.client(0).Query(t.Context(), q)).Readings
	for _, longFrom := range []int{1 << 20, 1} {
		w.servers[0].longFrom = longFrom
		var a struct {
			Readings []struct {
				api.Reading
				Lat, Lon float64
			}
		}
		_, body := w.request(http.MethodGet, "/v1/readings?coordinates=true&"+q.Values().Encode(), viewerToken, "")
		if err := json.Unmarshal([]byte(body), &a); err != nil || len(a.Readings) != len(want) || len(want) == 0 {
			t.Fatalf("%d rows of %d, %v: %.300s", len(a.Readings), len(want), err, body)
		}
		for i, r := range a.Readings {
			if p, _ := m.At(r.Subregion, r.KM); r.Reading != want[i] || p != (api.Point{r.Lon, r.Lat}) {
				t.Fatalf("row %d is %+v, and the map has it at %v", i, r, p)
			}
		}
		text := must(w.client(0).Export(t.Context(), q, "geojson")).Body
		if rows := strings.Count(string(text), `"record":"reading"`); !json.Valid(text) || rows != len(want) {
			t.Errorf("the GeoJSON has %d rows of %d: %.300s", rows, len(want), text)
		}
	}
}
