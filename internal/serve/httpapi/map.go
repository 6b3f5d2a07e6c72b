package httpapi

import (
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"example.com/levee/api"
	"example.com/levee/internal/proto/atlas"
	"example.com/levee/internal/serve/export"
)

// drawing serves the map. That needs only the plan, so any process has all of it.
func (s *Server) drawing(c *call) error {
	params, err := c.only("subregions", "points")
	if err != nil {
		return err
	}
	subregions, err := s.subregions(params)
	if err != nil {
		return err
	}
	points := math.MaxInt32
	if params.Has("points") {
		given, err := strconv.ParseInt(params.Get("points"), 10, 32)
		if points = int(given); err != nil || points < 2 {
			return problem(http.StatusBadRequest, "points=%s: use a whole number from 2, or leave it out for all", params.Get("points"))
		}
	}
	return c.writeJSON(http.StatusOK, atlas.Excerpt(s.Plan.InForce().Map(), subregions, points))
}

// takeMap removes the parameter "coordinates", and returns the map if that or the format asks for them.
func (s *Server) takeMap(params url.Values, format string) (m *api.Map, err error) {
	given := params["coordinates"]
	delete(params, "coordinates")
	if given != nil && !slices.Equal(given, []string{"true"}) {
		return nil, problem(http.StatusBadRequest, "coordinates=%s: give coordinates=true once, or leave it out", given[0])
	}
	if given != nil || format == export.GeoJSON {
		m = s.Plan.InForce().Map()
	}
	return m, nil
}

// writeLocated is writeAnswer for one with coordinates.
func (c *call) writeLocated(status int, format string, a *api.Answer) error {
	if err := hold(c, footprint(a)+pieceText); err != nil {
		return err
	}
	c.gzip.expectAnswer(format, a, len(a.Readings))
	return c.writePieces(status, format, func(buf []byte, flush export.Flush) ([]byte, error) {
		return export.AppendLocated(buf, format, a, c.onMap, flush)
	})
}

// takeGeoJSON removes the parameter "format" from the request for a list, and reports whether that asks for GeoJSON.
func (c *call) takeGeoJSON() (bool, error) {
	params, err := c.params()
	given := params["format"]
	if err != nil || given == nil {
		return false, err
	}
	if len(given) > 1 || given[0] != "json" && given[0] != export.GeoJSON {
		return false, problem(http.StatusBadRequest, "format=%s: use json or geojson, once", given[0])
	}
	params.Del("format")
	c.URL.RawQuery = params.Encode()
	return given[0] == export.GeoJSON, nil
}

// drawAlarms writes a list of alarms as GeoJSON.
func (s *Server) drawAlarms(c *call, found []alarmEntry, end listEnd) error {
	if err := c.permit.Hold(int64(len(found)) * listedBytes); err != nil {
		return err
	}
	list := &api.Alarms{More: end.More, Coverage: end.Coverage}
	for _, entry := range found {
		list.Alarms = append(list.Alarms, *s.showAlarm(entry))
	}
	c.gzip.expectText()
	return c.writePieces(http.StatusOK, export.GeoJSON, func(buf []byte, flush export.Flush) ([]byte, error) {
		return export.AlarmsGeoJSON(buf, list, s.Plan.InForce().Map(), flush)
	})
}
