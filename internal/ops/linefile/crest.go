package linefile

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/geojson"

	"example.com/levee/api"
)

// Wanted says which of a file's lines is a stretch's.
type Wanted struct {
	// Feature is the value of a property, or PROPERTY=VALUE. Without one, the features
	// with a property that is the Stretch's name are taken, and failing those all.
	Feature, Stretch string
	// Metres is what its subregions cover.
	Metres float64
}

// Crest returns the wanted features as one line, which runs the way that the first of them was drawn.
func (f *File) Crest(w Wanted) ([]api.Point, error) {
	crest, err := f.crest(w)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	return crest, nil
}

func (f *File) crest(w Wanted) ([]api.Point, error) {
	chosen := f.matching(w.Feature)
	if w.Feature != "" && chosen == nil {
		return nil, fmt.Errorf("no feature has %q. %s", w.Feature, f.choices())
	}
	if chosen == nil {
		chosen = f.matching(w.Stretch)
	}
	if chosen == nil {
		chosen = f.features
	}
	var parts [][]api.Point
	others := map[string]bool{}
	for _, feature := range chosen {
		if feature != nil {
			parts = appendParts(parts, feature.Geometry, others)
		}
	}
	if len(parts) == 0 && len(others) > 0 {
		return nil, fmt.Errorf("it has only %s, and no line: give the levee's crest as a LineString", strings.Join(slices.Sorted(maps.Keys(others)), " and "))
	} else if len(parts) == 0 {
		return nil, errors.New("it has no line")
	}
	if err := checkDegrees(slices.Concat(parts...)); err != nil {
		return nil, err
	}
	crest, err := join(parts)
	if err != nil && len(chosen) > 1 {
		return nil, fmt.Errorf("%w. Say which is meant with 'feature'. %s", err, f.choices())
	} else if err != nil {
		return nil, err
	}
	return crest, checkLength(crest, w.Metres)
}

// appendParts appends the lines of a geometry, and notes the types of anything else in it.
func appendParts(parts [][]api.Point, geometry orb.Geometry, others map[string]bool) [][]api.Point {
	switch g := geometry.(type) {
	case nil:
	case orb.LineString:
		part := make([]api.Point, len(g))
		for i, p := range g {
			part[i] = api.Point(p)
		}
		if len(part) > 1 {
			parts = append(parts, part)
		}
	case orb.MultiLineString:
		for _, line := range g {
			parts = appendParts(parts, line, others)
		}
	case orb.Collection:
		for _, member := range g {
			parts = appendParts(parts, member, others)
		}
	default:
		others["a "+g.GeoJSONType()] = true
	}
	return parts
}

// matching returns the features with a property of some value, in any case.
func (f *File) matching(wanted string) (found []*geojson.Feature) {
	for _, feature := range f.features {
		for name, value := range texts(feature) {
			if strings.EqualFold(value, wanted) || strings.EqualFold(name+"="+value, wanted) {
				found = append(found, feature)
				break
			}
		}
	}
	return found
}

// texts returns a feature's id and its properties that are text or numbers.
func texts(feature *geojson.Feature) map[string]string {
	all := map[string]string{}
	add := func(name string, value any) {
		if text, is := value.(string); is && strings.TrimSpace(text) != "" {
			all[name] = strings.TrimSpace(text)
		} else if number, is := value.(float64); is {
			all[name] = strconv.FormatFloat(number, 'f', -1, 64)
		}
	}
	if feature != nil {
		add("id", feature.ID)
		for name, value := range feature.Properties {
			add(name, value)
		}
	}
	return all
}

// choices gives some examples of what Wanted.Feature could be.
func (f *File) choices() string {
	const most = 8
	var some []string
	for _, feature := range f.features[:min(len(f.features), most)] {
		all := texts(feature)
		for _, name := range slices.Sorted(maps.Keys(all)) {
			some = append(some, name+"="+all[name])
		}
	}
	if some == nil {
		return "The features have no properties, so save the stretch in a file of its own"
	}
	return fmt.Sprintf("Some that it has are %q", some[:min(len(some), most)])
}
