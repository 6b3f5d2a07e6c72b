package httpapi

import (
	"net/http"
	"strconv"
)

const radioMapPath = "/simulator/map"

func (s *Server) radioMap(c *call) error {
	params, err := c.only("subregion")
	if err != nil {
		return err
	}
	subregion, err := strconv.Atoi(params.Get("subregion"))
	if err != nil || subregion < 0 || subregion >= s.Plan.Subregions() {
		return problem(http.StatusBadRequest, "subregion=%s: use 0 to %d", params.Get("subregion"), s.Plan.Subregions()-1)
	}
	if s.RadioMap == nil {
		return problem(http.StatusNotFound, "this network has no radio simulator")
	}
	c.permit.Rest()
	view, err := s.RadioMap(c.Context(), subregion)
	if err != nil {
		return problem(http.StatusBadGateway, "the radio simulator did not answer: %v", err)
	}
	return c.writeJSON(http.StatusOK, view)
}
