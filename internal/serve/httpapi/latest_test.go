package httpapi

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

func TestTheLatestReadingsRestOnTheSameAnswerAsAQuery(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, kind := range []string{"pressure", "moisture"} {
		plain := api.Query{Kind: kind, Subregions: api.Span(0, 7), From: start.Stamp(), To: start.Add(2 * time.Minute).Stamp()}
		q := api.LatestQuery{Query: api.Query{Kind: kind, To: plain.To}}
		got, want := must(w.client(0).Latest(t.Context(), q)), must(w.client(0).Query(t.Context(), plain))
		if want.Readings, want.Watermark = nil, got.Watermark; !reflect.DeepEqual(got.Answer(), want) {
			t.Errorf("it rests on %+v, but the query gives %+v", got.Answer(), want)
		}
		newest, listed := map[int]api.Reading{}, map[int]api.Reading{}
		for _, r := range w.produced(plain) {
			newest[r.Sensor] = r
		}
		for _, r := range append(got.Sensors, got.Silent...) {
			listed[r.Sensor] = api.Reading{Sensor: r.Sensor, Subregion: r.Subregion, Time: got.To - api.Time(1000**r.AgeSeconds+0.5), Value: *r.Value, KM: *r.KM}
			if (r.State == api.SensorSilent) != (r.Sensor == deadSensor) {
				t.Errorf("sensor %d is %s", r.Sensor, r.State)
			}
		}
		if !reflect.DeepEqual(listed, newest) || len(got.Sensors)+len(got.Silent) != len(newest) {
			t.Errorf("%d and %d are listed: %v, want %v", len(got.Sensors), len(got.Silent), listed, newest)
		}
	}
}

func TestTheLatestReadingsInEachFormat(t *testing.T) {
	t.Parallel()
	c := newWorld(t, settled).client(2)
	q := api.LatestQuery{Query: api.Query{Kind: "pressure", To: start.Add(90*time.Second).Stamp() - 1}} // lostSensor is only witnessed then
	for _, q.ByPlace = range []bool{false, true} {
		var l api.Latest
		text := must(c.ExportLatest(t.Context(), q, "json")).Body
		if json.Unmarshal(text, &l) != nil || string(must(jsonLine(l))) != string(text) {
			t.Errorf("the JSON is not that of encoding/json: %s", text)
		}
		lines := must(csv.NewReader(strings.NewReader(string(must(c.ExportLatest(t.Context(), q, "csv")).Body))).ReadAll())
		records, values := map[string]int{}, 0
		for _, line := range lines[1:] {
			if records[line[0]]++; line[6] != "" {
				values++
			}
			if got := strings.Join(line[6:11], ","); line[0] == "silent" && got != ",3.251,,,76.8" || line[0] == "reporting" && line[3] == "45" && got+","+line[len(line)-1] != ",,80,85,85,0.751" {
				t.Errorf("the CSV has %q", line)
			}
		}
		want := map[string]int{"answer": 1, "subregion": 8, "gap": len(l.Gaps), "end": 1, "place": 8}
		if !q.ByPlace {
			want["reporting"], want["silent"] = 159, 1
			delete(want, "place")
		}
		if !reflect.DeepEqual(records, want) || values != max(0, want["reporting"]-1) || lines[len(lines)-1][0] != "end" {
			t.Errorf("the CSV has %v with %d values, want %v", records, values, want)
		}
	}
	q.RequireComplete, q.CountGaps = true, true
	if l, err := c.Latest(t.Context(), q); !errors.Is(err, client.ErrNotComplete) || len(l.Gaps) > 0 || l.Subregions[1].Gaps != 1 {
		t.Errorf("%+v, %v", l, err)
	}
}

func TestTheLatestReadingsOutlastAReplicaAndNameAShardThatIsOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := api.LatestQuery{Query: api.Query{Kind: "pressure"}, Top: 3}
	w.kill(0)
	w.kill(2)
	c := w.client(0, 1)
	if l := must(c.Latest(t.Context(), q)); l.Label == api.Unavailable || l.Census.Reporting != 159 || len(l.Sensors) != 3 || l.Silent[0].Sensor != deadSensor {
		t.Errorf("with one replica of each shard: %+v", l)
	}
	w.kill(3)
	q.ByPlace = true
	l := must(c.Latest(t.Context(), q))
	if last := l.Places[len(l.Places)-1]; l.Label != api.Unavailable || len(l.Places) != 6 || last.Label != api.Unavailable || last.Mean != nil || last.Direction != api.Unclear {
		t.Errorf("with a shard out it is %s: %+v", l.Label, l.Places)
	}
}

func TestMistakesInAskingForTheLatestReadingsAreNamed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for params, cause := range map[string]string{
		"": "kind is missing", "kind=pressure&above=80": "take no above", "kind=pressure&top=0": "top=0", "kind=pressure&top=1&top=2": "2 times", "kind=pressure&by=km": "sensor or place",
		"kind=pressure&last=30s": "48s or more", "kind=pressure&format=arrow": "json, csv or geojson", "kind=pressure&subregions=8": "no subregion 8", "kind=pressure&km=9-10": "km=9-10",
		"kind=pressure&last=2m&to=2027-01-04T10:02:00Z": "not both", "kind=pressure&from=2100-01-01T00:00:00Z&to=2101-01-01T00:00:00Z": "before now",
	} {
		if resp, body := w.request("GET", "/v1/latest?"+params, viewerToken, ""); resp.StatusCode != http.StatusBadRequest || !strings.Contains(body, cause) {
			t.Errorf("%s: %s %.200s", params, resp.Status, body)
		}
	}
}
