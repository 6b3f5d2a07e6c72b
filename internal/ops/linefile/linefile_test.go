package linefile

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"example.com/levee/api"
)

// ogr2ogr wrote the files in testdata, from two made-up lines. millReach is the first, of 2.46 km.
var millReach = []api.Point{{4.6, 51.9}, {4.6125, 51.902}, {4.623, 51.9}, {4.6345, 51.9015}}

func sample(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("testdata", name+".geojson"))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func crestOf(t *testing.T, text string, w Wanted) ([]api.Point, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "dikes.geojson")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := Read(path)
	if err != nil {
		return nil, err
	}
	crest, err := file.Crest(w)
	for i := range crest {
		crest[i] = crest[i].Rounded()
	}
	return crest, err
}

const bare = `{"type":"LineString","coordinates":[[4.6,51.9],[4.6125,51.902],[4.623,51.9],[4.6345,51.9015]]}`

func TestFilesAsProgramsSaveThemGiveTheSameLine(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample(t, "multi-z"))
	for name, text := range map[string]string{
		"MultiLineString with heights": sample(t, "multi-z"),
		"RFC 7946 with boxes":          sample(t, "rfc7946"),
		"ETRS89":                       sample(t, "etrs89"),
		"BOM and CRLF":                 "\ufeff" + strings.ReplaceAll(sample(t, "multi-z"), "\n", "\r\n"),
		"UTF-16":                       utf16,
		"a bare geometry":              bare,
		"one feature":                  `{"type":"Feature","properties":null,"geometry":` + bare + `}`,
		"ArcGIS's crs, ids, measures and empty shapes": `{"type":"FeatureCollection","crs":{"type":"name","properties":{"name":"EPSG:4326"}},"features":[
			{"type":"Feature","id":1,"geometry":null,"properties":{"OBJECTID":1}},
			{"type":"Feature","id":2,"geometry":{"type":"Point","coordinates":[4.6,51.9]},"properties":{"OBJECTID":2}},
			{"type":"Feature","id":3,"geometry":{"type":"LineString","coordinates":[[4.6,51.9,0,null],[4.6125,51.902,0,1],[4.623,51.9,0,2],[4.6345,51.9015,0,3]]},"properties":{"OBJECTID":3}}]}`,
		"parts out of order, one of them backwards": `{"type":"MultiLineString","coordinates":[
			[[4.6125,51.902],[4.623,51.9]], [[4.6345,51.9015],[4.623,51.9]], [[4.6,51.9],[4.6125,51.902]]]}`,
	} {
		if crest, err := crestOf(t, text, Wanted{Stretch: "mill reach", Metres: 2500}); err != nil || !slices.Equal(crest, millReach) {
			t.Errorf("%s: %v, %v", name, crest, err)
		}
	}
}

func TestAFeatureIsChosenByAnyProperty(t *testing.T) {
	windows, _ := charmap.Windows1252.NewEncoder().String(sample(t, "rfc7946"))
	for _, text := range []string{sample(t, "rfc7946"), windows} {
		for _, feature := range []string{"Kûstdyk", "naam=KÛSTDYK", "fid=2"} {
			crest, err := crestOf(t, text, Wanted{Feature: feature, Stretch: "Mill reach", Metres: 1000})
			if err != nil || !slices.Equal(crest, []api.Point{{4.7, 51.95}, {4.7, 51.959}}) {
				t.Errorf("%s: %v, %v", feature, crest, err)
			}
		}
	}
}

func TestAFileThatWouldMisleadIsRefusedByName(t *testing.T) {
	line := func(points string) string { return `{"type":"LineString","coordinates":[` + points + `]}` }
	for _, c := range []struct {
		text, stretch, feature, want string
	}{
		{text: sample(t, "rd-new"), want: "its projection is urn:ogc:def:crs:EPSG::28992"},
		{text: line("[100000,435000],[102500,435000]"), want: "100000, 435000 is not in degrees, so the file has another projection"},
		{text: line("[29.95,-90.1],[29.97,-90.1]"), want: "-90.1 is no latitude, so its axes are swapped"},
		{text: sample(t, "swapped"), stretch: "Mill reach", want: "the 2.50 km of its subregions, so its axes are swapped"},
		{text: sample(t, "rfc7946"), stretch: "Kûstdyk", want: "the line is 1.00 km long, but its subregions cover 2.50 km"},
		{text: sample(t, "rfc7946"), stretch: "Weir", want: `do not join end to end`},
		{text: sample(t, "rfc7946"), feature: "Weir", want: `no feature has "Weir". Some that it has are ["fid=1" "naam=Mill reach"`},
		{text: `{"type":"MultiLineString","coordinates":[[[4.6,51.9],[4.61,51.9],[4.62,51.9]],[[4.61,51.9],[4.61,51.91]]]}`, want: "A branch"},
		{text: `{"type":"Polygon","coordinates":[[[4,51],[5,51],[5,52],[4,51]]]}`, want: "only a Polygon, and no line"},
		{text: `{"type":"FeatureCollection","features":[null]}`, want: "no line"},
		{text: line("[4.6,51.9],[4.6,51.9]"), want: "no length"},
		{text: line(`["4.6","51.9"]`), want: "not valid GeoJSON"},
		{text: `{"geometryType":"esriGeometryPolyline","spatialReference":{"wkid":4326},"features":[]}`, want: "Esri JSON"},
		{text: `<?xml version="1.0"?><kml/>`, want: "this is not GeoJSON"},
		{text: sample(t, "rfc7946")[:200], want: "cut off"},
		{text: "", want: "empty"},
	} {
		_, err := crestOf(t, c.text, Wanted{Stretch: c.stretch, Feature: c.feature, Metres: 2500})
		if err == nil || !strings.Contains(err.Error(), c.want) || !strings.Contains(err.Error(), "dikes.geojson") {
			t.Errorf("want %q, got %v", c.want, err)
		}
	}
}
