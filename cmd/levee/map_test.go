package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/levee/api"
)

// The quay runs 200 m east along the 52nd parallel, and the weir 200 m north, well away from it.
const dikes = `{"type":"FeatureCollection","crs":{"type":"name","properties":{"name":"urn:ogc:def:crs:OGC:1.3:CRS84"}},"features":[
{"type":"Feature","properties":{"name":"Quay"},"geometry":{"type":"MultiLineString","coordinates":[[[5,52,3.1],[5.003,52,3.2]]]}},
{"type":"Feature","properties":{"name":"Weir"},"geometry":{"type":"MultiLineString","coordinates":[[[6,53,3.1],[6,53.0018,3.2]]]}}]}`

func TestAMapIsGivenAtTheStartAndRedrawnOnARunningNetwork(t *testing.T) {
	t.Parallel()
	files := t.TempDir()
	write := func(name, text string) string {
		if err := os.WriteFile(filepath.Join(files, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(files, name)
	}
	lines := write("dikes.geojson", "\ufeff"+dikes)
	var toldOfTheWeir atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var n api.Notice
		if json.NewDecoder(r.Body).Decode(&n) == nil && n.Alarm.Location != nil && n.Alarm.Location.Lon == 6 && strings.Contains(n.Text, "protects Westwick") {
			toldOfTheWeir.Store(true)
		}
	}))
	t.Cleanup(receiver.Close)
	_, r := up(t, t.TempDir(), small, "--webhook", receiver.URL, "--set", "layout.stretches=[{name: Quay, subregions: 0-1, line: "+lines+", km: 41.5, protects: Eastwick}]")
	r.awaitComplete()
	placeIn := func(subregion int) api.Place {
		latest, err := r.client.Latest(t.Context(), api.LatestQuery{Query: api.Query{Kind: "pressure", Subregions: []int{subregion}}, ByPlace: true})
		if err != nil {
			t.Fatal(err)
		}
		return latest.Places[0]
	}
	if quay := placeIn(1); quay.Location == nil || quay.Location.Lat != 52 || quay.Location.Lon < 5.0015 || quay.Protects[0] != "Eastwick" || quay.StretchKM[0].From < 41.6 {
		t.Errorf("a place on the quay is %+v", quay.Whereabouts)
	}
	if unmapped := placeIn(3); unmapped.Location != nil {
		t.Errorf("a subregion without a line is at %+v", unmapped.Location)
	}

	metres := write("metres.geojson", strings.Replace(dikes, "OGC:1.3:CRS84", "EPSG::28992", 1))
	if said := levee(t, 2, "settings", "set", "layout.stretches=[{name: Weir, subregions: 2-3, line: "+metres+"}]", "--dir", r.dir); !strings.Contains(said, "EPSG::28992") {
		t.Error(said)
	}
	levee(t, 0, "settings", "set", "--dir", r.dir,
		"layout.stretches=[{name: Quay, subregions: 0-1, line: "+lines+"}, {name: Weir, subregions: 2-3, line: "+lines+", reverse: true, protects: Westwick}]")
	if err := os.Remove(lines); err != nil { // the plan has the lines now
		t.Fatal(err)
	}
	r.bothControls("kill")
	r.bothControls("restart")
	r.awaitComplete()
	if weir := placeIn(3); weir.Location == nil || weir.Location.Lon != 6 || weir.Location.Lat > 53.0009 || weir.Protects[0] != "Westwick" {
		t.Errorf("a place on the weir is %+v", weir.Whereabouts)
	}
	if said := levee(t, 0, "settings", "--dir", r.dir); !strings.Contains(said, "Weir: 0.20 km for 0.20 km of subregions, from 53.00180 N 6.00000 E") {
		t.Error(said)
	}

	r.fault("kill storage 3")
	r.requireUnavailable(3)
	served, err := r.client.Export(t.Context(), api.Query{Kind: "pressure", Last: 60e9}, "geojson")
	if err != nil {
		t.Fatal(err)
	}
	printed := levee(t, 5, "query", "pressure", "--last", "1m", "--format", "geojson", "--dir", r.dir)
	for _, text := range []string{string(served.Body), printed} {
		if !json.Valid([]byte(text)) || !strings.Contains(text, `"record":"unavailable","label":"unavailable","subregion":3,`) || !strings.Contains(text, `"protects":"Westwick"`) {
			t.Errorf("the answer is %.2000s", text)
		}
		requireGDALReads(t, write("answer.geojson", text))
	}
	eventually(t, "the alarm on the weir", func() bool {
		reply, err := r.client.Do(t.Context(), http.MethodGet, "/v1/alarms?format=geojson", nil)
		return err == nil && json.Valid(reply.Body) && strings.Contains(string(reply.Body), `"place":"subregion 3 (Weir), protects Westwick, at 53.00045 N 6.00000 E"`)
	})
	eventually(t, "an event that says where the weir is", toldOfTheWeir.Load)
	requireGDALReads(t, write("latest.geojson", levee(t, 5, "latest", "--format", "geojson", "--dir", r.dir)))

	// The replicas may not have read that node's records since their restart. Until it is back, no list would then be whole.
	r.fault("restart storage 3")
	if said := listed(t, 0, "alarms", "--format", "geojson", "--dir", r.dir); !strings.Contains(said, `[[6.000000,53.000900],[6.000000,53.000000]]},"properties":{"record":"length"`) {
		t.Error(said)
	}
}

// requireGDALReads does nothing on a machine without GDAL. .ci/run installs it.
func requireGDALReads(t *testing.T, path string) {
	t.Helper()
	if _, err := exec.LookPath("ogrinfo"); err != nil {
		t.Log("ogrinfo is not installed, so only Go has read the GeoJSON")
		return
	}
	said, err := exec.CommandContext(t.Context(), "ogrinfo", "-al", path).CombinedOutput()
	for _, want := range []string{"label (String) = unavailable", "record (String) = unavailable", "LINESTRING (6.0 53.0009,6 53)", "POINT (5.00"} {
		if err != nil || !strings.Contains(string(said), want) || strings.Contains(string(said), "Warning") {
			t.Errorf("ogrinfo does not say %s: %v\n%.3000s", want, err, said)
		}
	}
}
