package linefile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/proto/atlas"
)

// reference is the crs member of GeoJSON before RFC 7946. QGIS, ArcGIS and GDAL still write it.
type reference struct {
	Properties struct {
		Name, Href string
		Code       any
	}
}

// likeWGS84 has the codes of the systems in degrees that lie within two metres or so of WGS 84: itself in two
// and three dimensions, ETRS89, NAD83 and its 2011 form, GDA94, GDA2020 and NZGD2000.
var likeWGS84 = []string{"CRS84", "CRS84H", "CRS83", "4326", "4979", "4258", "4937", "4269", "6318", "4283", "7844", "4167"}

var lastWord = regexp.MustCompile(`\w+$`)

func (r *reference) check() error {
	if r == nil {
		return nil
	}
	name := cmp.Or(r.Properties.Name, r.Properties.Href, fmt.Sprint(r.Properties.Code))
	if slices.Contains(likeWGS84, strings.ToUpper(lastWord.FindString(name))) {
		return nil
	}
	return fmt.Errorf("its projection is %s, and not the longitude and latitude of WGS 84: %s", name, convert)
}

const swap = "its axes are swapped: GeoJSON has the longitude first. Mend it with 'ogr2ogr -ct \"+proj=axisswap +order=2,1\" OUT.geojson IN'"

// checkDegrees refuses a point that cannot be a longitude and a latitude.
func checkDegrees(points []api.Point) error {
	for _, p := range points {
		switch lon, lat := math.Abs(p[0]), math.Abs(p[1]); {
		case lon <= 90 && lat > 90 && lat <= 180:
			return fmt.Errorf("%v is no latitude, so %s", p[1], swap)
		case lon > 180 || lat > 90:
			return fmt.Errorf("the point %.f, %.f is not in degrees, so the file has another projection, which it does not name: %s, adding '-s_srs EPSG:CODE'", p[0], p[1], convert)
		}
	}
	return nil
}

// A line is laid evenly along its subregions, so it need not be just as long. These are ratios of the two lengths.
const (
	// Within closeFit it is surely the line that was meant, and beyond poorFit that is in doubt.
	closeFit, poorFit = 1.03, 1.15
	// Beyond worstFit it is another line, or the subregions are others.
	worstFit = 2
)

// checkLength compares a line with the metres of its subregions. A degree of longitude is shorter than one
// of latitude, so this also shows swapped axes where the numbers alone do not.
func checkLength(points []api.Point, metres float64) error {
	misfit := func(line float64) float64 { return max(line/metres, metres/line) }
	swapped := make([]api.Point, len(points))
	for i, p := range points {
		swapped[i] = api.Point{p[1], p[0]}
	}
	switch length := atlas.Metres(points); {
	case length == 0:
		return errors.New("the line has no length")
	case misfit(length) > poorFit && checkDegrees(swapped) == nil && misfit(atlas.Metres(swapped)) < closeFit:
		return fmt.Errorf("the line is %.2f km long, but with latitude first it would be the %.2f km of its subregions, so %s", length/1000, metres/1000, swap)
	case misfit(length) > worstFit:
		return fmt.Errorf("the line is %.2f km long, but its subregions cover %.2f km: choose another feature or other subregions, or cut the line", length/1000, metres/1000)
	}
	return nil
}
