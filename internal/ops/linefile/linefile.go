// Package linefile reads a stretch's crest from a GeoJSON file, as GIS programs save one. A wrong line would send
// a patrol to the wrong place, so it refuses what it would have to guess at, and says why.
package linefile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"github.com/paulmach/orb/geojson"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxSize bounds a file, in bytes. It has room for a country's levees with a point every metre.
const MaxSize = 128 << 20

// File is the features of a GeoJSON file, in longitude and latitude.
type File struct {
	path     string
	features []*geojson.Feature
}

// Read reads a FeatureCollection, a Feature or a bare geometry. Heights are dropped.
func Read(path string) (*File, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	features, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &File{path: path, features: features}, nil
}

// readText returns a file as UTF-8. It may be UTF-16 with a byte order mark, or Windows-1252.
func readText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), MaxSize+1))
	switch {
	case err != nil:
		return nil, err
	case len(text) > MaxSize:
		return nil, fmt.Errorf("%s is over %d MiB: save only the levee's lines", path, MaxSize>>20)
	case utf8.Valid(text):
		return text, nil
	}
	return charmap.Windows1252.NewDecoder().Bytes(text)
}

// convert is the advice for a file that GDAL can read and Levee cannot.
const convert = "convert it with 'ogr2ogr -f GeoJSON -t_srs EPSG:4326 OUT.geojson IN'"

func parse(text []byte) ([]*geojson.Feature, error) {
	var head struct {
		Type string
		CRS  *reference
		// SpatialReference is a mark of Esri's own JSON.
		SpatialReference any
	}
	if err := json.Unmarshal(text, &head); err != nil {
		return nil, notJSON(text, err)
	}
	if err := head.CRS.check(); err != nil {
		return nil, err
	}
	switch {
	case head.SpatialReference != nil && head.Type == "":
		return nil, errors.New("this is Esri JSON, and not GeoJSON: in ArcGIS, tick 'Output to GeoJSON' and 'Project to WGS_1984', or " + convert)
	case head.Type == "" || head.Type == "Topology":
		return nil, errors.New("this is JSON, but not GeoJSON: " + convert)
	case head.Type == "FeatureCollection":
		all, err := geojson.UnmarshalFeatureCollection(text)
		if err != nil {
			return nil, damaged(err)
		}
		return all.Features, nil
	case head.Type == "Feature":
		feature, err := geojson.UnmarshalFeature(text)
		return []*geojson.Feature{feature}, damaged(err)
	}
	geometry, err := geojson.UnmarshalGeometry(text)
	if err != nil {
		return nil, damaged(err)
	}
	return []*geojson.Feature{geojson.NewFeature(geometry.Geometry())}, nil
}

func notJSON(text []byte, err error) error {
	var syntax *json.SyntaxError
	switch trimmed := bytes.TrimSpace(text); {
	case len(trimmed) == 0:
		return errors.New("the file is empty")
	case trimmed[0] != '{':
		return errors.New("this is not GeoJSON: " + convert)
	case errors.As(err, &syntax):
		return fmt.Errorf("line %d is not valid JSON, or the file was cut off: %w", 1+bytes.Count(text[:syntax.Offset], []byte("\n")), err)
	}
	return damaged(err)
}

func damaged(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("this is not valid GeoJSON: %w", err)
}
