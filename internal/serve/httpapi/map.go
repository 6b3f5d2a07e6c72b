package httpapi

import (
	"math"
	"net/http"
	"strconv"

	"example.com/levee/internal/proto/atlas"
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
